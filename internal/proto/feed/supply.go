package feed

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// This file decides when the keepers are not enough for a reader, and how many helpers it asks for.

const (
	// maxHelpers is how many a reader uses at once.
	maxHelpers = 6
	// A line is congested while its cells wait for over longQueue, and has room while they wait for under shortQueue.
	longQueue, shortQueue = 100 * time.Millisecond, 10 * time.Millisecond
	// A line that was full counts as such for fullMemory, or for fullTrips round trips if that is longer.
	fullMemory, fullTrips = time.Second, 10
	// A keeper's read is slow if it brings under ampleRate bytes a second on a line with room, and has over slowRest to go.
	ampleRate, slowRest = 1 << 20, time.Second
)

// outruns reports whether the keepers give the reader less than its line could take, and slices could make up for that.
func (r *Reader) outruns(now mono.Time) bool {
	switch {
	case r.Late:
		return false
	case r.starved:
		return r.Stalled(now)
	}
	return now >= r.trial.pausedUntil && (r.Stalled(now) && !r.congested(now) || r.isSlow(now)) && !r.lacksLow()
}

// lacksLow reports whether the member has a gap under the top of its log, or is known to lack nothing above that. Slices begin above it.
func (r *Reader) lacksLow() bool {
	m, gaps := r.config.Member, r.gaps()
	low := func(id wire.ID) bool { return id.Height >= m.FetchFrom() && id.Height <= m.Top() }
	wanted := r.wantsOfAny(gaps)
	return slices.ContainsFunc(gaps, low) || len(wanted) > 0 && r.goal() <= m.Top()
}

// congested reports whether the line or the network is full. Further holders would then only add to its queue.
func (r *Reader) congested(now mono.Time) bool { return r.config.Sessions.Line(now).Queue > longQueue }

// hasQueue reports whether cells wait on the line just now.
func (r *Reader) hasQueue(now mono.Time) bool { return r.config.Sessions.Line(now).Queue >= shortQueue }

// lineIsFull reports whether the line limits the reads. The window empties its queue every few seconds, and after each overflow.
// A queue from the time of slices does not count, since it may have stood at the helpers' uplinks.
func (r *Reader) lineIsFull(now mono.Time) bool {
	fullAt := r.config.Sessions.Line(now).FullAt
	return r.hasQueue(now) || fullAt > r.trial.returnedAt && now.Sub(fullAt) < max(fullMemory, fullTrips*r.config.Sessions.Trip())
}

// isSlow reports whether a keeper has admitted the read, and gives it too small a share of its budget. A long read then has far to
// go, and a follower stays behind.
func (r *Reader) isSlow(now mono.Time) bool {
	d, intake := r.read, r.config.Intake
	if d == nil || d.atEnd || intake.queued > batchBytes || r.lineIsFull(now) {
		return false
	}
	flowing := r.behindFor(now, d) - 2*r.config.Sessions.Trip()
	if rate, _ := r.rate(now, d); flowing < stall || rate >= ampleRate {
		return false
	}
	if d.ended || d.reached >= r.goal() {
		return true
	}
	return d.reached > d.top && flowing.Seconds()*float64(r.goal()-d.reached) > slowRest.Seconds()*float64(d.reached-d.top)
}

// behindFor returns for how long a read has been short of the end of its holder's log. In a quick stream the next bundle
// follows each end at once, so the reader's Lag alone would take a follower that keeps up for one that is behind.
func (r *Reader) behindFor(now mono.Time, d *read) time.Duration {
	return min(now.Sub(max(d.openedAt, d.atEndAt)), r.Lag(now))
}

// triesAnother reports whether one keeper has said that it is busy, and the next has yet to answer.
func (r *Reader) triesAnother(now mono.Time) bool {
	d := r.read
	busy := func(h *holder) bool { return h.busy && now < h.restUntil }
	return d != nil && !d.atEnd && d.heardAt == d.openedAt && slices.ContainsFunc(r.keepers, busy)
}

// waitsForSlice reports whether the first slice has no holder, or a late one.
func (r *Reader) waitsForSlice(now mono.Time) bool {
	return len(r.slices) > 0 && !r.slices[0].whole && (r.slices[0].read == nil || r.isLate(now, r.slices[0].read))
}

// Secondhand reports whether the reader follows a helper.
func (r *Reader) Secondhand() bool { return r.read != nil && r.read.holder.helper }

// Helpers returns how many the reader has.
func (r *Reader) Helpers() int { return len(r.helpers) }

// HelpersWanted returns how many more helpers the reader could use. It allows for a window that is still growing.
func (r *Reader) HelpersWanted(now mono.Time) int {
	slicesOn := r.Slicing() && (!r.complete && !r.congested(now) || len(r.helpers) < 2 && (!r.complete || r.waitsForSlice(now)))
	if r.Late && !r.Slicing() || !slicesOn && !r.outruns(now) && !r.triesAnother(now) {
		return 0
	}
	slicesLeft := 2 + (max(r.lastSliceFrom(), r.Cut())-r.Cut())/max(r.span, firstSpan)
	return max(int(min(uint64(3*r.width(now)), maxHelpers, slicesLeft))-len(r.helpers), 0)
}
