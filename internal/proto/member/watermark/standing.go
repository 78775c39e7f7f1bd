package watermark

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Standing says whether a member has had an ID, is owed it, or has declined it.
//
// No height decides that. A message that was written offline is low and new, and a damaged record is low and was once held.
// Where a member cannot tell, the ID counts as Owed, since that costs at most a needless fetch.
type Standing uint8

const (
	// Owed means that the member lacks the ID, and its app has not agreed to that. It may be a gap: see [Watermark.Wants].
	Owed Standing = iota
	// Had means that the log holds the ID, or has trimmed it.
	Had
	// Declined means that the app has done without the ID, by a skip, a join from now or a call of GiveUp.
	Declined
)

// Standing goes by the ID alone. That shows only the gaps at the top of declined history, so the IDs under them count as Owed.
func (h *Watermark) Standing(id wire.ID) Standing {
	switch reason := h.store.Reason(id); {
	case h.store.IsBeforeStart(id):
		return Declined
	case h.store.Has(id):
		return Had
	case reason == store.Declined || reason == store.SkippedAhead:
		return Declined
	}
	return Owed
}

// StandingOf also asks the cuts, and so knows trimmed and declined history to any depth. It does not read m's payload.
func (h *Watermark) StandingOf(m *wire.Message) Standing {
	switch standing := h.Standing(m.ID); {
	case standing != Owed || h.store.GivenUp(m.ID):
		return standing
	case h.store.Recalls(m):
		return Had
	case h.settings.FromNow && h.store.StartCovers(m), h.store.SkipCovers(m) && !h.regrets(m.ID.Height) && !h.regainsLog():
		return Declined
	}
	return Owed
}

// owedCites returns the cites that b would be logged without, and that must therefore be stored as gaps. Each of the others is had,
// declined or a gap already. A lack of room changes nothing here, since a later refill would stop at b.
func (h *Watermark) owedCites(b *wire.Bundle) []wire.ID {
	if h.choseToSkip(b) {
		return nil
	}
	lost := h.regainsLog() && !h.inBacklog(b)
	return slices.DeleteFunc(slices.Clone(b.Cites), func(id wire.ID) bool {
		return !h.regrets(id.Height) && (!lost || id.Height < h.store.Watermark()) || h.held.Satisfied(id)
	})
}

// regainsLog reports whether the member is fetching what it may have lost. The cut of a skip also covers all that the log had
// before the skip. The app has not declined that, so for now the cut proves nothing.
func (h *Watermark) regainsLog() bool { return !h.keeps() && h.settings.Recovery.Running() }

// inBacklog reports whether a skip has made a gap of b, or of a message in it.
func (h *Watermark) inBacklog(b *wire.Bundle) bool {
	return h.store.SkippedOver(b.ID) || slices.ContainsFunc(b.Contents.Messages, h.store.SkippedOver)
}

// choseToSkip reports whether b precedes a join from now.
func (h *Watermark) choseToSkip(b *wire.Bundle) bool {
	return h.settings.FromNow && h.store.PrecedesStart(b)
}

// regrets reports whether skipped history of that height may lie under a gap that the node gave up by itself. Such history
// has no gap of its own yet, so it takes the reason of the gap above it.
func (h *Watermark) regrets(height uint64) bool {
	return !h.keeps() && h.store.Watermark() <= height && height < h.store.AutomaticUnder()
}
