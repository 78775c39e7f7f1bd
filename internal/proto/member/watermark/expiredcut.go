package watermark

import (
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/store"
)

// A keeper that refills gets only the heads of history that has expired at its siblings. A member that is behind names a lower head,
// which could be that history or a message written offline. The sibling's cut tells the two apart.

// ExpiredCut describes what has expired at this keeper, or at the siblings that it has refilled from, up to the height of an expired head.
func (h *Watermark) ExpiredCut(height uint64) cut.Cut {
	expired := h.store.Forgotten()
	expired.Merge(h.store.SkipState().Cut)
	return expired.Capped(height)
}

// SkipExpired takes a sibling's ExpiredCut. The keeper then does not fetch the ancestors of any bundle that it covers.
func (h *Watermark) SkipExpired(expired cut.Cut) {
	if under := expired.Top() + 1; under > 1 {
		h.store.AddSkipMarker(store.SkipMarker{Cut: expired, Floor: under, SkipUnder: under})
	}
}
