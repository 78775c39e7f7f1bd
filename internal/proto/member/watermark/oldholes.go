package watermark

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// An earlier release logged a laggard's head without its cites if it had no room for them, and stored no gap. So a member with
// automatic gaps reads the log under them once, and makes gaps of such cites.
//
// It may have trimmed that head since, and then has only its ID. But every bundle cites something one height lower. So if the member
// knows of nothing at that height, it fetches the head again to read its cites.

// holeSearchStep is how many bundles are read at a time.
const holeSearchStep = 128

// holeSearch is how far FindOldHoles has come.
type holeSearch struct {
	upTo wire.ID
	// trimmed holds the IDs of trimmed history that may lie above a hole, in ascending order.
	trimmed []wire.ID
	// empty holds the heights just under those at which no ID has been found so far. It is nil before the first step.
	empty map[uint64]bool
}

// FindOldHoles takes one step of that search, and reports whether another is due. A restart begins it again.
func (h *Watermark) FindOldHoles(amend Amend) (more bool) {
	if h.settings.CitesChecked || h.keeps() || h.store.AutomaticUnder() == 0 {
		return false
	}
	if h.store.Skipping() || h.store.Fault() != nil || h.search.empty == nil && h.beginHoleSearch() != nil {
		return true
	}
	ids, err := h.store.List(h.search.upTo, h.store.AutomaticUnder(), make([]wire.ID, 0, holeSearchStep))
	var gaps []wire.ID
	for _, id := range ids {
		b := h.store.Get(id)
		if b == nil {
			continue
		}
		h.search.found(append([]wire.ID{id}, b.Contents.Messages...))
		if h.store.InSkipped(b) && !h.inBacklog(b) {
			gaps = append(gaps, h.ignoredCites(b)...)
		}
	}
	switch {
	case err != nil || h.store.ReadFault() != nil:
	case len(gaps) > 0: // the step is repeated, which shows that they were stored
		h.reportHoles(gaps)
	case len(ids) == holeSearchStep:
		h.search.upTo = ids[len(ids)-1]
	default:
		unchecked := h.search.aboveHoles()
		amend(func(s *folder.Settings) { s.CitesChecked, s.Unchecked = true, unchecked })
		h.search = holeSearch{}
		return false
	}
	return true
}

func (h *Watermark) beginHoleSearch() error {
	from := max(h.store.Watermark(), h.store.DeclinedUnder(), h.store.SkipState().Start, 1)
	trimmed, err := h.store.TrimmedBetween(from, h.store.AutomaticUnder())
	if err != nil {
		return err
	}
	h.search.trimmed, h.search.empty = trimmed, map[uint64]bool{}
	for _, id := range trimmed {
		if id.Height > from {
			h.search.empty[id.Height-1] = true
		}
	}
	h.search.found(slices.Concat(trimmed, h.store.AllGivenUp()))
	return nil
}

func (s *holeSearch) found(ids []wire.ID) {
	for _, id := range ids {
		delete(s.empty, id.Height)
	}
}

// aboveHoles returns the trimmed IDs that may be the head above a hole. A packed one is as much higher as it has messages.
func (s *holeSearch) aboveHoles() []wire.ID {
	holes := slices.Sorted(maps.Keys(s.empty))
	ids := slices.DeleteFunc(s.trimmed, func(id wire.ID) bool {
		under, _ := slices.BinarySearch(holes, id.Height)
		return under == 0 || id.Height > holes[under-1]+wire.MaxMessages+1
	})
	return ids[max(0, len(ids)-maxUnchecked):]
}

// maxUnchecked bounds them.
const maxUnchecked = 4 * wire.MaxMessages

func (h *Watermark) ignoredCites(b *wire.Bundle) []wire.ID {
	return slices.DeleteFunc(h.owedCites(b), func(id wire.ID) bool { return id.Height < h.store.DeclinedUnder() })
}

func (h *Watermark) reportHoles(gaps []wire.ID) {
	gaps = slices.Compact(slices.SortedFunc(slices.Values(gaps), wire.ID.Compare))
	h.store.AddSkipMarker(store.SkipMarker{Gaps: gaps, Cited: gaps, LateUnder: gaps[len(gaps)-1].Height + 1})
}

// Rereads reports whether the member has trimmed id, and wants it again for its cites. That waits until it has room for what those may bring.
func (h *Watermark) Rereads(id wire.ID) bool {
	_, listed := slices.BinarySearchFunc(h.settings.Unchecked, id, wire.ID.Compare)
	return listed && h.hasRoom(id.Height)
}

// Reread takes a bundle that the member has had. One with such cites is fetched once more, which shows that their gaps were stored.
func (h *Watermark) Reread(b *wire.Bundle, amend Amend) {
	if !h.Rereads(b.ID) {
		return
	}
	switch gaps := h.ignoredCites(b); {
	case h.store.ReadFault() != nil || h.store.Skipping():
	case len(gaps) > 0:
		h.reportHoles(gaps)
	default:
		rest := slices.DeleteFunc(slices.Clone(h.settings.Unchecked), func(id wire.ID) bool { return id == b.ID || slices.Contains(b.Contents.Messages, id) })
		amend(func(s *folder.Settings) { s.Unchecked = rest })
	}
}
