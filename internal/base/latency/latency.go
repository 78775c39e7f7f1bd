// Package latency counts durations in fixed buckets, for a keeper's metrics. It has no lock and makes no garbage, so a
// histogram lives under the lock that its user already holds.
package latency

import "time"

// Bounds are the buckets' inclusive upper ends.
var Bounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond,
	500 * time.Millisecond, time.Second, 2500 * time.Millisecond, 5 * time.Second, 10 * time.Second, 30 * time.Second,
}

// Histogram is empty as the zero value.
type Histogram struct {
	// Counts has one for each of Bounds, and a last one for longer durations. A duration is in only one.
	Counts [len(Bounds) + 1]uint64
	// Seconds is the sum of all. A Duration would overflow within weeks on a keeper that is overloaded.
	Seconds float64
}

// Observe counts a duration.
func (h *Histogram) Observe(d time.Duration) {
	bucket := 0
	for bucket < len(Bounds) && d > Bounds[bucket] {
		bucket++
	}
	h.Counts[bucket]++
	h.Seconds += max(d, 0).Seconds()
}

// Add counts all that another has.
func (h *Histogram) Add(other Histogram) {
	for bucket, count := range other.Counts {
		h.Counts[bucket] += count
	}
	h.Seconds += other.Seconds
}
