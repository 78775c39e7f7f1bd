package feed

import (
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
)

// Slices wait for each other, and leave gaps if their holders have logged in different orders. One keeper's read does neither. So a
// reader checks every few seconds what its slices have brought. If that is too little, it asks a keeper for the whole backlog again.
// The slices go on until that read's first bytes come, so a keeper that is still busy costs the reader nothing.

const (
	// Slices are judged over trialSlices times the time of one. That doubles with each return to a keeper, up to maxTrialDoublings times.
	trialSlices, maxTrialDoublings = 5, 3
	// Slices that bring clearGain times what a keeper did have the longest trial at once.
	clearGain = 1.5
	// A keeper gives each reader that it admits enoughRate bytes a second.
	enoughRate = 512 << 10
	// After slices that were worse than one keeper, only refusals begin new ones for firstSlicePause. That doubles up to longestSlicePause.
	firstSlicePause, longestSlicePause = 8 * time.Second, time.Minute
)

// trial is what a reader knows of whether slices pay. It is forgotten once there have been none for longestSlicePause.
type trial struct {
	// replaced is the bytes a second of the read that the slices have replaced, or 0 if there was none.
	replaced float64
	// The member has been handed so many bytes of slices since that time.
	handed int
	since  mono.Time
	// misses counts the times that they have brought too little, and returns those that a keeper then took over, last at returnedAt.
	misses, returns int
	returnedAt      mono.Time
	// Until pausedUntil the reader stays with a keeper that serves it, however slowly. The last such pause was that long.
	pausedUntil mono.Time
	pause       time.Duration
}

// beginTrial precedes the first slice.
func (r *Reader) beginTrial(now mono.Time) {
	t := &r.trial
	if now.Sub(max(t.since, t.pausedUntil)) > longestSlicePause {
		*t = trial{}
	}
	t.replaced, t.handed, t.since, t.misses = 0, 0, now, 0
	if d := r.read; d != nil && !d.holder.helper {
		t.replaced, _ = r.rate(now, d)
	}
}

// judgeSlices opens a read at a keeper if that might do better than the slices have.
func (r *Reader) judgeSlices(now mono.Time) {
	t := &r.trial
	took := now.Sub(t.since)
	rate, doublings := float64(t.handed)/max(took, time.Millisecond).Seconds(), min(t.returns, maxTrialDoublings)
	if t.replaced >= leastRate && rate > clearGain*t.replaced {
		doublings = maxTrialDoublings
	}
	if took < trialSlices*r.sliceTime()<<doublings {
		return
	}
	t.handed, t.since = 0, now
	// A queue does not show that the reader's own line is the limit, since it may stand at the helpers' uplinks.
	if r.Late || r.Contended || r.config.Intake.queued > batchBytes || rate >= max(t.replaced, enoughRate) {
		return
	}
	if t.misses++; rate < t.replaced {
		r.pauseSlicing(now)
	}
	if h := r.keeperToTry(now); h != nil {
		r.open(now, h)
	}
}

// keeperToTry returns a mirror or a seat that has not lately refused the reader, or nil.
func (r *Reader) keeperToTry(now mono.Time) (next *holder) {
	if h := r.bestMirror(now); h != nil || r.mirrorsAreBusy(now) {
		return h
	}
	for _, h := range r.keepers {
		ready := now >= h.restUntil && !h.dismissed && !r.failing(h)
		if ready && (next == nil || max(h.restUntil, h.leftAt) < max(next.restUntil, next.leftAt)) {
			next = h
		}
	}
	return next
}

// returnToKeeper ends the slices. The helpers count as new offers, so the reader can go on with them at once if that keeper is slow.
func (r *Reader) returnToKeeper(now mono.Time) {
	helpers := r.helpers
	r.endSlices()
	r.helpers, r.trial.returns, r.trial.returnedAt = helpers, r.trial.returns+1, now
	for _, h := range helpers {
		h.offeredAt, h.openedAt = now, 0
	}
}

func (r *Reader) pauseSlicing(now mono.Time) {
	t := &r.trial
	if now >= t.pausedUntil {
		t.pause = max(backoff.Next(t.pause, longestSlicePause), firstSlicePause)
	}
	t.pausedUntil = now.Add(t.pause)
}
