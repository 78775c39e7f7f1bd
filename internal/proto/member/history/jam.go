package history

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// In a jammed channel, and in the stream of a large one, most gaps are bundles that are only late. A search for each would take the
// packets that they need. So there a new gap waits before its first search. The wait is short enough for a report to be on time.
// It is drainWait while other gaps are being filled, which shows that the jam delays bundles for so long.
const jamWait, drainWait = 10 * time.Second, 40 * time.Second

// Streaming says that a bundle of a large channel's stream has come.
func (h *History) Streaming(now mono.Time) {
	h.streamsUntil = now.Add(crossing)
	h.searcher.RateLimit(now)
}

type jam struct {
	streamsUntil, jammedUntil mono.Time
	// filled is true if a gap's ID has come since the last review. Until drainsUntil, that has lately happened in a jam.
	filled      bool
	drainsUntil mono.Time
	// narrowed is true while the member searches for only a few gaps at once.
	narrowed bool
}

// noteJam reports whether new gaps wait.
func (h *History) noteJam(now mono.Time, peers []*mesh.Peer) bool {
	jammed := jammed(peers)
	if jammed {
		h.jammedUntil = now.Add(overloadMemory)
	}
	if jammed && (h.filled || peers[0].Lag() > 0) {
		h.drainsUntil = now.Add(jamWait)
	}
	h.filled = false
	return jammed || now < h.streamsUntil
}

// waitsForJam reports whether a jam puts a gap's search off. That time is stored as hindered, so short runs add up.
func (h *History) waitsForJam(now mono.Time, g *gap) bool {
	wait := jamWait
	if now < h.drainsUntil {
		wait = drainWait
	}
	return max(now.Sub(g.since), g.wait.Hindered) < wait && g.wait.Unheld == 0 && !h.outrun(now, g.id)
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
