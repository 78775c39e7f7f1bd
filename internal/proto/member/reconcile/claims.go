package reconcile

import (
	"slices"

	"kestrel.example/skein/internal/net/mesh"
)

// Claims holds what the last few neighbours that spoke said of how far the channel has come. The zero value is ready.
type Claims struct {
	recent []claim  // the latest last
	tops   []uint64 // of recent, ascending
}

type claim struct {
	from *mesh.Peer
	top  uint64
}

// Any reports whether there is a claim.
func (c *Claims) Any() bool { return len(c.tops) > 0 }

// Agreed returns the greatest height that two of the recent claims reach, so that one liar cannot set it, or the
// height of the only claim. A majority would not do: members that are behind hear most often from each other.
func (c *Claims) Agreed() uint64 {
	if len(c.tops) == 0 {
		return 0
	}
	return c.tops[max(0, len(c.tops)-2)]
}

// Above reports whether any recent claim is above a height.
func (c *Claims) Above(height uint64) bool { return c.Any() && c.tops[len(c.tops)-1] > height }

// Take takes the top of a neighbour's summary.
func (c *Claims) Take(from *mesh.Peer, top uint64) {
	c.Down(from)
	if len(c.recent) == recentClaims {
		c.Down(c.recent[0].from)
	}
	i, _ := slices.BinarySearch(c.tops, top)
	c.recent, c.tops = append(c.recent, claim{from, top}), slices.Insert(c.tops, i, top)
}

// Down forgets a neighbour's claim.
func (c *Claims) Down(p *mesh.Peer) {
	if i := slices.IndexFunc(c.recent, func(old claim) bool { return old.from == p }); i >= 0 {
		rank := slices.Index(c.tops, c.recent[i].top)
		c.recent, c.tops = slices.Delete(c.recent, i, i+1), slices.Delete(c.tops, rank, rank+1)
	}
}
