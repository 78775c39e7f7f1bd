package neighbour

import (
	"math"
	"time"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	// reviewEvery is how often a node that sends looks at its uplink.
	reviewEvery = 125 * time.Millisecond
	// queueLimit is the queue that counts as overload. Jitter alone stays well under it.
	queueLimit = 30 * time.Millisecond
	// usable is the part of what an uplink carries that a node allows itself. The rest drains the queue.
	usable = 0.9
	// minCapacity is the least that an uplink is taken to carry, in bytes a second: 128 kbit/s.
	minCapacity = 16_000
	// firstProbe is by what share a second the estimate rises after an overload. Each further overload
	// halves that, down to slowestProbe. So a passing queue is soon forgotten, and a slow link seldom tried.
	firstProbe, slowestProbe = 0.08, 0.01
	// mostRise is the factor by which proof of a higher rate raises it in one review, so that a false one does little.
	mostRise = 1.1
	// forgetAfter is how long without overload ends the estimate.
	forgetAfter = 2 * time.Minute
)

// capacity estimates what an uplink carries, from delays and never from loss, which is mostly the
// radio's. The zero value has met no limit.
type capacity struct {
	rate  float64 // bytes a second, or 0
	probe float64
	// proven is the same without the probing, and is known also of an uplink that has met no limit.
	proven float64
	// taut is true while packets may be queueing, so that proven may be all there is.
	taut  bool
	cutAt mono.Time
}

// bound returns rate, or less if the uplink has proved slower.
func (c *capacity) bound(rate float64) float64 {
	if c.rate == 0 {
		return rate
	}
	return min(rate, usable*c.rate)
}

// review takes what is known of the uplink since the last cut.
func (c *capacity) review(now mono.Time, elapsed time.Duration, seen mesh.Uplink) {
	switch {
	case seen.Queue > queueLimit:
		if c.probe = max(c.probe/2, slowestProbe); c.rate == 0 {
			c.probe = firstProbe
		}
		c.rate, c.proven, c.cutAt = max(minCapacity, seen.Carries), seen.Carries, now
	case now.Sub(c.cutAt) > forgetAfter:
		c.rate = 0
	case c.rate > 0:
		c.rate = max(c.rate*math.Exp(c.probe*elapsed.Seconds()), min(seen.Carries, c.rate*mostRise))
	}
	if seen.Carries > 0 {
		c.taut = seen.Usual > queueLimit
	}
	c.proven += max(0, seen.Carries-c.proven) / 4
}
