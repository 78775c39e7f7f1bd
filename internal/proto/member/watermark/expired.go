package watermark

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/past"
)

// A keeper names the heads that had expired at its siblings when it refilled, until its log cites them. Otherwise a member that
// has missed them would never be told. The settings' SideHeads lists as many as the store lists gaps.

// Expired reports whether retention has removed id, at this keeper or at a sibling.
func (h *Watermark) Expired(id wire.ID, trims bool) bool {
	return trims && h.Stance(id, true, func() bool { return false }) == frame.Forgot && !h.IsHole(id)
}

// StoredHeads returns the heads of the log on disk, with those of a keeper. Nothing can cite one that is as high as the log, so
// that need not be listed.
func (h *Watermark) StoredHeads(trims bool) []wire.ID {
	heads := h.store.DurableHeads()
	if !h.keeps() {
		return heads
	}
	for _, id := range h.store.Gaps() {
		if h.uncited(id) && h.Expired(id, trims) {
			heads = withID(heads, id)
		}
	}
	return heads
}

// Amend has a change of the settings stored.
type Amend func(change func(*folder.Settings))

// TakeExpired gives up a head that has expired at a sibling.
func (h *Watermark) TakeExpired(id wire.ID, amend Amend) {
	h.store.AddSkipMarker(store.SkipMarker{Gaps: []wire.ID{id}, LateUnder: id.Height + 1, Start: id.Height + 1})
	h.listSideHead(id, amend)
}

// NamedHeads is StoredHeads for a visit. A keeper adds the holes that its log does not cite, if members have had and trimmed them.
// It also adds what had expired under a retention limit that has since been lifted.
func (h *Watermark) NamedHeads(trims bool) []wire.ID {
	heads := h.StoredHeads(trims)
	for _, id := range h.store.Gaps() {
		if h.keeps() && h.uncited(id) && (h.IsHole(id) || id.Height < h.store.Floor()) && !h.store.Unspread(id) {
			heads = withID(heads, id)
		}
	}
	return heads
}

func (h *Watermark) uncited(id wire.ID) bool {
	return id.Height >= h.store.Top() || slices.Contains(h.settings.SideHeads, id)
}

func withID(ascending []wire.ID, id wire.ID) []wire.ID {
	return slices.Compact(slices.SortedFunc(slices.Values(append(slices.Clip(ascending), id)), wire.ID.Compare))
}

// GaveUp takes each ID that is given up, before what waits for it is delivered.
func (h *Watermark) GaveUp(id wire.ID, amend Amend) {
	if h.keeps() && !h.store.Had(id) && !h.store.Unspread(id) && !h.graph.Awaits(id) {
		h.listSideHead(id, amend)
	}
}

func (h *Watermark) listSideHead(id wire.ID, amend Amend) {
	if listed := h.settings.SideHeads; !slices.Contains(listed, id) {
		amend(func(s *folder.Settings) {
			s.SideHeads = slices.Concat(listed[max(0, len(listed)+1-past.MaxGaps):], []wire.ID{id})
		})
	}
}

// LatestSideHeads returns as many as an answer on a link has room for.
func (h *Watermark) LatestSideHeads() []wire.ID {
	return h.settings.SideHeads[max(0, len(h.settings.SideHeads)-history.MaxSideHeads):]
}

// DropCited follows the delivery of a bundle.
func (h *Watermark) DropCited(b *wire.Bundle, amend Amend) {
	cited := func(id wire.ID) bool { return slices.Contains(b.Cites, id) }
	if h.keeps() && slices.ContainsFunc(h.settings.SideHeads, cited) {
		amend(func(s *folder.Settings) { s.SideHeads = slices.DeleteFunc(slices.Clone(s.SideHeads), cited) })
	}
}
