package history

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
)

// A run gives the app its time to read before it trims anything, so a process that never lives that long would never trim.
// While a limit waits for that, the time is stored, and adds up.

const (
	// summedReading is what must add up. It is more than ReadingTime, since an app needs a part of each run to start.
	summedReading = 2 * ReadingTime
	// readingStep is how often the sum is stored.
	readingStep = 200 * time.Millisecond
)

type shortRun struct {
	// countedAt is up to when the sum has this run's time, or zero.
	countedAt mono.Time
	// over is true once the run's own time suffices, or reads have failed.
	over bool
}

// AddUp follows each Hold. Overdue reports whether only the time to read keeps a limit from being met. It returns the new sum
// for a log that ends at end, and how soon to call it again, or zero.
func (t *Trimmer) AddUp(now mono.Time, sum folder.Reading, end uint64, overdue func() bool) (folder.Reading, time.Duration) {
	r := &t.shortRun
	if r.over = r.over || t.readable > 0 || end == 0; r.over || max(sum.Done, sum.Next) > end {
		return folder.Reading{}, 0
	}
	r.countedAt = cmp.Or(r.countedAt, max(now, 1))
	passed := now.Sub(r.countedAt)
	if passed < readingStep {
		return sum, readingStep - passed
	}
	switch r.countedAt = now; {
	case !overdue():
	case sum.Next == 0:
		sum = folder.Reading{Next: end}
	case sum.For+passed >= summedReading:
		sum = folder.Reading{Done: sum.Next, Next: end}
	default:
		sum.For += passed
	}
	return sum, readingStep
}
