package engine

import "kestrel.example/skein/internal/repair"

// fewNeighbours is up to how many neighbours a member may have nobody but an author to get its history from.
const fewNeighbours = 3

// admits holds a solo message's author to its limit. What other members have let in and built on is
// never turned away, since their messages would wait for it. It still counts against its author.
func (c *Channel) admits(a repair.Arrival) bool {
	b, now := a.Bundle, c.links.Now
	secondHand := a.From.Key != b.Publisher
	if !b.Solo() || a.History && (secondHand || len(c.links.All) <= fewNeighbours) {
		return true
	}
	if c.authors.Over(now, b) && (!secondHand || !c.graph.Awaits(b.ID)) {
		c.links.Counters.Throttled++
		return false
	}
	c.authors.Charge(now, b)
	return true
}
