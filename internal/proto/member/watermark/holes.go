package watermark

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Heads describe a log only while it has no holes. A keeper's hole is an ID that it has passed and still wants. It names its
// holes to clients, and those that have been filled to its siblings.

// recountAfter is for how long a hole that has been filled may still be named.
const recountAfter = time.Second

// holes is the last list of them, since every look and receipt needs one.
type holes struct {
	ids []wire.ID
	// skipped is the store's count at the time.
	skipped uint64
	at      mono.Time
}

func (h *Watermark) keeps() bool { return h.settings.Ticket != nil }

// IsHole reports whether a keeper has passed id, which is not on disk, and is no older than the history that has expired.
func (h *Watermark) IsHole(id wire.ID) bool {
	return h.keeps() && h.store.GivenUp(id) && id.Height >= h.store.Floor() && !h.store.Had(id) && !h.expiredHead(id)
}

// expiredHead reports whether a passed ID is trimmed history that nothing follows, at a keeper with a retention limit. Older
// folders have no other mark of a head that has expired at a sibling.
func (h *Watermark) expiredHead(id wire.ID) bool {
	return h.settings.RetainAge > 0 && id.Height >= h.store.Top() && h.graph.Copies() == 0 && !h.store.Unspread(id)
}

// Holes returns them in ascending order. The caller must not change the slice.
func (h *Watermark) Holes(now mono.Time) []wire.ID {
	last, skipped := &h.holes, h.store.Skipped()
	if skipped != last.skipped || skipped > 0 && now.Sub(last.at) >= recountAfter {
		*last = holes{slices.DeleteFunc(h.store.AllGivenUp(), func(id wire.ID) bool { return !h.IsHole(id) }), skipped, now}
	}
	return last.ids
}

// WithFilled adds to heads the latest IDs that were passed and are now on disk. The result ascends.
func (h *Watermark) WithFilled(heads []wire.ID) []wire.ID {
	filled := slices.DeleteFunc(slices.Clone(h.store.Gaps()), func(id wire.ID) bool { return !h.store.Durable(id) })
	if len(filled) == 0 {
		return heads
	}
	return slices.Compact(slices.SortedFunc(slices.Values(append(filled, heads...)), wire.ID.Compare))
}

// Declines reports whether a keeper has no use for a head that a client brings unasked: its own cut covers it, or
// it lies under a head that has expired at a sibling, of whose history the keeper has no cut.
func (h *Watermark) Declines(id wire.ID, trims bool) bool {
	skipState := h.store.SkipState()
	return h.store.Lookup(id) == store.Forgotten || trims && skipState.Floor <= id.Height && id.Height < skipState.Start
}

// Disclaimer returns the member's word on an ID that a keeper lacks. It has none if it holds the ID or would wait for it.
// A previewed head is the exception. It was kept, so a keeper that has forgotten it need not wait for it as for a new message.
func (h *Watermark) Disclaimer(id wire.ID, trims bool) (_ frame.Disclaimer, ok bool) {
	if h.store.Lookup(id) == store.Held || h.store.IsDamaged(id) || h.store.ReadFault() != nil || h.graph.Holds(id) {
		return frame.Disclaimer{}, false
	}
	if d, past := h.pastWord(id, trims); past && !h.graph.Awaits(id) {
		return d, true
	}
	return frame.Disclaimer{ID: id, Trimmed: true, Unsure: true, Previewed: true}, slices.Contains(h.settings.Previewed, id)
}

// pastWord returns the word of a member that has gone past id, if it has.
func (h *Watermark) pastWord(id wire.ID, trims bool) (_ frame.Disclaimer, past bool) {
	skipped := h.settings.FromNow && id.Height < h.store.SkipState().Start && !h.store.Had(id)
	switch stance := h.Stance(id, trims, func() bool { return false }); stance {
	case frame.Forgot, frame.Unsure:
		return frame.Disclaimer{ID: id, Trimmed: !skipped, Unsure: stance == frame.Unsure}, true
	case frame.Passed:
		return frame.Disclaimer{ID: id, GaveUp: !h.OnlySkipped(id)}, true
	default: // it remembers only so many of the IDs that it has given up
		return frame.Disclaimer{ID: id, Unsure: true}, id.Height < h.store.WholeFrom()
	}
}

// Binding returns those of a client's disclaimers that hold, given the message that it has deposited.
func (h *Watermark) Binding(message wire.ID, all []frame.Disclaimer) []frame.Disclaimer {
	if len(all) == 0 {
		return nil
	}
	ancestors := h.graph.Ahead(message)
	return slices.DeleteFunc(all, func(d frame.Disclaimer) bool {
		return d.Unsure && !ancestors[d.ID] || d.Previewed && !h.store.MayHaveTrimmed(d.ID)
	})
}

// mostLookedThrough bounds the parked messages that Gaps parses.
const mostLookedThrough = 512

// Gaps returns what parked bundles wait for, in ascending order. Each watches only a few of its cites at a time, and a brief waker
// would need a whole search for each few. So once keepers have denied it an ID, all are listed.
//
// It leaves out the IDs at which a stretch of a refill has just ended. A visit would otherwise go on fetching that history
// before the commit has stored them as gaps, and would do so ahead of the news.
func (h *Watermark) Gaps() []wire.ID {
	gaps := h.awaited()
	for _, w := range h.store.Unapplied() {
		gaps = slices.DeleteFunc(slices.Clone(gaps), func(id wire.ID) bool { return slices.Contains(w.Cited, id) })
	}
	return gaps
}

func (h *Watermark) awaited() []wire.ID {
	if len(h.settings.Waits.Denied) == 0 || h.graph.Copies() > mostLookedThrough {
		return h.graph.Gaps()
	}
	return slices.Compact(slices.SortedFunc(slices.Values(append(h.graph.Gaps(), h.graph.Needed()...)), wire.ID.Compare))
}
