package watermark

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/store"
)

// Stance returns what the member says of an ID that others search for. Trims is true if it has a retention limit,
// and insists reports whether it would not give id up and is up to date.
func (h *Watermark) Stance(id wire.ID, trims bool, insists func() bool) frame.Stance {
	switch verdict := h.store.Lookup(id); {
	case verdict == store.Held:
		return frame.Unaware
	case h.GaveUpUnspread(id, trims):
		return frame.Passed
	case verdict == store.Forgotten || h.store.GivenUp(id):
		return frame.Forgot
	case verdict == store.Unsure && (h.store.ReadFault() != nil || h.keeps() && id.Height >= h.store.Watermark()): // damage may hide it
		return frame.Insists
	case h.keeps() && h.store.MayHaveShed(id) && !h.graph.Awaits(id):
		return frame.Unsure
	case verdict == store.Unsure || id.Height < max(h.store.SkipState().Floor, h.store.SkipState().Start, h.settings.GoneUnder):
		return frame.Unsure
	case insists():
		return frame.Insists
	case id.Height <= h.store.Top():
		return frame.NeverHad
	}
	return frame.Unaware
}

// OnlySkipped reports whether the member has gone past id only by a join from now or a skip. It then knows of nobody who has deleted it.
func (h *Watermark) OnlySkipped(id wire.ID) bool {
	switch {
	case h.keeps(): // it has passed a hole on the word of members, and none of them had trimmed that or given it up
		return h.store.Reason(id) == store.Unspread && !h.store.Has(id)
	case id.Height < h.settings.GoneUnder:
		return false
	case h.store.IsBeforeStart(id):
		return true
	case h.store.Lookup(id) != store.Absent:
		return false
	case h.store.GivenUp(id):
		return h.store.SkippedOver(id)
	}
	return !h.regrets(id.Height)
}

func (h *Watermark) stillLacks(id wire.ID) bool {
	return h.store.GivenUp(id) && h.store.Lookup(id) == store.Absent
}

// GaveUpUnspread reports whether id is wanted as a message, and was not given up as trimmed history. That says nothing to other members.
func (h *Watermark) GaveUpUnspread(id wire.ID, trims bool) bool {
	if h.keeps() {
		return h.store.Unspread(id) && !h.store.Has(id)
	}
	return h.Wants(id) == AsMessage && (h.store.Unspread(id) || !trims)
}

// Past describes the history that the member has trimmed or skipped, or for a newcomer all that it has had up to a position.
func (h *Watermark) Past(kind frame.CutKind, upTo store.Position) (past history.Past, err error) {
	if kind == frame.CutAtMeeting {
		past.Cut, past.Recent, err = h.store.Present(upTo, history.RecentIDs)
		past.Heads = h.sideHeads(past.Recent)
		for _, m := range h.packedBefore(upTo) {
			past.Cut.AddBundle(m.Alone())
			past.Recent = append(past.Recent, m.ID)
		}
		if len(past.Recent) < history.RecentIDs { // its own start is among the last
			past.Recent = append(past.Recent, h.store.BeforeStart()...)
		}
	} else {
		past.Cut = h.store.Forgotten()
	}
	skipState := h.store.SkipState()
	past.Cut.Merge(skipState.Cut.Capped(max(skipState.Floor, 1) - 1))
	past.Cut.BlindFormat1(skipState.Format1LateUnder)
	past.LateUnder = skipState.LateUnder
	return past, err
}

// packedBefore returns the messages that precede an entry in its record. A newcomer fetches that bundle, and leaves them out. If they
// cannot be read, it only gets a few older messages.
func (h *Watermark) packedBefore(entry store.Position) (messages []*wire.Message) {
	if entry.Index <= h.store.First().Index {
		return nil
	}
	e, err := h.store.EntryAt(entry.Index)
	if err != nil {
		return nil
	}
	record, _ := h.store.RecordEntries(e.Message.ID)
	for _, e := range record {
		if e.Position.Index < entry.Index {
			messages = append(messages, e.Message)
		}
	}
	return messages
}

// sideHeads returns the highest heads of a newcomer's skipped history, of which recent holds those in this member's log.
func (h *Watermark) sideHeads(recent []wire.ID) []wire.ID {
	heads := slices.DeleteFunc(slices.Clone(h.store.DurableHeads()), func(id wire.ID) bool { return !slices.Contains(recent, id) })
	heads = slices.Compact(slices.SortedFunc(slices.Values(append(heads, h.settings.SideHeads...)), wire.ID.Compare))
	return heads[max(0, len(heads)-history.MaxSideHeads):]
}

// LostHeads returns the newest IDs that this member knows of and has not had, which nothing in its log can cite.
// Neighbours hear of them, or a member with no link to one that trimmed them would never learn what it lacks. An ID that
// never spread is left out: only members that hold a message which cites it have to wait for it.
func (h *Watermark) LostHeads(gaps *history.History, formerHead func(wire.ID) bool, trims bool) []wire.ID {
	ids := slices.DeleteFunc(slices.Concat(h.store.Gaps(), gaps.MissingHistory()), func(id wire.ID) bool { return id.Height < h.store.Top() || formerHead(id) })
	ids = slices.DeleteFunc(append(ids, gaps.Uncited()...), h.held.Holds)
	ids = slices.DeleteFunc(ids, func(id wire.ID) bool { return h.GaveUpUnspread(id, trims) })
	// The same goes for the end of the history that it has skipped by joining from now.
	if h.store.Top() < h.store.SkipState().Start {
		if before := h.store.BeforeStart(); len(before) > 0 {
			ids = append(ids, slices.MaxFunc(before, wire.ID.Compare))
		}
	}
	return ids
}
