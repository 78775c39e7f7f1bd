package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// review begins the searches that are due, lowest first, and decides the gaps whose searches have ended.
func (h *History) review(now mono.Time) {
	h.Changed()
	h.reviewAt = mono.Never
	h.endStretches(now)
	peers := h.member.Peers()
	if len(peers) == 0 {
		return // until Up
	}
	h.narrow(now)
	room, rechecks := firstSearches, 0
	for _, g := range h.list {
		if (g.finding.Spread || h.spreadEarlier(g)) && !g.finding.Refused {
			room++
		}
		if g.finding.Running && g.missing {
			rechecks++
		}
	}
	lowest, jammed := h.lowestUndecided(), h.noteJam(now, peers)
	for _, g := range h.list {
		if jammed && h.waitsForJam(now, g) {
			g.restUntil = max(g.restUntil, now.Add(round))
		}
		if g.deferred && g.unheld && !g.finding.Running && lowest < g.id.Height { // an undecided one would hold up the next
			g.restUntil = max(g.restUntil, now.Add(lookEvery))
		}
		h.reviewAt = min(h.reviewAt, max(g.restUntil, now.Add(round)))
		if !g.finding.Running && g.restUntil <= now && room > 0 && (!g.missing || rechecks < maxRechecks) {
			h.searcher.Begin(now, g.id)
			h.searcher.Shorten(now, g.id, g.wait.Unheld)
			h.searcher.byID[g.id].denied = contains(h.denied, g.id)
			if g.missing {
				rechecks++
			}
		}
		if h.outrun(now, g.id) || g.expiry == hasExpired {
			h.searcher.Shorten(now, g.id, MissingAfter)
		}
		g.finding = h.searcher.Finding(now, g.id, peers)
		g.finding.Ended = (g.finding.Ended || h.endsBySweep(now, g, peers)) && now >= g.withheldUntil
		h.weighKeepers(g, peers)
		if g.finding.Running && (!g.finding.Spread || g.finding.Refused) {
			room--
		}
		if g.finding.Ended {
			g.endedAt = cmp.Or(g.endedAt, now)
		} else if !g.finding.Remote {
			g.endedAt = 0
		}
	}
	h.countWaits(now, jammed)
	h.reportUnreached(now)
	h.decide(now)
	h.giveUpLapsed(now)
	h.passDisclaimed(now)
	h.planLastSearches(now)
	h.boundMissing()
	h.storeWaits(now)
}

// reportUnreached reports the gaps whose searches get nowhere. That is no finding, so retention does not give them up.
// Refused searches rest for ever longer, which makes room for each in the end.
func (h *History) reportUnreached(now mono.Time) {
	for _, g := range h.list {
		if g.wait.Hindered < unreachedAfter {
			continue
		}
		claimed := g.finding.Claimed
		if h.report(g); claimed {
			h.rest(now, g, claimLife)
		} else {
			h.rest(now, g, now.Sub(g.since))
		}
	}
}

func (h *History) report(g *gap) {
	if !g.missing {
		g.missing, h.Missing = true, append(h.Missing, g.id)
	}
}

// rest ends a gap's search, and plans the next.
func (h *History) rest(now mono.Time, g *gap, pause time.Duration) {
	h.searcher.End(g.id)
	g.lapsed, g.swept = h.overdue(g), false
	g.finding, g.asked, g.endedAt, g.wait.Hindered, g.restUntil = Finding{}, nil, 0, 0, now.Add(min(pause, h.longestRest()))
}

// decide reports or gives up the gaps whose searches have ended.
func (h *History) decide(now mono.Time) {
	ended := slices.DeleteFunc(slices.Clone(h.list), func(g *gap) bool { return !g.finding.Ended })
	overdue := h.member.Crowded() || slices.ContainsFunc(ended, func(g *gap) bool {
		return g.finding.Shortened || now.Sub(g.endedAt) >= sharedWait
	})
	if len(ended) == 0 || !overdue && slices.ContainsFunc(h.list, func(g *gap) bool { return g.undecided() && !g.missing }) || !h.hasCuts(now, ended) {
		return
	}
	lowest, held, owed := h.lowestUndecided(), false, false
	var given []*gap
	for _, g := range ended {
		trimmed := wasTrimmed(g.finding, h.member.Stance(g.id))
		// Newcomers that give an ID up take it for their start, and then speak of it as of trimmed history.
		waits := g.missing && g.unspread && h.member.GiveUpAfter() > 0 && h.member.Joining()
		g.unspread = waits || g.finding.Stances[frame.Forgot] == 0 && (!trimmed || allPassed(g.finding))
		if g.unspread && g.id == h.inVainFor {
			h.notOutrun()
		}
		timed := g.missing && g.unspread && h.member.GiveUpAfter() > 0 // other apps' word does not cut this one's wait short
		givesUp := h.consents(g) && h.mayGiveUp(g.id) && trimmed && !timed && h.mayPass(g.id)
		pause := now.Sub(g.since) // if a skip marker cannot be stored, its gap is decided again
		switch g.deferred = givesUp && lowest < g.id.Height; {
		case g.deferred && now.Sub(g.endedAt) < longestWait && !g.missing:
			continue
		case g.deferred:
			h.report(g)
			pause = 0
		case givesUp && (held || h.rechecksUnder(now, g)):
			held = true
			continue
		case givesUp:
			given = append(given, g)
		default:
			h.report(g)
			owed = h.onward(g) || owed
		}
		g.unheld, g.decidedAt, g.wait.Unheld = true, now, MissingAfter
		h.rest(now, g, pause)
	}
	// A message inside a parked bundle may wait there for the very gaps that it defers.
	h.Unpack = h.Unpack || slices.ContainsFunc(ended, func(g *gap) bool { return g.deferred }) &&
		slices.ContainsFunc(h.awaited, func(id wire.ID) bool { return id.Height == lowest && h.member.Serves(id) })
	if owed {
		h.tellOwed(now, h.member.Peers()...)
	}
	h.giveUp(now, given, h.member.Joining())
}

// rechecksUnder has the missing IDs under a gap searched for again, and reports whether the gap must wait for that. They may
// have become trimmed history too. Given up after it, they would leave its ancestors parked, which the member's own cut
// then takes for history that it has had.
func (h *History) rechecksUnder(now mono.Time, above *gap) (waits bool) {
	if h.member.Crowded() || now.Sub(above.endedAt) >= 2*sharedWait {
		return false
	}
	for _, g := range h.list {
		if g.id.Height >= above.id.Height {
			break
		}
		if g.unheld && g.decidedAt.Add(crossing) < above.endedAt && h.member.Consents(g.id) {
			g.restUntil, h.reviewAt, waits = min(g.restUntil, now), min(h.reviewAt, now.Add(round)), true
		}
	}
	return waits
}

// boundMissing drops the lowest missing IDs that there is no room for.
func (h *History) boundMissing() {
	if len(h.list) <= maxMissing {
		return
	}
	missing := h.MissingIDs()
	dropped := missing[:max(0, len(missing)-maxMissing)]
	h.close(func(g *gap) bool { return contains(dropped, g.id) })
	h.Dropped = append(h.Dropped, dropped...)
}

// lowestUndecided returns the least height of an awaited ID that somebody may yet supply, or MaxUint64.
func (h *History) lowestUndecided() uint64 {
	for _, id := range h.awaited {
		if at, known := h.find(id); known && h.list[at].undecided() || !known && h.member.Lacks(id) {
			return id.Height
		}
	}
	return math.MaxUint64
}
