package pace

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// batch is how many samples are judged together.
const batch = 8

// line is the rate controller of one bottleneck: the node's uplink, or the path to one neighbour. It goes by
// delivery rate and queueing delay. Loss never slows it: that is mostly the radio's.
//
// Each echo proves a least rate. When all the latest stamps have waited longer than jitter explains, the line was
// busy throughout, so that rate is all that it carries. The limit is cut to it, and rises again while frames wait.
type line struct {
	odometer
	// target is the standing queue that counts as congestion, once witnesses neighbours have seen it.
	target    time.Duration
	witnesses int

	estimate
	// uncut is the estimate from before the present queue, and cutFor that queue at the last cut.
	uncut  estimate
	cutFor time.Duration
	// cutBy is when the last stamp that led to that cut was sent.
	cutBy mono.Time
	// foreign is a delay that this sender does not cause. It is taken off all samples, until one is less.
	foreign time.Duration
	// step is the part by which limit next rises.
	step float64
	// held is true if frames have had to wait since changedAt.
	held             bool
	cutAt, changedAt mono.Time
	bucket           flow.Bucket

	// queued holds the samples over the target that were sent after clearAt, when the last one under it was.
	queued  samples
	clearAt mono.Time
	// forming is true if the latest sample waited longer than any jitter, though it may be too soon to cut.
	forming bool
	proofs  proofs
	jitter  jitter
	rival   rival
	// arrived is the usual share of packets that arrive, and lately the same for the last few samples.
	arrived, lately float64

	// askedAt and askedAfter are the time and the count of bytes at the last urgent stamp.
	askedAt    mono.Time
	askedAfter uint32
}

type estimate struct {
	// limit is the bytes a second that may be sent, and proven what the line has been seen to carry.
	limit, proven float64
	// knee is what it carried at the last cut, or 0 once it has carried clearly more.
	knee float64
}

func newLine(limit float64, target time.Duration, witnesses int) line {
	return line{estimate: estimate{limit: limit}, jitter: jitter{out: uplinkTarget / 4, in: uplinkTarget / 4, count: 2}, target: target, witnesses: witnesses, step: firstStep, arrived: 1, lately: 1, askedAt: mono.LongAgo, cutAt: mono.LongAgo}
}

// pace returns the limit as a token bucket's.
func (l *line) pace() flow.Limit {
	return flow.Limit{Rate: l.limit, Burst: max(leastBurst, l.limit*lineTime.Seconds())}
}

// sent records a packet.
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

// mayAsk reports whether another urgent stamp is worth its echo. They cost the neighbours 2% of what is sent, at most.
func (l *line) mayAsk(now mono.Time) bool {
	bytes := float64(l.bytes - l.askedAfter)
	return bytes >= leastBurst && (now.Sub(l.askedAt) >= uplinkTarget || bytes >= min(l.limit, max(l.proven, Allowance))*uplinkTarget.Seconds()/2) ||
		l.held && now.Sub(l.askedAt) >= burstTime
}

// echoed takes a sample. After a cut, it returns the bytes that are still queued on the line.
func (l *line) echoed(now mono.Time, p *mesh.Peer, s link.Sample) (backlog float64, cut bool) {
	before := l.find(s.Sent, p.Slot)
	if before == nil {
		return 0, false
	}
	l.foreign = min(l.foreign, s.Queue)
	s.Queue -= l.foreign
	// What was sent before a cut may have been dropped, and proves nothing.
	rate := before.explain(l.cutAt, s.Queue+l.jitter.error())
	l.jitter.add(s)
	l.forming = s.Queue-luck(l.jitter.mean(), 1) > l.target/2
	if l.lately += (s.Arrived - l.lately) / batch; s.Queue <= l.target && now.Sub(l.cutAt) > firstRetrain {
		l.arrived += (s.Arrived - l.arrived) / mostSamples
	}
	if chosen != byDeliveryRate {
		l.proven = max(l.proven, l.proofs.add(rate))
		l.steer(now, sample{Sample: s, from: p.Addr, rate: rate})
		return 0, false
	}
	if s.Sent <= l.cutAt {
		return 0, l.undo(s)
	}
	if s.Queue <= l.tolerated() {
		l.clear(now, s)
	} else if s.Sent > l.clearAt {
		busy := before.explain(max(l.cutAt, l.clearAt.Add(-burstTime)), s.Queue)
		l.queued.add(sample{s, p.Addr, busy, before.sent()})
		if backlog, cut = l.cutIfCongested(now); cut {
			return backlog, true
		}
		if rate *= l.delivered(); len(l.queued) > witnesses {
			rate = min(rate, l.queued.rate(1)) // the queue may be full by now
		}
	}
	l.prove(now, l.proofs.add(rate))
	return 0, false
}

// tolerated returns the queue that is not yet congestion.
func (l *line) tolerated() time.Duration { return max(l.target, duration(leastQueued/l.limit)) }

// undo takes back the last cut if a stamp that was sent before it shows that the queue had gone by itself.
// It was a pause, a stall or jitter then. TCP's Eifel algorithm does the same for a timeout.
func (l *line) undo(s link.Sample) bool {
	if s.Sent <= l.cutBy || s.Queue > l.cutFor/4 || l.proven > daring*l.uncut.proven {
		return false
	}
	l.estimate, l.cutBy, l.clearAt = l.uncut, mono.Never, l.cutAt
	return true
}

// delivered returns the share of what was sent that the line took, while it has a queue.
func (l *line) delivered() float64 { return min(1, l.lately/l.arrived) }

// clear notes that a stamp met no queue to speak of. While frames wait and none is even forming, the limit rises once in a round trip.
func (l *line) clear(now mono.Time, s link.Sample) {
	sent := s.Sent
	l.clearAt = max(l.clearAt, sent)
	l.queued = slices.DeleteFunc(l.queued, func(old sample) bool { return old.Sent <= sent })
	if l.held && sent > l.changedAt && len(l.queued) == 0 && s.Queue <= l.tolerated()/2+l.jitter.mean() {
		rise := max(l.limit*l.step, min(l.limit*kneeStep, fairStep))
		l.limit = max(l.limit, min(l.limit+rise, daring*l.proven))
		if l.step, l.held, l.changedAt = min(l.step*daring, daring-1), false, now; l.limit < l.knee*(1+2*kneeStep) {
			l.step = min(l.step, kneeStep)
		}
	}
}

// prove notes that the line has carried a rate. While the limit is still climbing from a cut, that is no reason
// to leap: a burst shows all of a line that others share.
func (l *line) prove(now mono.Time, rate float64) {
	climbing := now.Sub(l.changedAt) < firstRetrain && now.Sub(l.cutAt) < forgetPath
	if climbing {
		rate = min(rate, l.limit)
	}
	if l.proven = max(l.proven, rate); l.proven > l.knee*daring {
		l.knee = 0
	}
	if l.limit = max(l.limit, rate*usable); l.knee == 0 && !climbing {
		l.limit = max(l.limit, daring*rate)
	}
}

// stands reports whether a queue on this line may explain the wait of a stamp that was sent at that time.
func (l *line) stands(sent mono.Time) bool {
	return sent <= l.cutAt || l.queued.seenBy(l.witnesses)
}

func (l *line) cutIfCongested(now mono.Time) (backlog float64, cut bool) {
	run, standing := l.queued.standing(&l.jitter)
	if standing <= l.tolerated() || !run.seenBy(l.witnesses) {
		return 0, false
	}
	// The first samples of a run are from before the queue was full, and the others count bytes that it dropped.
	rate, floor := max(l.queued.rate(1), run.rate(2)*l.delivered()), leastQueued/standing.Seconds()
	first, last, again := l.queued[0], run[len(run)-1], l.clearAt < l.cutAt
	if l.knee == 0 && rate <= floor || !again && rate*daring < l.proven && last.Sent.Sub(first.Sent) < lasting {
		return 0, false
	}
	least, slack := l.queued.least(), l.cutFor/8+l.jitter.mean()
	unmoved := again && least > l.cutFor-2*slack && run.least() < l.cutFor+slack
	l.cutFor, l.cutAt, l.changedAt, l.held, l.queued, l.proofs = run.least(), now, now, false, l.queued[:0], proofs{}
	// A delay that a pause has not changed, and that drops nothing, is a longer route or somebody else's queue.
	if unmoved && l.delivered() > usable*usable {
		l.foreign, l.estimate = l.foreign+least, l.uncut
		return 0, false
	}
	if l.cutBy = last.Sent; !again {
		l.uncut = l.estimate
	}
	// The deeper the cut, the less sure it is, and the sooner it is undone.
	if again {
		floor = max(floor, l.limit*l.delivered()/daring) // so soon after the pause, the run has little to go by
	}
	rate = min(l.limit, max(rate, floor))
	knee := rate
	if !again && rate > l.proven*(1-2*kneeStep) {
		knee = max(rate, l.proven) // the run confirms what was proved, and is the rougher measure
	}
	l.step = firstStep * min(l.limit/rate*l.limit/rate, batch)
	l.estimate = estimate{limit: usable * rate, proven: knee, knee: knee}
	backlog = rate*(last.Queue-now.Sub(last.Sent)).Seconds() + float64(l.bytes-last.after)
	return min(max(backlog, 0), daring*rate*last.Queue.Seconds()), true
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

// jitter measures how much delays differ from one sample to the next. A queue delays all packets alike, and
// jitter does not. The node's own bursts make them differ too, but only on the way out.
type jitter struct {
	// out and in are the mean changes on the way out and on the echoes' way back.
	out, in time.Duration
	last    time.Duration
	count   int
}

func (j *jitter) add(s link.Sample) {
	change := (s.Queue - j.last).Abs()
	j.last, j.count = s.Queue, min(j.count+1, mostSamples)
	j.smooth(&j.out, change)
	j.smooth(&j.in, s.Jitter)
}

func (j *jitter) smooth(mean *time.Duration, change time.Duration) {
	if j.count > batch {
		change = min(change, 4**mean+uplinkTarget) // one slow or paused neighbour is not jitter
	}
	*mean += (change - *mean) / time.Duration(j.count)
}

// mean returns the jitter on the way out.
func (j *jitter) mean() time.Duration { return j.given(j.out) }

// given returns the jitter, for such a mean change on the way out. Jitter is much the same both ways, and a
// queue that comes and goes is not. So it takes the greater change, as far as the other way bears that out.
func (j *jitter) given(out time.Duration) time.Duration {
	return min(max(out, j.in), 2*min(out, j.in)+link.Tick)
}

// error returns by how much a sample may understate its wait, since a link's least delay is only the least seen.
func (j *jitter) error() time.Duration { return j.mean() + 4*link.Tick }
