package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// An app may say beforehand to give up whatever has been missing for some time. That time goes by the wall clock, since
// an app that runs for seconds a day could never add it up. But the clock decides nothing alone: once the time is up, the ID
// is searched for again, and it is given up only if that search fails too.

// timeLeft returns how much longer g may be missing, and false if that has no limit.
func (h *History) timeLeft(g *gap) (time.Duration, bool) {
	limit := h.member.GiveUpAfter()
	if limit <= 0 || !g.missing {
		return 0, false
	}
	// A clock that was set back must not lengthen the wait by more than the limit.
	wall := h.member.Wall().UnixMilli()
	if since := &g.wait.MissingSince; *since == 0 || *since > wall {
		*since, h.storedAt = wall, mono.LongAgo
	}
	return limit - time.Duration(wall-g.wait.MissingSince)*time.Millisecond, true
}

func (h *History) overdue(g *gap) bool {
	left, limited := h.timeLeft(g)
	return limited && left <= 0
}

// planLastSearches has each missing ID searched for again when its time is up.
func (h *History) planLastSearches(now mono.Time) {
	for _, g := range h.list {
		if left, limited := h.timeLeft(g); limited && !g.lapsed && !g.finding.Running {
			g.restUntil = min(g.restUntil, now.Add(max(left, 0)))
			h.reviewAt = min(h.reviewAt, max(g.restUntil, now.Add(round)))
		}
	}
}

// giveUpLapsed gives up the missing IDs whose last search has failed. Each waits for the lower ones, which may be its ancestors.
func (h *History) giveUpLapsed(now mono.Time) {
	gaps := slices.DeleteFunc(slices.Clone(h.list), func(g *gap) bool { return !g.missing || !h.mayGiveUp(g.id) })
	if at := slices.IndexFunc(gaps, func(g *gap) bool { return !g.lapsed || !h.overdue(g) }); at >= 0 {
		gaps = gaps[:at]
	}
	for _, g := range gaps {
		g.lapsed = false // if the skip marker cannot be stored, the gap lapses again
	}
	h.giveUp(now, gaps, false)
}
