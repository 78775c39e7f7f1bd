package history

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// Bygone reports whether a neighbour has said, in the search for id, that it may have had it, although it has skipped and
// trimmed nothing so high. Such a member was the last to leave.
func (h *History) Bygone(id wire.ID) bool {
	q := h.searcher.byID[id]
	return q != nil && slices.ContainsFunc(h.member.Peers(), func(p *mesh.Peer) bool {
		return q.reports.At(p).stance == frame.Unsure && h.neighbours.At(p).floor <= id.Height
	})
}
