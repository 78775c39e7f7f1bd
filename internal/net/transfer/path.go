package transfer

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// queueTarget is how long cells should wait in the line's queue, beyond what jitter explains.
	queueTarget = 20 * time.Millisecond
	// mostMargin bounds what jitter adds to that. Other phones' bursts look like jitter too, and would otherwise raise it without end.
	mostMargin = 45 * time.Millisecond
	// A path's recent minima are those of the last two periods.
	delayPeriod = 2 * time.Second
	// clockDrift is how fast the base delay may rise by itself: several times what two quartz clocks differ by.
	clockDrift = 0.0005
	// A peak fades to about a third in peakMemory.
	peakMemory = 4 * time.Second
)

// path measures the way from one server to the reader, and tells a queue from the path's length and from its jitter.
//
// Each cell carries the server's clock. The reader's clock minus that is the one-way delay plus an unknown constant, and
// the constant cancels when the least such difference is taken off. So a queue on the reader's uplink does not count.
type path struct {
	// latest is the difference between the clocks for the last cell. delay is the same
	// difference, counted from the first cell's.
	latest  clock
	delay   time.Duration
	started bool

	// base is the delay with an empty queue, as of basedAt. It does not simply follow leastDelay, the least of the last few
	// seconds: readers that share a bottleneck would take each other's queue for the base, and build on it without end.
	base    time.Duration
	basedAt mono.Time
	// recentDelay is the least delay of the last moment.
	leastDelay, recentDelay least
	leastTrip               least
	smoothedTrip            time.Duration
	// jitter is about the longest that the line has lately stood still while it held cells. A radio that sends in batches
	// does that, and so does a tunnel that repairs a loss. A plain queue does not: it delivers a cell every leastGap.
	jitter   peak
	leastGap least
}

// newPath takes a guess at the round trip, which stands until the first cell.
func newPath(trip time.Duration) path {
	trip = cmp.Or(trip, unknownTrip)
	return path{smoothedTrip: trip, leastTrip: least{values: [2]time.Duration{trip, trip}}}
}

// arrived takes the clocks of a cell. No cell of any flow had come for the time of the silence. The cell
// follows if its number is the next after the highest so far.
func (p *path) arrived(now mono.Time, server, echo clock, silence time.Duration, follows bool) {
	difference, trip := clockOf(now)-server, max((clockOf(now)-echo).duration(), tick)
	if p.started {
		jump := (difference - p.latest).duration()
		p.delay += jump
		p.leastGap.add(now, silence, delayPeriod)
		if follows {
			p.jitter.add(now, min(jump, silence-p.leastGap.value()))
		}
	} else {
		p.smoothedTrip = trip
	}
	p.latest, p.started = difference, true
	p.smoothedTrip += (trip - p.smoothedTrip) / 8
	p.leastDelay.add(now, p.delay, delayPeriod)
	p.base, p.basedAt = min(p.base+time.Duration(clockDrift*float64(now.Sub(p.basedAt))), p.delay), now
	p.recentDelay.add(now, p.delay, 2*p.jitter.value)
	p.leastTrip.add(now, trip-(p.delay-p.base), delayPeriod)
}

// queue returns how long even the quickest of the latest cells has waited.
func (p *path) queue() time.Duration { return max(p.recentDelay.value()-p.base, 0) }

// trip returns the shortest round trip, without the queue.
func (p *path) trip() time.Duration { return max(p.leastTrip.value(), time.Millisecond) }

// loop returns the usual round trip with jitter, but without the queue.
func (p *path) loop() time.Duration { return max(p.smoothedTrip-p.queue(), p.trip()) }

// target returns how long cells may wait in the queue.
func (p *path) target() time.Duration {
	return queueTarget + min(p.jitter.value, mostMargin)
}

// least is the minimum of the values of the current period and the one before.
type least struct {
	values    [2]time.Duration
	periodEnd mono.Time
}

func (l *least) add(now mono.Time, value, period time.Duration) {
	if l.periodEnd == 0 {
		l.values[0] = value
	}
	if now >= l.periodEnd {
		l.values, l.periodEnd = [2]time.Duration{value, l.values[0]}, now.Add(period)
	}
	l.values[0] = min(l.values[0], value)
}

func (l *least) value() time.Duration { return min(l.values[0], l.values[1]) }

// peak is a maximum that fades.
type peak struct {
	value time.Duration
	at    mono.Time
}

func (p *peak) add(now mono.Time, value time.Duration) {
	faded := float64(p.value) / (1 + float64(now.Sub(p.at))/float64(peakMemory))
	p.value, p.at = max(time.Duration(faded), value), now
}
