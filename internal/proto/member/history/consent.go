package history

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/store"
)

// maxLeap is how far above its log a member gives up an ID: seven years of the busiest channel. So no liar can
// use up the heights.
const maxLeap = 1 << 36

func (h *History) mayGiveUp(id wire.ID) bool {
	return id.Height <= min(h.member.Top()+maxLeap, wire.MaxHeight/2)
}

// consents reports whether the node may give a gap up by itself, if that is trimmed history.
//
// A first catch-up allows that only once some member says that it has really trimmed the ID. Neighbours that have joined later,
// or skipped ahead, speak of it in the same way, although another member may hold it and be away for a minute.
func (h *History) consents(g *gap) bool {
	if h.member.OnlyJoins(g.id) && g.finding.Flags&frame.SearchTrimmed == 0 {
		return false
	}
	return g.expiry != unproven || h.member.Consents(g.id)
}

// wasTrimmed reports whether an ID that nobody holds is history that members have had, and not a message that never
// spread. Settings give up only the first kind. Past the second, all that this member wrote would wait for ever at
// those who keep everything.
func wasTrimmed(f Finding, own frame.Stance) bool {
	if forgot := f.Stances[frame.Forgot]; forgot > 0 {
		return forgot > f.Stances[frame.Insists]
	}
	// One app's word is no consent for others. But nobody is left to wait for it once all neighbours are past it.
	if allPassed(f) {
		return true
	}
	// If no neighbour recalls trimming the ID, each member that provably never had it votes against.
	unsure, against := f.Stances[frame.Unsure], f.Stances[frame.NeverHad]
	if own == frame.NeverHad {
		against++
	}
	return f.Flags&frame.SearchInsists == 0 && unsure >= against && (unsure > 0 || own == frame.Unsure)
}

func allPassed(f Finding) bool {
	passed := f.Stances[frame.Passed]
	return passed > 0 && f.Stances == [frame.Stances]int{frame.Passed: passed}
}

// hasCuts reports whether each gap has the cut of a neighbour that has trimmed it, or no such neighbour is left to
// ask. Otherwise it asks one.
func (h *History) hasCuts(now mono.Time, gaps []*gap) bool {
	for _, g := range gaps {
		next := slices.IndexFunc(g.finding.Forgetful, func(p *mesh.Peer) bool { return !slices.Contains(g.asked, p) })
		if g.past != nil || next < 0 {
			continue
		}
		if h.download == nil {
			h.download = NewDownload(now, h.out, g.finding.Forgetful[next], frame.CutForgotten)
		}
		return false
	}
	return true
}

// borrow gives a neighbour's cut to the gaps that it has trimmed. Past is nil if it sent none.
func (h *History) borrow(now mono.Time, from *mesh.Peer, past *Past) {
	for _, g := range h.list {
		if g.past == nil && slices.Contains(g.finding.Forgetful, from) {
			g.past, g.asked = past, append(g.asked, from)
		}
	}
	h.reviewAt = now
}

// GiveUp gives up the IDs that are missing now, and no others.
func (h *History) GiveUp(now mono.Time) {
	gaps := h.missingGaps()
	for _, g := range gaps {
		if !h.member.Consents(g.id) {
			g.reason = store.Declined
		}
	}
	h.giveUp(now, gaps, false)
}

// endStretches gives up the IDs at which stretches of skipped history end.
func (h *History) endStretches(now mono.Time) {
	var gaps []*gap
	for _, g := range h.list {
		if reason, ends := h.member.EndsStretch(g.id); ends {
			g.reason, gaps = reason, append(gaps, g)
		}
	}
	h.giveUp(now, gaps, false)
}

// giveUpIf gives up the missing IDs that pass a test, without the app's word.
func (h *History) giveUpIf(now mono.Time, passes func(wire.ID) bool) {
	h.giveUp(now, slices.DeleteFunc(h.missingGaps(), func(g *gap) bool { return !passes(g.id) }), false)
}

func (h *History) missingGaps() []*gap {
	h.Changed()
	return slices.DeleteFunc(slices.Clone(h.list), func(g *gap) bool { return !g.missing || !h.mayGiveUp(g.id) })
}

// giveUp makes a skip marker for each gap, lowest first, so that what the member holds between two gaps is delivered unmarked.
//
// A neighbour's cut covers all the ancestors of an ID that it has trimmed. Without one, any lower message may be
// an ancestor, and must be marked late.
func (h *History) giveUp(now mono.Time, gaps []*gap, start bool) {
	if len(gaps) > 0 {
		h.passed(now, gaps[len(gaps)-1].id)
		h.beginAsking(now)
		h.lastGiven = givenGaps{h.lowestOffer(gaps[0]), gaps[len(gaps)-1].id.Height, now.Add(offerTime)}
	}
	var borrowed []*Past
	for _, g := range gaps {
		if h.member.Keeps() {
			h.takeWords(g)
			start = g.expired
		}
		above := g.id.Height + 1
		w := store.SkipMarker{Gaps: []wire.ID{g.id}, LateUnder: above, Reason: g.reason}
		// A neighbour that has only given it up knows nothing of its ancestors. And an Automatic gap would bring declined history back.
		single := g.unspread && !start || g.reason == store.Automatic && g.id.Height < h.member.DeclinedUnder()
		if single {
			g.past = nil
		}
		if single && !w.Reason.Unspread() {
			w.Reason = store.Unspread
		}
		if g.past != nil {
			w.Floor, w.LateUnder = above, min(above, g.past.LateUnder)
		} else if g.unheld && !g.unspread && !single && h.member.RateLimitsRefill(g.id) {
			w.Floor = above // with none it would pass for a single message, and bring all the history under it at once
		}
		if g.past != nil && !slices.Contains(borrowed, g.past) {
			w.Cut, borrowed = g.past.Cut.Capped(gaps[len(gaps)-1].id.Height), append(borrowed, g.past)
		}
		if start && !single {
			w.Start = above
		}
		h.SkipMarkers = append(h.SkipMarkers, w)
	}
}
