package pace

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// line is the rate controller of one bottleneck: the node's uplink, or the path to one neighbour. It goes by
// delivery rate and queueing delay. Loss never slows it: that is mostly the radio's.
//
// Each echo proves a least rate. When all the latest stamps have waited longer than jitter explains, the line was
// busy throughout, so that rate is all that it carries. The limit is cut to it (cut.go), and rises again while
// frames wait.
type line struct {
	odometer
	estimate
	// target is the standing queue that counts as congestion, once witnesses neighbours have seen it.
	target    time.Duration
	witnesses int
	bucket    flow.Bucket

	// step is the part by which the limit next rises. Held is true if frames have had to wait since changedAt.
	step      float64
	held      bool
	changedAt mono.Time
	cut       cut

	// queued holds the samples that met a queue, and were sent after the last one that did not, at clearAt.
	queued  samples
	clearAt mono.Time
	// trainAt is when the last train was sent, or 0.
	trainAt mono.Time
	// forming is true if the latest sample waited longer than any jitter, though it may be too soon to cut.
	forming bool
	// foreign is set when the delay has proved to be none of this sender's making. The scheduler clears it.
	foreign bool
	detour  detour
	proofs  proofs
	// jitter is the node's, since one link alone has too few samples to show it.
	jitter *jitter
	// arrived is the usual share of packets that arrive, and lately the same for the last few samples.
	arrived, lately float64

	// askedAt and askedAfter are the time and the count of bytes at the last urgent stamp.
	askedAt    mono.Time
	askedAfter uint32
}

// estimate is in bytes a second.
type estimate struct {
	// limit is what may be sent, and proven what the line has been seen to carry.
	limit, proven float64
	// knee is what it carried at the last cut, or 0 once it has carried clearly more.
	knee float64
}

func newLine(limit float64, target time.Duration, witnesses int, jitter *jitter) line {
	return line{
		estimate: estimate{limit: limit}, target: target, witnesses: witnesses, step: firstStep,
		cut: cut{at: mono.LongAgo}, jitter: jitter, arrived: 1, lately: 1, askedAt: mono.LongAgo,
	}
}

// pace returns the limit as a token bucket's.
func (l *line) pace() flow.Limit {
	return flow.Limit{Rate: l.limit, Burst: max(leastBurst, l.limit*lineTime.Seconds())}
}

// tolerated returns the queue that is not yet congestion.
func (l *line) tolerated() time.Duration { return max(l.target, mono.Seconds(leastQueued/l.limit)) }

// delivered returns the share of what was sent that the line took. It means something only while there is a queue.
func (l *line) delivered() float64 { return min(1, l.lately/l.arrived) }

// drops reports whether clearly fewer packets arrive than usual.
func (l *line) drops() bool { return l.delivered() < 1-3*kneeStep }

// quorum returns how many neighbours must see a queue. One fewer will do on a line that is known to be limited.
func (l *line) quorum() int {
	if l.knee > 0 {
		return max(1, l.witnesses-1)
	}
	return l.witnesses
}

// suspects reports whether the samples that have waited did so for longer than jitter explains.
func (l *line) suspects() bool {
	return len(l.queued) > 0 && l.queued.least() > luck(l.jitter.mean(), len(l.queued))
}

// overrules reports whether s is from an uncalibrated link, and a calibrated one has just shown a far longer queue.
func (l *line) overrules(s link.Sample) bool {
	return !s.Calibrated && slices.ContainsFunc(l.queued, func(known sample) bool {
		return known.Calibrated && known.Queue-luck(l.jitter.mean(), 1) > 2*s.Queue && s.Sent.Sub(known.Sent) < time.Second
	})
}

// stands reports whether a queue on this line may explain the wait of a stamp that was sent at that time.
func (l *line) stands(sent mono.Time) bool { return sent <= l.cut.at || l.queued.seenBy(l.witnesses) }

// sent records a packet in the odometer.
func (l *line) sent(now mono.Time, p *mesh.Peer, bytes int, stamp link.Stamp) {
	if stamp.Urgent() {
		l.askedAt, l.askedAfter = now, l.bytes
	}
	// Stamps that follow each other closely say the same, and a server sends thousands a second.
	apart := now.Sub(l.marked.at) >= grain || float64(l.bytes-l.marked.bytes) >= l.proven*grain.Seconds()
	if stamp.Urgent() || stamp != 0 && apart && !p.Relayed {
		l.mark(now, p.Slot, bytes)
	} else {
		l.count(now, bytes)
	}
}

// mayAsk reports whether another urgent stamp is worth its echo. One is for every uplinkTarget of sending, in time or
// in the bytes of a burst, and for every burstTime while frames wait.
func (l *line) mayAsk(now mono.Time) bool {
	bytes, elapsed := float64(l.bytes-l.askedAfter), now.Sub(l.askedAt)
	if len(l.queued) > 0 && l.forming && l.delivered() < 1/daring {
		return elapsed >= grain // most stamps are being dropped
	}
	inBurst := mono.Seconds(bytes / min(l.limit, max(l.proven, Allowance)))
	return bytes >= leastBurst && max(elapsed, 2*inBurst) >= uplinkTarget || l.held && elapsed >= burstTime
}

// echoed takes a sample. If that leads to a cut, or takes one back, it returns the bytes still queued on the line.
func (l *line) echoed(now mono.Time, p *mesh.Peer, s link.Sample) (backlog float64, changed bool) {
	before := l.find(s.Sent, p.Slot)
	if before == nil {
		return 0, false
	}
	if l.detour.add(s, l) {
		l.disown(now, l.detour.before)
		return 0, true
	}
	// What was sent before a cut may have been dropped, and proves nothing.
	rate := before.explain(l.cut.at, s.Queue+l.jitter.error())
	if rate >= roomy && l.proven < roomy { // this proof would lift the allowance, so it must hold whatever the jitter hid
		rate = before.explain(l.cut.at, s.Queue+l.jitter.spread())
	}
	// A shaper saves up a burst during the pause after a cut. On a path all samples would show that burst's rate.
	if l.witnesses == 1 && now.Sub(l.cut.at) < forgetQueue {
		rate = min(rate, before.explain(l.cut.at, s.Queue+uplinkTarget))
	}
	l.observe(now, s)
	switch {
	case s.Sent <= l.cut.at:
		return 0, l.undoCut(s)
	case s.Queue <= l.tolerated() && !s.Calibrated && l.suspects(), l.overrules(s):
		// This link may have come up behind the queue that the others show, so it cannot say that there is none.
	case s.Queue <= l.tolerated():
		l.clearAt = max(l.clearAt, s.Sent)
		l.queued = slices.DeleteFunc(l.queued, func(old sample) bool { return old.Sent <= s.Sent })
	case s.Sent > l.clearAt:
		busy := before.explain(max(l.cut.at, l.clearAt.Add(-4*l.tolerated())), s.Queue)
		l.queued.add(sample{s, p.Addr, busy, before.sent(), l.drops()})
		if backlog, changed = l.cutIfCongested(now); changed {
			return backlog, true
		}
		rate *= l.delivered()
		if len(l.queued) > witnesses {
			rate = min(rate, l.queued.rate(1)) // the queue may be full by now
		}
	}
	l.rise(now, s)
	if !s.Calibrated { // such a link may hide the wait behind a burst, but not that behind a second of sending
		rate = min(rate, before.average(s.Queue)*l.delivered())
	}
	l.prove(now, l.proofs.add(rate))
	return 0, false
}

// idle reports whether a stamp can have waited only briefly behind what was sent before it. Such a stamp calibrates its
// link. Until then the link may take a queue for its least delay, and would prove too high a rate.
func (l *line) idle(p *mesh.Peer, sent mono.Time) bool {
	before, known := l.find(sent, p.Slot), l.proven
	if l.knee == 0 {
		known = max(known, likely)
	}
	// If several samples have waited, other senders may be filling the queue.
	return before != nil && len(l.queued) < witnesses && before.explain(mono.LongAgo, l.target/2) <= known
}

// observe updates what is usual on the line.
func (l *line) observe(now mono.Time, s link.Sample) {
	l.forming = s.Queue-luck(l.jitter.mean(), 1) > l.target/2
	l.lately += (s.Arrived - l.lately) / batch
	if s.Calibrated && s.Queue <= l.target && now.Sub(l.cut.at) > settling {
		l.arrived += (s.Arrived - l.arrived) / mostSamples
	}
}

// rise raises the limit once in a round trip, while frames wait and no queue is even forming. It goes slowly
// near the last knee, and ever faster beyond it.
func (l *line) rise(now mono.Time, s link.Sample) {
	if !l.held || s.Sent <= l.changedAt || s.Queue > l.tolerated()/2+l.jitter.mean() {
		return
	}
	rise := max(l.limit*l.step, min(l.limit*kneeStep, fairStep))
	most := daring * l.proven
	if l.knee > 0 {
		most = (1 + 3*kneeStep) * l.proven
	}
	most *= 1 + 4*l.jitter.mean().Seconds() // jitter makes proofs fall short by about that
	l.limit = max(l.limit, min(l.limit+rise, most))
	l.step, l.held, l.changedAt = min(l.step*daring, daring-1), false, now
	if l.limit < l.knee*(1+2*kneeStep) {
		l.step = min(l.step, kneeStep)
	}
}

// prove notes that the line has carried a rate. While the limit is still climbing from a cut, a proof does not
// raise it: a burst can get all of a shared line for a moment, and the others would lose their part.
func (l *line) prove(now mono.Time, rate float64) {
	climbing := now.Sub(l.changedAt) < settling && now.Sub(l.cut.at) < forgetQueue
	if climbing {
		rate = min(rate, l.limit)
	}
	l.proven, l.limit = max(l.proven, rate), max(l.limit, rate*usable)
	if l.proven > l.knee*daring {
		l.knee = 0
	}
	if l.knee == 0 && !climbing {
		l.limit = max(l.limit, daring*rate)
	}
}

// proofs keeps the two greatest rates of a batch of samples. One alone may come from a link that errs or lies.
type proofs struct {
	best, second float64
	count        int
}

// add returns the rate that two samples of the batch have proved.
func (p *proofs) add(rate float64) float64 {
	if p.count%batch == 0 {
		p.best, p.second = 0, 0
	}
	p.best, p.second = max(p.best, rate), max(p.second, min(p.best, rate))
	p.count++
	return p.second
}
