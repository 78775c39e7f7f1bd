package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// No summary names what is parked behind a missing ID, so a message that was only half sent holds up nobody else. But once
// some member has delivered what waits there, all are owed that. Each member that misses the ID then tells its neighbours of
// what it has parked, and that they should do the same.

// onward notes and reports whether that is so of a missing ID.
func (h *History) onward(g *gap) bool {
	// A keeper may be the only one left to know that a second member has had the ID.
	g.owed = g.owed || len(g.finding.Forgetful) > 0 || slices.Contains(h.owed, g.id) || h.member.Keeps() && h.member.AuthorsBehind(g.id) > 1
	return g.owed
}

// tellOwed tells some neighbours of those gaps.
func (h *History) tellOwed(now mono.Time, peers ...*mesh.Peer) {
	var said frame.Owed
	for _, g := range h.list {
		if g.owed && len(said) < frame.MaxOwed {
			said = append(said, g.id)
		}
	}
	if said == nil {
		return
	}
	for _, p := range peers {
		if p.Dialect().Has(link.OwedGaps) {
			h.out.Send(now, p, pace.Terms{Class: pace.Relay, Life: time.Second}, said.Append(nil))
		}
	}
	h.Onward = append(h.Onward, peers...)
}
