package watermark

import (
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A member may join from now long before it meets anybody. Clocks differ, so it tells its neighbour how long before
// their meeting that was, and the neighbour counts back by its own.

// SinceJoining returns how long before now the member may have joined from now.
func (h *Watermark) SinceJoining(now time.Time) time.Duration {
	_, most := h.sinceJoining(now)
	return min(most, frame.LongestAgo)
}

// sinceJoining asks both clocks, since one may have been set and the other restarted.
func (h *Watermark) sinceJoining(now time.Time) (least, most time.Duration) {
	s, steady := h.settings, h.store.Uptime()
	if steady >= s.JoinedUptime {
		steady -= s.JoinedUptime
	}
	switch wall := now.Sub(time.UnixMilli(s.JoinedAt)); {
	case s.JoinedAt == 0 || wall < 0:
		return 0, frame.LongestAgo
	case s.JoinedUptime == 0:
		return wall, wall
	default:
		return steady, max(wall, steady)
	}
}

// EndAsOf is that of [history.Member].
func (h *Watermark) EndAsOf(now time.Time, ago time.Duration, end store.Position) (then store.Position, known bool, err error) {
	first := h.store.First()
	entry := func(i int) (store.Entry, error) { return h.store.EntryAt(first.Index + 1 + uint64(i)) }
	younger := func(i int) bool {
		e, failed := entry(i)
		return failed != nil || h.store.Since(e) < ago // damage may cost the newcomer some older messages
	}
	count := int(end.Index - min(end.Index, first.Index))
	older := count
	if count > 0 && younger(count-1) {
		older = sort.Search(count-1, younger)
	}
	var reached uint64 // by the last of the older entries
	then = first
	for i := max(0, older-1); i < min(older+1, count); i++ {
		if e, failed := entry(i); failed == nil {
			if then = e.Position; i < older {
				reached = e.Message.ID.Height
			}
		}
	}
	// Only what the member has seen for itself counts: its limits and its way of joining say nothing of when.
	trimmed, skipped := h.store.SincePast()
	floor, start := h.store.SkipState().Floor, h.settings.Start
	if start != nil && floor <= start.Height && len(h.store.Gaps()) == 0 {
		joined, _ := h.sinceJoining(now)
		skipped = max(skipped, joined)
	}
	// A gap may be new however low it is, since its author may have been behind. One that was refilled after the join counts too:
	// the cut that this member borrowed for it still covers its history, and would make the newcomer skip that. If it was
	// refilled before the join, that cut was borrowed earlier still, and covers nothing that the newcomer is owed.
	gapped := slices.ContainsFunc(h.store.AllGivenUp(), func(id wire.ID) bool {
		return id.Height < floor && !h.store.LoggedBy(id, first.Index+uint64(older))
	})
	known = (older > 0 || first.Index == 0 || trimmed >= ago) && (floor <= reached+1 && !gapped || skipped >= ago)
	return then, known, h.store.ReadFault()
}
