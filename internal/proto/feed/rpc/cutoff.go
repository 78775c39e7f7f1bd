package rpc

import (
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

// blindWatchesLimit is how fast a keeper that is cut off sends its watchers elsewhere. Each of them then looks at three keepers.
// An overloaded fleet may lose its polls, and if all watchers came back each second, it would stay overloaded.
var blindWatchesLimit = flow.Limit{Rate: 200, Burst: 200}

// endBlindWatches answers the watches with no view while the keeper is cut off, since a client takes silence for no news.
// Each is held for a while first, or a client that chose this keeper again would look without a pause.
// A watch that waits for its turn still gets the keeper's own news, and its client follows another keeper besides.
func (d *Handler) endBlindWatches(now mono.Time) {
	for len(d.watches) > 0 && d.watches[0].until.Sub(now) <= watchLife-watchCheck && !d.backend.HearsSibling() && d.takeTurnToEnd(now, d.watches[0]) {
		d.watches[0].Answer(standing{list: d.keeper.List().Number}.append(nil))
		d.watches[0], d.watches = waiter{}, d.watches[1:]
	}
	if len(d.watches) > 0 {
		d.due = min(d.due, now.Add(watchCheck))
	}
}

// takeTurnToEnd reports whether a blind watch ends now. None waits beyond its life. Nor does one wait in an owned channel,
// since a phone that watches takes its bans for fresh. That phone does not come back either, for its look is refused.
func (d *Handler) takeTurnToEnd(now mono.Time, w waiter) bool {
	return !w.Open() || w.until <= now || d.backend.RecordSync() != nil || d.keeper.Allowance().blindWatches.Take(now, blindWatchesLimit, 1)
}
