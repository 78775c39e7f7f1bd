package history

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// In a jammed channel most gaps are bundles that are only late, and a search for each would take the packets that
// they need. So there a new gap waits before its first search. The wait is short enough for a report to be on time.
const jamWait = 10 * time.Second

// waitsForJam reports whether a jam puts a gap's search off. That time is stored as hindered, so short runs add up.
func (h *History) waitsForJam(now mono.Time, g *gap) bool {
	return max(now.Sub(g.since), g.wait.Hindered) < jamWait && g.wait.Unheld == 0 && !h.outrun(now, g.id)
}

// jammed reports whether most of the links are.
func jammed(peers []*mesh.Peer) bool {
	count := 0
	for _, p := range peers {
		if p.Jam() > 0 {
			count++
		}
	}
	return 2*count > len(peers)
}
