package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// Links in a hundred channels cost megabytes, fill a thin line, and bring nothing that the node's sessions with its keepers do not.
// So a node with many kept channels links only for a need, and goes back to its visit when that has been met.
//
// A member that cannot reach the keepers looks for others at the introducer. So such a node still registers there once it has stayed
// awake, and takes the links that others open. The channel then listens.

// spareAfter is how long a channel keeps its links after it last needed them.
const spareAfter = 5 * time.Second

// sparing is the state of that.
type sparing struct {
	// listens is true while the channel's group is passive. It is on its visit whenever that has no link.
	listens bool
	// standsIn is true while it has links because its keepers did not answer.
	standsIn bool
	// retried is true from when it has given those up on trial, until the keepers have ended a look.
	retried bool
	// neededAt is when it last needed links.
	neededAt mono.Time
}

// sparesLinks reports whether the channel goes without links that it does not need. A large channel has its own rules for that.
func (c *Channel) sparesLinks() bool { return c.node.line.gate.Many() && !c.followed() }

func (c *Channel) tickSparing(now mono.Time) {
	switch c.retried = c.retried && !c.client.Current(); {
	case c.listens:
		c.tickListening(now)
	case !c.sparesLinks():
	case c.onVisit:
		if len(c.Introducers()) > 0 && now.Sub(c.wokeAt) >= longestVisit && c.node.line.gate.Idle() && !c.putsOffLinks(now) {
			c.listens = true
			c.node.placeGroups(now)
		}
	case c.meshed():
		c.shedLinks(now)
	}
}

func (c *Channel) tickListening(now mono.Time) {
	linked := len(c.group.Peers()) > 0
	if !linked && c.client.Idle() {
		c.client.LostTouch(now)
	}
	c.onVisit = !linked
	if !c.sparesLinks() || linked && c.election.Busy(now) { // a stream needs relays that look for each other
		c.stay()
	}
}

// shedLinks takes a channel back to its visit once that brings it all that it needs.
func (c *Channel) shedLinks(now mono.Time) {
	// If its keepers are overdue, the links probably fill its line.
	served := c.client.CaughtUp() || c.client.Overdue() && !c.stream.Works(now)
	switch {
	case c.mayRetry() && len(c.peers()) > 0:
		c.node.retryKeepers(now)
	case c.appStays || !c.mayFollow() || c.client.Abreast() || !served:
		c.neededAt = now
	case c.standsIn || now.Sub(c.neededAt) >= spareAfter:
		c.spare(now)
		c.node.placeGroups(now)
	}
}

// mayRetry reports whether the channel has linked because its keepers were silent, and has found no other member.
func (c *Channel) mayRetry() bool {
	isMember := func(p *mesh.Peer) bool { return c.Fleet().Index(p.Key) < 0 }
	return c.standsIn && !c.retried && c.client.MetSilence() && !c.appStays && !c.needsMesh() && !slices.ContainsFunc(c.peers(), isMember)
}

// retryKeepers follows a link to a keeper that had been silent, which usually ends a dead spot. All channels are about to link, and
// would fill the line before their sessions were back. So they first try their visits again, as at a wake.
func (n *Node) retryKeepers(now mono.Time) {
	for _, c := range n.channels {
		if c.client != nil && c.sparesLinks() && c.mayRetry() {
			c.retried = true
			c.client.AskAgain(now)
			c.spare(now)
			c.touch()
		}
	}
	n.placeGroups(now)
}

func (c *Channel) spare(now mono.Time) {
	c.standsIn, c.listens = false, len(c.Introducers()) > 0
	c.revisit(now)
}
