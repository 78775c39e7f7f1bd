package engine

import "kestrel.example/skein/internal/proto/fetch"

// fewNeighbours is up to how many neighbours a member may have nobody but an author to get its history from.
const fewNeighbours = 3

// admits holds a bundle's publisher to its limit. Only what comes from the publisher itself is turned away:
// what another member has let in, others' messages will cite. That still counts against its publisher, so
// all its neighbours together let in no more than one would.
func (c *Channel) admits(a fetch.Arrival) bool {
	b, now := a.Bundle, c.links.Now
	firstHand := a.From.Key == b.Publisher
	if a.History && (!firstHand || len(c.links.All) <= fewNeighbours) {
		return true
	}
	if firstHand && c.authors.Over(now, b) {
		c.links.Counters.Throttled++
		return false
	}
	c.authors.Charge(now, b)
	return true
}
