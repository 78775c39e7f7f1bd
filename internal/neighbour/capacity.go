package neighbour

import (
	"math"
	"time"

	"kestrel.example/skein/internal/mono"
)

const (
	// reviewEvery is how often a node that sends looks at the queue on its uplink.
	reviewEvery = 250 * time.Millisecond
	// queueLimit is the queue that counts as overload, in two reviews in a row. Jitter alone stays well under it.
	queueLimit = 40 * time.Millisecond
	// echoTime is how long a change of rate takes to show in the queue that neighbours report.
	echoTime = 750 * time.Millisecond
	// backOff is the part of an overloading rate that is kept.
	backOff = 0.8
	// minCapacity is the least that an uplink is taken to carry, in bytes a second: 128 kbit/s.
	minCapacity = 16_000
	// firstProbe is by what share a second the estimate rises after an overload. Each further overload
	// halves that, down to slowestProbe. So a passing queue is soon forgotten, and a slow link seldom tried.
	firstProbe, slowestProbe = 0.08, 0.01
	// forgetAfter is how long without overload ends the estimate.
	forgetAfter = 2 * time.Minute
)

// capacity estimates what an uplink carries, from its queue and never from loss, which is mostly the
// radio's. The zero value has met no limit.
type capacity struct {
	rate     float64 // bytes a second, or 0
	probe    float64
	queued   bool    // at the last review
	lastSent float64 // bytes a second, at the last review
	cutAt    mono.Time
}

// bound returns rate, or less if the uplink has proved slower.
func (c *capacity) bound(rate float64) float64 {
	if c.rate == 0 {
		return rate
	}
	return min(rate, c.rate)
}

// review takes the rate that was sent for elapsed, and the queue now.
func (c *capacity) review(now mono.Time, elapsed time.Duration, sent float64, queue time.Duration) {
	queued, since := queue > queueLimit, now.Sub(c.cutAt)
	switch {
	case queued && c.queued && (c.rate == 0 || since >= echoTime):
		if c.rate == 0 {
			c.probe = firstProbe
		} else {
			c.probe = max(c.probe/2, slowestProbe)
		}
		c.rate, c.cutAt = max(minCapacity, backOff*c.bound((sent+c.lastSent)/2)), now
	case since > forgetAfter:
		c.rate = 0
	case !queued:
		c.rate *= math.Exp(c.probe * elapsed.Seconds())
	}
	c.queued, c.lastSent = queued, sent
}
