package pace

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// cut is the last time that a line's limit was lowered. The sender then pauses until the queue has drained.
type cut struct {
	// at is when the cut was made, and by when the first stamp that led to it was sent.
	at, by mono.Time
	// queue is the least wait of those stamps, and samples their number.
	queue   time.Duration
	samples int
	// sure is true if the queue has dropped packets, or has come back soon after another cut. A stall does neither.
	sure bool
	// byTrain is true if a train made the queue, which then goes by itself.
	byTrain bool
	// before is the estimate from before that queue began.
	before estimate
}

// cutIfCongested lowers the limit to the delivery rate if the latest samples show a standing queue. It returns the
// bytes that are still in that queue.
func (l *line) cutIfCongested(now mono.Time) (backlog float64, done bool) {
	run, standing := l.queued.standing(l.jitter)
	if standing <= l.tolerated() || !run.seenBy(l.quorum()) || run.readTogether() {
		return 0, false
	}
	rate, floor := l.deliveryRate(run), leastQueued/standing.Seconds()
	// again is true if no stamp has met an empty queue since the last cut.
	last, again := run[len(run)-1], l.clearAt < l.cut.at
	// Keep the rate if we send too little to cause this queue, or if it may be a stall.
	if l.knee == 0 && rate <= floor || !again && l.mayBeStall(rate, last.Sent) {
		return 0, false
	}
	if l.cut.sure && now.Sub(l.cut.at) < settling { // the count of arrivals still shows the drops from before that cut
		floor = max(floor, min(l.limit, l.knee)/daring)
	}
	foreign := again && !l.cut.sure && l.surprised() && l.unmoved(run)
	l.cut.byTrain = l.disproved(rate, last.Sent)
	l.cut.sure = l.drops() || l.queued.dropped() || again && l.cut.sure || !again && now.Sub(l.cut.at) < forgetQueue
	l.cut.at, l.cut.queue, l.cut.samples = now, run.least(), len(run)
	l.changedAt, l.held, l.queued, l.proofs = now, false, l.queued[:0], proofs{}
	switch {
	case foreign:
		l.disown(now, l.cut.before)
		return 0, false
	case again: // the samples are from a pause and show too low a rate, so this cut takes a third at most
		floor = max(floor, l.limit*l.delivered()/daring)
	default:
		l.cut.before = l.estimate
	}
	rate = min(l.limit, max(rate, floor))
	knee := min(max(rate, l.proven), rate*(1+kneeStep)) // the run is a rougher measure than the proofs
	// A deep cut is more likely to be wrong, so the limit climbs back from it in larger steps.
	l.step = firstStep * min(l.limit/rate*l.limit/rate, kneeStep/firstStep)
	l.cut.by, l.estimate = run[0].Sent, estimate{limit: l.backoff() * rate, proven: knee, knee: knee}
	wait := run.lastWait(rate)
	backlog = rate*(wait-now.Sub(last.Sent)).Seconds() + float64(l.bytes-last.after)
	return min(max(backlog, 0), daring*rate*wait.Seconds()), true
}

// disown takes back the cuts for a delay that sending less does not shorten. All stamps so far have that delay in them.
func (l *line) disown(now mono.Time, before estimate) {
	l.foreign, l.estimate, l.detour = true, before, detour{since: now}
	l.queued, l.clearAt, l.changedAt = l.queued[:0], now, now
}

// mayBeStall reports whether a queue is too young to tell from a radio's stall: it formed while we sent well under the
// proven rate, and has dropped nothing.
func (l *line) mayBeStall(rate float64, lastSent mono.Time) bool {
	return !l.drops() && !l.disproved(rate, lastSent) && rate*daring < l.proven && lastSent.Sub(l.queued[0].Sent) < lasting
}

// disproved reports whether a train has shown a far slower line. It was sent to test the proof, so it is believed at once.
func (l *line) disproved(rate float64, lastSent mono.Time) bool {
	return l.trainAt != 0 && lastSent.Sub(l.trainAt).Abs() < lasting && rate*daring*daring < l.proven
}

// backoff returns the part of the delivery rate to go on at. Behind a shared queue that rate is only what this
// sender has offered, so every sender must offer less, and the more so the longer the queue.
func (l *line) backoff() float64 {
	return max(1/daring, min(usable, 1-float64(l.cut.queue-l.tolerated())/float64(epoch)))
}

// deliveryRate returns what the line carried during a run. The first samples of a queue are from before it was
// full. The later ones count bytes that it dropped, and are corrected by how many packets arrived.
func (l *line) deliveryRate(run samples) float64 {
	rate := max(l.queued.rate(1), run.rate(2)*l.delivered())
	if l.drops() { // the count of arrivals lags, so one correction is too mild
		rate *= l.delivered()
	}
	if l.proven > 0 {
		return min(rate, daring*l.proven)
	}
	return rate
}

// surprised reports whether the cuts have gone far under what the line had proved. Only such cuts are taken back.
func (l *line) surprised() bool { return daring*l.proven < l.cut.before.proven }

// unmoved reports whether the delay is what it was before the last pause, and no packets are dropped. The cause is
// then a longer route or somebody else's queue, and sending less would not help.
func (l *line) unmoved(run samples) bool {
	slack := l.cut.queue/8 + l.jitter.mean()
	return l.queued.least() > l.cut.queue-2*slack && run.least() < l.cut.queue+slack && l.delivered() > 1-2*kneeStep
}

// undoCut takes back the last cut if a stamp that was sent before it shows that the queue had gone by itself, as
// after a pause or a stall, or that the jitter explains it after all. TCP's Eifel algorithm does the same for a timeout.
func (l *line) undoCut(s link.Sample) bool {
	gone := s.Queue <= l.cut.queue/4 && s.Calibrated && l.surprised() && !l.cut.byTrain
	if l.cut.sure || s.Sent <= l.cut.by || !gone && l.cut.queue > luck(l.jitter.mean(), l.cut.samples) {
		return false
	}
	l.estimate, l.cut.by, l.clearAt = l.cut.before, mono.Never, l.cut.at
	return true
}
