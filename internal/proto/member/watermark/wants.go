package watermark

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Want says whether a member still wants an ID that it has given up.
//
// Every part that asks for a gap, fetches it, or tells another node whether to keep it, goes by [Watermark.Wants]. If two parts
// disagreed, a leaver would either delete a copy that is still wanted, or upload one for ever that is dropped on arrival.
type Want uint8

const (
	// NoGap means that the ID was never given up, or has arrived since. The usual rules of fetching apply.
	NoGap Want = iota
	// Unwanted means that the member would drop the ID on arrival. It does not fetch it, and says so to authors and leavers.
	Unwanted
	// IfOffered means that the member asks nobody for the ID, but takes it from a node that names it, such as a leaver.
	IfOffered
	// AsHistory means that the member asks for the ID after it has all the news. The skipped history under it comes too, in stretches.
	AsHistory
	// AsMessage means that the ID is no skipped history, and may turn up at any time. The member asks for it along with the news.
	AsMessage
)

// Sought reports whether the member asks its neighbours and keepers for the ID.
func (w Want) Sought() bool { return w == AsHistory || w == AsMessage }

// Wants is the one rule for whether a given-up ID is still wanted.
func (h *Watermark) Wants(id wire.ID) Want {
	if h.Rereads(id) {
		return AsHistory
	}
	if !h.store.GivenUp(id) {
		return NoGap
	}
	switch verdict := h.store.Lookup(id); {
	case verdict >= store.Held:
		return NoGap
	case h.expiredAtSiblings(id):
		return Unwanted
	case h.store.Reason(id) == store.Previewed && (verdict == store.Absent || slices.Contains(h.settings.Spared, id)):
		return AsMessage
	case verdict == store.Unsure: // The member no longer remembers IDs this old, so it may have received this one since.
		return IfOffered
	case h.store.Reason(id) == store.SkippedAhead: // a keeper has it, so no leaver holds the last copy
		return Unwanted
	case h.outsideSkippedHistory(id):
		return AsMessage
	case h.keeps() || h.Standing(id) == Declined:
		return IfOffered
	case h.hasRoom(id.Height):
		return AsHistory
	case h.precedesLog(id):
		return Unwanted
	}
	return IfOffered // Nothing in the log follows the ID, so it is a head, and may be the newest message of all.
}

// Wanted returns, in ascending order, the given-up IDs for which Wants returns one of the given values. It looks at all
// the gaps that the store remembers, and not only at the latest, which a status lists.
func (h *Watermark) Wanted(wants ...Want) []wire.ID {
	ids := h.store.AllGivenUp()
	if len(h.settings.Unchecked) > 0 {
		ids = slices.Compact(slices.SortedFunc(slices.Values(append(ids, h.settings.Unchecked...)), wire.ID.Compare))
	}
	return slices.DeleteFunc(ids, func(id wire.ID) bool { return !slices.Contains(wants, h.Wants(id)) })
}

// OwedByLeaver returns the gaps that a leaver must hand on, or say that it lacks, before it deletes its copy: those that the
// member seeks, and those that its app has given up and that it is sure never to have had.
func (h *Watermark) OwedByLeaver() []wire.ID {
	return slices.DeleteFunc(append(h.store.AllGivenUp(), h.settings.Unchecked...), func(id wire.ID) bool {
		want := h.Wants(id)
		return !want.Sought() && (want != IfOffered || h.store.Reason(id) != store.Declined || !h.stillLacks(id))
	})
}

// RefillUnsynced reports whether a gap has arrived and is not on disk yet, so that a power loss would open it again.
func (h *Watermark) RefillUnsynced() bool {
	return slices.ContainsFunc(h.store.AllGivenUp(), func(id wire.ID) bool { return h.store.Lookup(id) == store.Held && !h.store.Logged(id) })
}

// outsideSkippedHistory reports whether a gap is a single lacking message, and not the top of some history that the member has skipped.
func (h *Watermark) outsideSkippedHistory(id wire.ID) bool {
	skipState := h.store.SkipState()
	unspread := h.store.Unspread(id) && (id.Height >= skipState.Start || !h.keeps())
	return unspread || id.Height >= max(skipState.Start, skipState.Floor)
}

// expiredAtSiblings reports whether a keeper's siblings had trimmed a gap before this keeper copied their logs. To fetch it
// would bring all the expired history under it back.
func (h *Watermark) expiredAtSiblings(id wire.ID) bool {
	return h.keeps() && h.settings.RetainAge > 0 && id.Height < h.store.Floor() && id.Height < h.store.SkipState().Start && !h.store.Unspread(id)
}
