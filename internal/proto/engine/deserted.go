package engine

import "kestrel.example/skein/internal/base/mono"

// reviewDesertion prepares the mesh for the stream when the keepers of a busy channel fall silent. A follower has seen no bundle
// on a link. It would look for only the few links of a quiet channel, and publish its messages alone.
//
// If the keepers answer again before the mesh has taken over, the silence was probably the member's own, and it goes back to them.
func (c *Channel) reviewDesertion(now mono.Time) {
	deserted, byAll := c.client.Deserted()
	c.election.SetOrphaned(now, byAll)
	if deserted == c.deserted {
		return
	}
	if c.deserted = deserted; deserted {
		c.election.Backlogged(now)
		c.setDemand()
	} else if !c.stream.Works(now) {
		c.tryFeed(now)
	}
}
