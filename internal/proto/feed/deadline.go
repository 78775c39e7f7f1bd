package feed

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
)

// A holder may acknowledge packets and send nothing. So each read that waits for bytes has a deadline, which only bytes from its
// own holder renew. That is so at a seat, a mirror and a helper. When it passes, the reader turns to another holder.

const (
	// A holder may be silent for slowHolder. All holders may need longer, as for a long walk, so each further one gets twice
	// the time. That doubles up to maxDoublings times, which is to about a minute.
	slowHolder, maxDoublings = 2 * time.Second, 5
	// While the node's other channels fill its line, a holder has crowdedSlack times as long.
	crowdedSlack = 4
	// A mirror has a shorter deadline, since the next one is as good. Its first bytes may take firstBytesWait and four round trips,
	// and its bytes may add nothing to the log for barrenWait. While they are being verified it has verifySlack times as long.
	firstBytesWait, barrenWait, verifySlack = 500 * time.Millisecond, 2 * time.Second, 4
	// A stream that beats has lost its mirror once it has been silent for missedBeats and two round trips.
	missedBeats = 2 * beatEvery
)

// overdueAt returns when a read's holder has failed, unless the read gets further.
func (r *Reader) overdueAt(now mono.Time, d *read) mono.Time {
	switch {
	case r.Late: // the node may only be slow to read its packets
		d.excusedAt = now
		return mono.Never
	case d.holder.mirror && d.slice == nil:
		return r.mirrorOverdueAt(d)
	case d.atEnd || r.config.Intake.Room() == 0 || !d.holder.helper && d.slice == nil && r.queued(now, d.holder):
		d.excusedAt = now
		return mono.Never
	}
	heardAt, silences := d.heardAt, r.silences
	if d.slice != nil { // a holder sends its slices in turn
		heardAt, silences = d.holder.heardAt, d.slice.silences
	}
	patience := max(slowHolder, 2*r.sliceTime()) << min(silences, maxDoublings)
	if r.config.Intake.behind > 1 && r.congested(now) {
		patience *= crowdedSlack
	}
	return max(heardAt, d.excusedAt).Add(patience)
}

func (r *Reader) mirrorOverdueAt(d *read) mono.Time {
	since, trip := max(d.openedAt, r.grownAt, cmp.Or(r.behindSince, d.heardAt)), r.config.Sessions.Trip()
	switch {
	case !d.flows && r.config.Intake.Room() > 0:
		return d.openedAt.Add(firstBytesWait + 4*trip)
	case r.Verifying() || r.config.Intake.Room() == 0:
		return since.Add(verifySlack * barrenWait)
	case r.beats && d.ended:
		return min(d.heardAt.Add(missedBeats+2*trip), since.Add(barrenWait))
	case !d.atEnd:
		return since.Add(barrenWait)
	}
	return mono.Never
}

// queued reports whether a holder has said that it is overloaded. Its readers then wait their turn, and add to no other's load.
func (r *Reader) queued(now mono.Time, h *holder) bool {
	return r.config.Sessions.Queued(now, session.Server(h.Keeper))
}

// watchHolder ends the read if its holder has died, is overdue or crawls.
func (r *Reader) watchHolder(now mono.Time) {
	d := r.read
	if d == nil {
		return
	}
	failing, overdue := r.failing(d.holder), now >= r.overdueAt(now, d)
	// A helper that cannot keep up with the channel fills its own uplink, which looks like a full line.
	crawls := r.judgePace(now, d) || d.holder.helper && !r.Late && !d.atEnd && r.behindFor(now, d) > 2*r.sliceTime()
	switch {
	case !failing && !overdue && !crawls:
	case d.holder.mirror:
		r.ShunMirror(now)
	case failing || d.holder.helper:
		r.failed = !d.holder.helper
		r.closeRead()
	case overdue:
		r.failed = r.silences > 0 // it is the second keeper in a row to send nothing
		r.silences, d.excusedAt = r.silences+1, now
		r.leaveSeat(now, d.holder)
	default:
		r.leaveSeat(now, d.holder)
	}
}

// leaveSeat has the next read go to the seat that was left longest ago, if another has news. Otherwise the read goes on.
func (r *Reader) leaveSeat(now mono.Time, left *holder) {
	var next *holder
	gaps := r.gaps()
	for _, h := range r.keepers {
		offers := h != left && now >= h.restUntil && r.hasNews(h, gaps)
		if offers && (next == nil || h.leftAt < next.leftAt) {
			next = h
		}
	}
	if next != nil {
		r.closeRead()
		left.leftAt, r.last = now, next
	}
}
