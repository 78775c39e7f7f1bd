package watermark

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// An earlier release logged a laggard's head without its cites if it had no room for them, and stored no gap. So a member with
// automatic gaps reads the log under them once, and makes gaps of such cites.

// holeSearchStep is how many bundles are read at a time.
const holeSearchStep = 128

// FindOldHoles takes one step of that search, and reports whether another is due. A restart begins it again.
func (h *Watermark) FindOldHoles(amend Amend) (more bool) {
	if h.settings.CitesChecked || h.keeps() || h.store.AutomaticUnder() == 0 {
		return false
	}
	if h.store.Skipping() || h.store.Fault() != nil {
		return true
	}
	ids, err := h.store.List(h.searchedUpTo, h.store.AutomaticUnder(), make([]wire.ID, 0, holeSearchStep))
	var gaps []wire.ID
	for _, id := range ids {
		if b := h.store.Get(id); b != nil && h.store.InSkipped(b) && !h.inBacklog(b) {
			gaps = append(gaps, h.owedCites(b)...)
		}
	}
	gaps = slices.DeleteFunc(gaps, func(id wire.ID) bool { return id.Height < h.store.DeclinedUnder() })
	switch {
	case err != nil || h.store.ReadFault() != nil:
	case len(gaps) > 0: // the step is repeated, which shows that they were stored
		gaps = slices.Compact(slices.SortedFunc(slices.Values(gaps), wire.ID.Compare))
		h.store.AddSkipMarker(store.SkipMarker{Gaps: gaps, Cited: gaps, LateUnder: gaps[len(gaps)-1].Height + 1})
	case len(ids) == holeSearchStep:
		h.searchedUpTo = ids[len(ids)-1]
	default:
		amend(func(s *folder.Settings) { s.CitesChecked = true })
		return false
	}
	return true
}
