package watermark

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Messages that a skip has declined can still come, though no new message depends on them. A packer cites its own
// last bundle however old that is, a holder that lags names an old bundle as its head, and a second packer may pack them again.
// They stay out of the log, and gaps stand for them.

// SkippedIn returns the IDs that must be gaps, so that the member does without the skipped messages of a bundle. That is the
// bundle's own ID if it is part of the skipped history. Otherwise it may follow news, and is logged without those messages.
func (h *Watermark) SkippedIn(b *wire.Bundle) (gaps []wire.ID) {
	if b.Contents.Low >= h.store.SkipState().SkipUnder && !b.Abridged() || h.store.Lookup(b.ID) != store.Absent {
		return nil
	}
	if b.Solo() && !h.store.SkipState().Cut.Names(&b.Messages[0]) { // a copy of its author's folder may have written it since
		return nil
	}
	if h.store.GivenUp(b.ID) && h.store.Reason(b.ID) != store.SkippedAhead {
		return nil
	}
	whole := h.store.InSkipped(b) && h.underSkip(b.ID)
	for _, m := range slices.Concat(b.Messages, b.Omitted) {
		if h.skippedOver(&m) {
			gaps = append(append(gaps, m.ID), m.Deps...)
		} else if !h.store.Has(m.ID) {
			whole = false
		}
	}
	if whole {
		return []wire.ID{b.ID}
	}
	gaps = slices.DeleteFunc(gaps, func(id wire.ID) bool { return h.held.Holds(id) || h.held.InOutbox(id) != nil })
	return slices.Compact(slices.SortedFunc(slices.Values(gaps), wire.ID.Compare))
}

// skippedOver reports whether a skip has declined m, and nothing has asked for it since. A blind height is no proof of that.
func (h *Watermark) skippedOver(m *wire.Message) bool {
	return h.StandingOf(m) == Declined && !h.store.Has(m.ID) && !h.Needs(m.ID) && h.store.SkipState().Cut.Reached(m) && h.underSkip(m.ID)
}

// underSkip tells a skip from the other ways of declining history, after which a message that turns up is still delivered.
func (h *Watermark) underSkip(id wire.ID) bool {
	return slices.ContainsFunc(h.store.Gaps(), func(gap wire.ID) bool { return gap.Height >= id.Height && h.store.SkippedOver(gap) })
}

// WithoutSkipped returns the form in which b is parked and logged.
func (h *Watermark) WithoutSkipped(b *wire.Bundle) *wire.Bundle {
	skipped := func(id wire.ID) bool { return h.store.Reason(id) == store.SkippedAhead }
	if h.store.Skipped() == 0 || !slices.ContainsFunc(b.Contents.Messages, skipped) {
		return b
	}
	return b.Without(h.settings.Secret.Channel(), func(m *wire.Message) bool { return skipped(m.ID) })
}
