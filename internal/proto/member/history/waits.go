package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// A gap is decided however the member's time online is cut up, and however fast its neighbours trim. So the time for
// which a search has stood adds up over links and restarts. Only time with a link counts, so a holder that is away
// once, for less than MissingAfter, is still found.

const (
	// unreachedAfter is how long a search may be hindered before its ID is reported. It outlasts a renewal, which
	// clears an old refusal, and several dials of each kind.
	unreachedAfter = time.Minute
	// longestStep is the most time that one review adds. A longer pause means that the process was frozen.
	longestStep = time.Second
	// storeWaitsEvery is how much of a wait a kill may undo, and maxStoredWaits for how many of the lowest gaps it is stored.
	storeWaitsEvery, maxStoredWaits = 2 * time.Second, 64
)

type waits struct {
	// earlier holds the waits of gaps that are not open now, and stored is what the settings have.
	earlier  []folder.GapWait
	stored   folder.Waits
	storedAt mono.Time
	// inVain is the time spent at gaps that the neighbours have trimmed, and inVainFor the last of those. The sum is of
	// one stretch of history, and ends when that ID is given up, comes, or proves never to have spread.
	inVain    time.Duration
	inVainFor wire.ID
	// countedAt is the time of the last review.
	countedAt mono.Time
	// outrunUntil is until when the member has served its wait for all trimmed history.
	outrunUntil mono.Time
	// cutOff counts the earlier stays that have ended during the last part of a search.
	stay   stay
	cutOff uint8
	// denied is from the last Seek, and visits is true once there has been one.
	denied []wire.ID
	visits bool
}

// Resume takes what the member's last run has stored.
func (h *History) Resume(stored folder.Waits) {
	h.stored, h.earlier, h.inVain, h.inVainFor = stored, stored.Gaps, stored.InVain, stored.InVainFor
	h.cutOff = min(stored.CutOff, mostCutOff)
	h.interrupted()
}

// interrupted follows a restart or a loss of touch. If the neighbours trim meanwhile, the gap has another ID each time.
func (h *History) interrupted() {
	h.cutOff = h.cutOffByNow()
	h.stay = stay{}
	if h.inVain >= MissingAfter {
		h.outrunUntil = mono.Never
	}
}

// passed follows a give-up. A member with a full buffer has had to leave history with its neighbours, who went on
// trimming. Were it to wait as long again for that, it would never catch up. A member that has
// only given up what lies under the gap that it waited at last has not got past that history yet, and keeps its sum.
func (h *History) passed(now mono.Time, highest wire.ID) {
	until := min(h.outrunUntil, now.Add(sharedWait))
	if h.member.Crowded() {
		until = now.Add(MissingAfter)
	}
	if highest.Compare(h.inVainFor) >= 0 {
		h.notOutrun()
	}
	h.outrunUntil = until
}

// notOutrun ends the sum, so that it shortens no later search.
func (h *History) notOutrun() {
	h.inVain, h.inVainFor, h.outrunUntil, h.storedAt = 0, wire.ID{}, 0, mono.LongAgo
}

// setAside keeps the wait of a gap that may open again: a head is forgotten with the link that named it.
func (h *History) setAside(w folder.GapWait) {
	if w.Unheld+w.Hindered > 0 {
		h.earlier = slices.Concat(h.earlier[max(0, len(h.earlier)+1-maxStoredWaits):], []folder.GapWait{w})
	}
}

// waitOf returns the wait with which a gap opens.
func (h *History) waitOf(id wire.ID) folder.GapWait {
	if at := slices.IndexFunc(h.earlier, func(w folder.GapWait) bool { return w.ID == id }); at >= 0 {
		w := h.earlier[at]
		h.earlier = slices.Concat(h.earlier[:at], h.earlier[at+1:])
		return w
	}
	return folder.GapWait{ID: id}
}

// heardOfHolder begins a gap's wait anew. A review may never see the claim: after a break, the next round renews the search, which voids it.
func (h *History) heardOfHolder(now mono.Time, id wire.ID) {
	if at, open := h.find(id); open && h.list[at].wait.Unheld > 0 {
		h.list[at].wait.Unheld, h.list[at].swept, h.storedAt = 0, false, mono.LongAgo
		h.searcher.Restart(now, id)
	}
}

// outrun reports whether id is trimmed history for which the member has waited already, at a lower ID.
func (h *History) outrun(now mono.Time, id wire.ID) bool {
	return now < h.outrunUntil && id.Height < h.trimmedUnder
}

// countWaits adds the time since the last review. A gap that has no search, since others are refused or the line is jammed, is hindered too.
func (h *History) countWaits(now mono.Time, jammed bool) {
	h.hasten(now)
	step, trimmed := min(now.Sub(h.countedAt), longestStep), false
	refused := slices.ContainsFunc(h.list, func(g *gap) bool { return g.finding.Refused })
	// Refusals that come of congestion say nothing of the ID, and end with it. So they never add up to a report.
	congested := h.searcher.Overloaded(now) || refused && now < h.jammedUntil
	for _, g := range h.list {
		f, w := &g.finding, &g.wait
		if f.Claimed || f.Refused {
			w.Unheld, g.swept, g.unheld = 0, false, g.unheld && !f.Claimed
		} else if (f.Remote || f.Spread && contains(h.denied, g.id)) && w.Unheld < MissingAfter { // a gap counts once, however often it is searched for
			w.Unheld = min(w.Unheld+h.credit(g, step), MissingAfter)
			if g.id.Height < h.trimmedUnder && wasTrimmed(*f, h.member.Stance(g.id)) {
				trimmed, h.inVainFor = true, g.id
			}
		}
		switch {
		case f.Hindered || !f.Running && !g.missing && (refused || jammed && h.waitsForJam(now, g)):
			if w.Hindered < drainWait || !congested {
				w.Hindered += step
			}
		case f.Claimed:
			w.Hindered = 0
		case now < g.withheldUntil:
			w.Hindered += step / withheldPatience
		}
	}
	if h.countedAt = now; trimmed {
		h.inVain = min(h.inVain+step, MissingAfter)
	}
}

// storeWaits has the waits stored if they have changed. Until a gap has opened again, those of the last run stay.
// Early in a client's stay it does so more often, since a kill may end every stay.
func (h *History) storeWaits(now mono.Time) {
	cutOff, pause, least := h.cutOffByNow(), storeWaitsEvery, nearby
	if len(h.denied) > 0 {
		pause, least = min(pause, round+now.Sub(h.stay.since)/4), round
	}
	reported := func(g *gap) bool { return g.missing && contains(h.denied, g.id) }
	news := cutOff != h.stored.CutOff || slices.ContainsFunc(h.list, func(g *gap) bool { return reported(g) && !g.wait.Reported })
	if now.Sub(h.storedAt) < pause && !news {
		return
	}
	next := folder.Waits{InVain: h.inVain, InVainFor: h.inVainFor, CutOff: cutOff, Denied: h.stored.Denied}
	for _, g := range h.list {
		g.wait.Reported, g.wait.Unspread = reported(g), reported(g) && g.unspread
		w := g.wait
		if g.missing && !g.unheld {
			w.Hindered = unreachedAfter - crossing
		}
		if w.Unheld+w.Hindered >= least && len(next.Gaps) < maxStoredWaits {
			next.Gaps = append(next.Gaps, w)
		}
	}
	if len(next.Gaps) == 0 && h.inVain > 0 || next.InVain == h.stored.InVain && cutOff == h.stored.CutOff && slices.Equal(next.Gaps, h.stored.Gaps) {
		return
	}
	if len(next.Gaps) > 0 || len(h.earlier) == 0 {
		if len(next.Gaps) > 0 && len(h.denied) > 0 { // only those get credit for a break
			next.CountedAt = h.member.Wall().UnixMilli()
		}
		h.stored, h.storedAt, h.Waits = next, now, &next
	}
}

// endWaits forgets them all once the member is up to date. One with a missing message never is.
func (h *History) endWaits() {
	if h.inVain > 0 && !h.member.Lacks(h.inVainFor) {
		h.notOutrun()
	}
	if len(h.list)+len(h.denied) > 0 || len(h.stored.Gaps)+len(h.earlier) == 0 && h.inVain == 0 && h.outrunUntil == 0 || !h.member.Synced() {
		return
	}
	if len(h.stored.Gaps) > 0 {
		h.Waits = &folder.Waits{}
	}
	h.waits = waits{visits: h.visits}
}
