package history

import (
	"time"

	"kestrel.example/skein/internal/net/mesh"
)

// In a jammed channel most gaps are bundles that are only late, and a search for each would take the packets that
// they need. So there a new gap waits before its first search. The wait is short enough for a report to be on time.
const (
	jamWait = 10 * time.Second
	// jamQueue is the queueing in a round trip from which a link is jammed: twice what a catch-up keeps up.
	jamQueue = 100 * time.Millisecond
)

// jammed reports whether most of the links are.
func jammed(peers []*mesh.Peer) bool {
	count := 0
	for _, p := range peers {
		if p.MinRTT() > 0 && p.RTT()-p.MinRTT() > jamQueue {
			count++
		}
	}
	return 2*count > len(peers)
}
