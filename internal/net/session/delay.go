package session

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// queueTarget is how much longer than the shortest a round trip may be, beyond jitter, while the window still grows.
	queueTarget = 50 * time.Millisecond
	// The shortest round trip is that of the last two periods, since a route may grow longer.
	delayPeriod = 5 * time.Second
)

// delay tells a queue from the length of a path and from its jitter.
type delay struct {
	// shortest holds that of the period which ends at periodEnd, and of the one before.
	shortest  [2]time.Duration
	periodEnd mono.Time
	// jitter is the smoothed difference from one round trip to the next.
	latest, jitter time.Duration
}

// queues takes a round trip, and reports whether it shows a queue.
func (d *delay) queues(now mono.Time, trip time.Duration) bool {
	if d.periodEnd == 0 {
		d.shortest[0], d.latest = trip, trip
	}
	if now >= d.periodEnd {
		d.shortest, d.periodEnd = [...]time.Duration{trip, d.shortest[0]}, now.Add(delayPeriod)
	}
	d.jitter += ((trip - d.latest).Abs() - d.jitter) / 16
	d.shortest[0], d.latest = min(d.shortest[0], trip), trip
	return trip > min(d.shortest[0], d.shortest[1])+queueTarget+2*d.jitter
}
