package link

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// StampSize is what a Stamp adds to a packet, in bytes.
const StampSize = 8

// Tick is the unit of a stamp's times.
const Tick = 250 * time.Microsecond

const (
	// maxEcho is the longest that a stamp is held for echoing, and the longest round trip believed.
	maxEcho = 8 * time.Second
	// The least round trip is forgotten after one to two periods, so that it follows a change of route.
	// A period lasts minPeriod and minSamples at least, so that a quiet link keeps what it knows.
	minPeriod, minSamples = 10 * time.Second, 24
	// Samples that exceed twice the timeout by leap count only once they have for leapDoubt.
	leap, leapDoubt = 100 * time.Millisecond, time.Second
	// leastMargin is the least that a timeout exceeds the round trip by, for timers and the neighbour's own work.
	leastMargin = 10 * time.Millisecond
)

// Stamp lets both ends measure a link with no packets of their own. Zero is none. From the top, its bits hold:
//
//	22  the sender's clock, in ticks
//	22  the clock in the last stamp that the sender received
//	16  the ticks for which it has held that one, or all ones if there is none
//	 3  how many of the seven packets before that one had arrived
//	 1  whether this stamp is to be echoed at once
type Stamp uint64

const (
	clockBits, heldBits                = 22, 16
	sentShift, echoShift, heldShift    = 42, 20, 4
	clockMask, noEcho                  = 1<<clockBits - 1, 1<<heldBits - 1
	arrivedShift, arrivedOf, urgentBit = 1, 7, 1
)

// Urgent reports whether the sender asks for an echo at once.
func (s Stamp) Urgent() bool { return s&urgentBit != 0 }

// ticks is a time or a difference of times. Only its lowest clockBits count.
type ticks uint32

func ticksAt(t mono.Time) ticks { return ticks(t / mono.Time(Tick)) }

// span returns a difference of clocks, which may be negative.
func (t ticks) span() time.Duration {
	const unused = 32 - clockBits
	return time.Duration(int32(t<<unused)>>unused) * Tick
}

// Sample is what an echo says of the way out.
type Sample struct {
	// Sent is when the stamp was sent, rounded down to a tick.
	Sent mono.Time
	// Queue is how far its delay was above the least.
	Queue time.Duration
	// Arrived is the share of the packets just before it that had arrived.
	Arrived float64
	// Jitter is by how much the echo's own way here differed from the last one's.
	Jitter time.Duration
	// Calibrated is true if the least delay is the path's own. Otherwise Queue may be too low.
	Calibrated bool
}

// Timing estimates a link's round trip, and the queues on it, from stamps.
type Timing struct {
	// RTT is smoothed, and MinRTT is the least seen lately. Both are zero before the first guess or sample.
	RTT, MinRTT time.Duration
	// variation is the smoothed distance of the samples from RTT.
	variation time.Duration
	nextMin   time.Duration

	heardAt, periodAt mono.Time
	leaptAt           mono.Time // when the samples leapt up, or 0
	heard, echoed     ticks
	// base is the least delay on the way out, plus the unknown offset between the clocks.
	base ticks
	// inward is the last echo's delay on the way here, less that offset.
	inward ticks
	// samples counts those of this period, and total all, each up to minSamples.
	samples, total       uint8
	arrived              uint8
	hasHeard, calibrated bool
}

// Stamp returns the stamp for a packet sent now.
func (t *Timing) Stamp(now mono.Time, urgent bool) Stamp {
	held := ticks(noEcho)
	if t.hasHeard && now.Sub(t.heardAt) < maxEcho {
		held = ticksAt(now) - ticksAt(t.heardAt)
	}
	return Stamp(ticksAt(now))<<sentShift | Stamp(t.heard)<<echoShift | Stamp(held)<<heldShift |
		Stamp(t.arrived)<<arrivedShift | Stamp(flag(urgent, urgentBit))
}

// Observe takes the stamp of a packet received now. It returns a sample if that echoes a stamp for the first time.
func (t *Timing) Observe(now mono.Time, f Frame) (Sample, bool) {
	s := f.Stamp
	sent, echo, held := ticks(s>>sentShift), ticks(s>>echoShift&clockMask), ticks(s>>heldShift&noEcho)
	t.heard, t.heardAt, t.arrived, t.hasHeard = sent, now, f.Arrived, true
	age := (ticksAt(now) - echo).span()
	rtt := age - held.span()
	if held == noEcho || rtt < -Tick || rtt > maxEcho {
		return Sample{}, false
	}
	rtt = max(rtt, Tick)
	fresh := echo != t.echoed
	t.echoed = echo
	t.observeTrip(now, rtt)

	// The queue on the way out is at least nothing, and at most all that the round trip has over the least.
	// Keeping base within those bounds also follows clocks that drift, stop or jump.
	outward := sent - held - echo
	queue := min(max((outward-t.base).span(), 0), rtt-t.MinRTT)
	if t.total == 1 || (outward-t.base).span()-queue > leastMargin+t.variation {
		t.calibrated = false
	}
	t.base = outward - ticks(queue/Tick)
	jitter := (ticksAt(now) - sent - t.inward).span().Abs()
	t.inward = ticksAt(now) - sent
	return Sample{
		Sent: (now - now%mono.Time(Tick)).Add(-age), Jitter: jitter,
		Calibrated: t.calibrated, Queue: queue, Arrived: float64(s>>arrivedShift&arrivedOf) / arrivedOf,
	}, fresh
}

// Excuse follows Observe, and takes up to stall off the delay each way: off the sample's queue, and off what the
// next echo tells the other end.
func (t *Timing) Excuse(sample Sample, stall time.Duration) Sample {
	if stall > 0 && t.total >= 2 {
		t.heardAt = t.heardAt.Add(-min(max(t.Late()+2*t.variation, 0), stall))
		sample.Queue = max(sample.Queue-stall, 0)
	}
	return sample
}

func (t *Timing) observeTrip(now mono.Time, rtt time.Duration) {
	if t.total == 0 {
		t.Guess(rtt)
		t.nextMin, t.periodAt, t.samples = rtt, now, 0
	}
	if t.believes(now, rtt) {
		t.variation += ((rtt - t.RTT).Abs() - t.variation) / 8
		t.RTT += (rtt - t.RTT) / 4
	}
	if t.samples == minSamples && now.Sub(t.periodAt) >= minPeriod {
		t.MinRTT, t.nextMin, t.periodAt, t.samples = t.nextMin, rtt, now, 0
	}
	t.MinRTT, t.nextMin = min(t.MinRTT, rtt), min(t.nextMin, rtt)
	t.samples, t.total = min(t.samples+1, minSamples), min(t.total+1, minSamples)
}

// believes reports whether a sample says something of the link. Stamps that waited while either end was
// paused give samples of seconds, and every timeout would follow them.
func (t *Timing) believes(now mono.Time, rtt time.Duration) bool {
	if rtt <= 2*t.Timeout()+leap {
		t.leaptAt = 0
		return true
	}
	if t.leaptAt == 0 {
		t.leaptAt = now
	}
	return now.Sub(t.leaptAt) >= leapDoubt
}

// Guess sets the round trip until the first stamp comes back.
func (t *Timing) Guess(rtt time.Duration) {
	t.RTT = max(rtt, Tick)
	t.MinRTT, t.variation = t.RTT, t.RTT/4
}

// Timeout returns how long an answer may take before it is likely lost, as in RFC 6298.
func (t *Timing) Timeout() time.Duration { return t.RTT + max(4*t.variation, leastMargin) }

// Calibrate notes that the last sample's stamp cannot have waited behind what this end had sent.
func (t *Timing) Calibrate() { t.calibrated = true }

// Calibrated reports whether the samples can tell a queue from the path's own delay.
func (t *Timing) Calibrated() bool { return t.calibrated }

// Reset makes the next sample the first, for a link whose path has changed.
func (t *Timing) Reset() { t.total = 0 }

// Late returns by how much the last stamp took longer to come here than the least delay and jitter explain.
func (t *Timing) Late() time.Duration {
	if t.total < 2 {
		return 0
	}
	return (ticksAt(t.heardAt) - t.heard + t.base).span() - t.MinRTT - 2*t.variation
}
