package feed

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// provingTime is for how long a read must have stood before it counts as a source of the live stream.
const provingTime = time.Second

// Delivers reports whether the reader follows a busy channel, and has for a while got all that its holder logs without delay.
func (r *Reader) Delivers(now mono.Time) bool {
	d := r.read
	return d != nil && d.ended && r.beats && now.Sub(d.openedAt) >= provingTime && now.Sub(d.atEndAt) < missedBeats && r.Lag(now) < CatchUpLag
}

// Silenced reports whether a stream that beats has missed its deadline. The next Tick ends it.
func (r *Reader) Silenced(now mono.Time) bool {
	d := r.read
	return d != nil && d.ended && r.beats && d.holder.mirror && now >= r.overdueAt(now, d)
}
