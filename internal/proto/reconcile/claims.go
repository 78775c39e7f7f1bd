package reconcile

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

// Claim is what a neighbour said in its last summary.
type Claim struct {
	Known bool
	At    mono.Time
	// Top is the greatest height that it has, and Floor the height under which it keeps nothing.
	Top, Floor uint64
}

// Claims holds what the neighbours say of how far the channel has come. The zero value is ready.
type Claims struct {
	links mesh.Table[Claim]
	known int
	// recent holds the last few neighbours that spoke, the latest last, and tops their tops, ascending.
	recent []*mesh.Peer
	tops   []uint64
}

// Of returns the claim of p.
func (c *Claims) Of(p *mesh.Peer) Claim {
	if p.Slot >= len(c.links) {
		return Claim{}
	}
	return c.links[p.Slot]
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

// Take takes a neighbour's summary.
func (c *Claims) Take(now mono.Time, from *mesh.Peer, summary *frame.Summary) {
	c.forget(from)
	*c.links.At(from), c.known = Claim{true, now, summary.Top, summary.Floor}, c.known+1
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
	if c.Of(p).Known {
		c.known--
	}
	c.links.Reset(p)
	c.recent = slices.DeleteFunc(c.recent, func(other *mesh.Peer) bool { return other == p })
}

func (c *Claims) rank() {
	c.tops = c.tops[:0]
	for _, p := range c.recent {
		c.tops = append(c.tops, c.links[p.Slot].Top)
	}
	slices.Sort(c.tops)
}
