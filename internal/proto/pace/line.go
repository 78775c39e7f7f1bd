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
	proofs  proofs
	jitter  jitter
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
	return line{estimate: estimate{limit: limit}, jitter: jitter{mean: uplinkTarget / 4, count: 2}, target: target, witnesses: witnesses, step: firstStep, arrived: 1, lately: 1, askedAt: mono.LongAgo}
}

// pace returns the limit as a token bucket's.
func (l *line) pace() flow.Limit {
	return flow.Limit{Rate: l.limit, Burst: max(leastQueued, l.limit*lineTime.Seconds())}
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
	return bytes >= leastQueued && (now.Sub(l.askedAt) >= uplinkTarget || bytes >= l.proven*uplinkTarget.Seconds()/2) ||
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
	rate, expected := before.explain(l.cutAt, s.Queue+l.jitter.error(), max(l.proven, surely))
	l.jitter.add(s.Queue, expected)
	if l.lately += (s.Arrived - l.lately) / batch; s.Queue <= l.target {
		l.arrived += (s.Arrived - l.arrived) / (4 * batch)
	}
	if s.Sent <= l.cutAt {
		return 0, false
	}
	if s.Queue <= l.target {
		l.clear(now, s.Sent)
	} else if s.Sent > l.clearAt {
		l.queued.add(sample{s, p.Addr, rate, before.sent()})
		if backlog, cut = l.cutIfCongested(now); cut {
			return backlog, true
		}
	}
	l.prove(l.proofs.add(rate * l.delivered(s.Queue)))
	return 0, false
}

// delivered returns the share of what was sent that the line took. Only a queue that is full drops any.
func (l *line) delivered(queue time.Duration) float64 {
	if queue <= 2*l.target {
		return 1
	}
	return min(1, l.lately/l.arrived)
}

// clear notes that a stamp met no queue. If frames are waiting, the limit rises once in a round trip.
func (l *line) clear(now, sent mono.Time) {
	l.clearAt = max(l.clearAt, sent)
	l.queued = slices.DeleteFunc(l.queued, func(s sample) bool { return s.Sent <= sent })
	if l.held && sent > l.changedAt && len(l.queued) == 0 {
		l.limit = max(l.limit, min(l.limit+max(l.limit*l.step, leastStep), daring*l.proven))
		l.step, l.held, l.changedAt = min(l.step*daring, daring-1), false, now
	}
}

// prove notes that the line has carried a rate.
func (l *line) prove(rate float64) {
	if l.proven = max(l.proven, rate); l.proven > l.knee*daring {
		l.knee, rate = 0, daring*rate
	}
	l.limit = max(l.limit, rate*usable)
}

// stands reports whether a queue on this line may explain the wait of a stamp that was sent at that time.
func (l *line) stands(sent mono.Time) bool {
	return sent <= l.cutAt || l.queued.seenBy(l.witnesses)
}

func (l *line) cutIfCongested(now mono.Time) (backlog float64, cut bool) {
	run, standing := l.queued.standing(&l.jitter)
	if standing <= l.target || !run.seenBy(l.witnesses) {
		return 0, false
	}
	rate, floor, last := run.rate(), leastQueued/standing.Seconds(), run[len(run)-1]
	if l.limit <= floor || l.knee == 0 && rate <= floor || rate*daring < l.proven && l.clearAt >= l.cutAt && last.Sent.Sub(l.queued[0].Sent) < lasting {
		return 0, false
	}
	least, delivered, again := run.least(), l.delivered(standing), l.clearAt < l.cutAt
	l.cutAt, l.changedAt, l.held, l.queued, l.proofs, l.step = now, now, false, l.queued[:0], proofs{}, firstStep
	// A delay that a cut has not changed, and that drops nothing, is a longer route or somebody else's queue.
	if again && (least-l.cutFor).Abs() < l.cutFor/8+l.jitter.mean && delivered > usable*usable {
		l.foreign, l.estimate = l.foreign+least, l.uncut
		return 0, false
	}
	if l.cutFor = least; !again {
		l.uncut = l.estimate
	}
	rate = min(l.limit, max(rate*delivered, floor))
	l.estimate = estimate{limit: usable * rate, proven: rate, knee: rate}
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

// jitter measures how much delays differ from one sample to the next, apart from the node's own bursts.
// A queue delays all packets alike, and jitter does not.
type jitter struct {
	mean           time.Duration
	last, expected time.Duration
	count          int
}

func (j *jitter) add(queue, expected time.Duration) {
	change := min((queue - j.last).Abs(), (queue - expected - j.last + j.expected).Abs())
	if j.count >= batch {
		change = min(change, 4*j.mean+uplinkTarget) // one slow neighbour is not jitter
	}
	j.mean += (change - j.mean) / time.Duration(j.count)
	j.last, j.expected, j.count = queue, expected, min(j.count+1, 4*batch)
}

// error returns by how much a sample may understate its wait, since a link's least delay is only the least seen.
func (j *jitter) error() time.Duration { return j.mean + 4*link.Tick }
