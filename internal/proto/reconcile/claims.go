package reconcile

import (
	"slices"

	"kestrel.example/skein/internal/net/mesh"
)

// claim is the greatest height that a neighbour has said it has.
type claim struct {
	known bool
	top   uint64
}

// Claims holds what the neighbours say of how far the channel has come. The zero value is ready.
type Claims struct {
	links mesh.Table[claim]
	known int
	// recent holds the last few neighbours that spoke, the latest last, and tops their tops, ascending.
	recent []*mesh.Peer
	tops   []uint64
}

// Any reports whether any neighbour has made a claim.
func (c *Claims) Any() bool { return c.known > 0 }

// Usual returns the greatest height that at least half of the recent claims reach, so that one liar cannot set it.
// Of two, it is the lesser.
func (c *Claims) Usual() uint64 {
	if len(c.tops) == 0 {
		return 0
	}
	return c.tops[(len(c.tops)-1)/2]
}

// Highest returns the greatest height that a recent claim reaches.
func (c *Claims) Highest() uint64 {
	if len(c.tops) == 0 {
		return 0
	}
	return c.tops[len(c.tops)-1]
}

// Take takes the top of a neighbour's summary.
func (c *Claims) Take(from *mesh.Peer, top uint64) {
	c.forget(from)
	*c.links.At(from), c.known = claim{true, top}, c.known+1
	if len(c.recent) == recentClaims {
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	c.recent = append(c.recent, from)
	c.rank()
}

// Down forgets a neighbour.
func (c *Claims) Down(p *mesh.Peer) {
	c.forget(p)
	c.rank()
}

func (c *Claims) forget(p *mesh.Peer) {
	if c.links.At(p).known {
		c.known--
	}
	c.links.Reset(p)
	c.recent = slices.DeleteFunc(c.recent, func(other *mesh.Peer) bool { return other == p })
}

func (c *Claims) rank() {
	c.tops = c.tops[:0]
	for _, p := range c.recent {
		c.tops = append(c.tops, c.links[p.Slot].top)
	}
	slices.Sort(c.tops)
}
