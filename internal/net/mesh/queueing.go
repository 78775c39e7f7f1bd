package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

// Each group repeats its hellos and walks as if it had the line to itself. A hundred of them can offer a thin uplink eight times what it
// carries. Links and sessions then end for want of their own packets, and are dialled again. So while its packets queue, a phone in many
// channels sends only a trickle of those. The line would have dropped the rest.

const (
	// With over manyGroups, a round trip of queuedTrip shows a queue. That finding lapses after queueMemory with no new sample.
	manyGroups              = 16
	queuedTrip, queueMemory = 350 * time.Millisecond, 5 * time.Second
)

var searchTrickle = flow.Limit{Rate: 8, Burst: 8}

// Queueing returns how long the packets of a phone in many channels should be taken to wait on its line, or 0 if they seem not to.
func (n *Node) Queueing() time.Duration {
	if len(n.groups) <= manyGroups || n.Jobs != nil || n.asleep || n.rtt < queuedTrip || n.ticked.Sub(n.rttAt) > queueMemory {
		return 0
	}
	return queuedTrip
}

// maySearch reports whether the node can afford a hello, or a step of a walk.
func (n *Node) maySearch(now mono.Time) bool {
	return n.Queueing() == 0 || n.searches.Take(now, searchTrickle, 1)
}
