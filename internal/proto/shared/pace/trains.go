package pace

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// trains measures an uplink that has not carried much yet. A train is a burst of padding with stamps behind it,
// which the uplink's controller judges like any others. Each is as long as the last has proved safe, so a phone
// needs two or three, and a server five.
type trains struct {
	// queue is the channel whose links are used, and wanted the rate that it asked about.
	queue  *Queue
	wanted float64
	due    mono.Time
	// before is what had been proved before the last train, or -1 if none is out. Tries counts the rounds of a
	// series that have had no result.
	before float64
	tries  int
	// sentAt is when the last train was sent, and proofs how many samples had come by then.
	sentAt mono.Time
	proofs int
	// The next series begins no sooner than restUntil, and the rest after it lasts gap.
	restUntil mono.Time
	gap       time.Duration
	// turn is where in the links the next train begins.
	turn int
}

// probe starts a series of trains, unless the rate is proved or has been asked about before.
func (s *Scheduler) probe(now mono.Time, q *Queue, rate float64) {
	t := &s.trains
	if t.queue == nil || t.queue.closed || len(q.wire.Peers()) > len(t.queue.wire.Peers()) {
		t.queue = q
	}
	if rate > t.wanted && t.due == mono.Never && s.uplink.proven < rate {
		t.due = max(t.restUntil, now.Add(quantum))
	}
	t.wanted = max(t.wanted, rate)
}

// retrainLater plans another series if the uplink seems to carry less than a phone may send. It may have changed,
// or the queue that showed its limit may have been a passing one.
func (s *Scheduler) retrainLater(now mono.Time) {
	if t := &s.trains; t.queue != nil && t.due == mono.Never && s.uplink.proven < Allowance {
		t.due = max(t.restUntil, now.Add(settling))
	}
}

// postpone puts off a series that has not begun, since a cut has just shown the limit.
func (t *trains) postpone(now mono.Time) {
	if t.due != mono.Never && t.tries == 0 {
		t.due = max(t.due, now.Add(t.gap))
	}
}

// runTrains judges the last train, and sends the next if that proved much more than the one before.
func (s *Scheduler) runTrains(now mono.Time) {
	t, l := &s.trains, &s.uplink
	answered := t.before >= 0 && (l.proofs.count >= t.proofs+2 || l.cut.at > t.sentAt)
	t.due = mono.Never
	if t.queue.closed || s.metered || l.proven >= t.wanted {
		t.before, t.tries = -1, 0
		return
	}
	if s.Lag() > 0 { // a train would measure the processor
		t.before, t.tries, t.due = -1, 0, now.Add(lagMemory)
		return
	}
	if answered && (l.proven < daring*t.before || l.cut.at > t.sentAt) || t.tries > witnesses {
		if answered { // the line carries about what is proved, even if the train was too short to cause a cut
			l.limit = min(l.limit, l.proven*(1+float64(3*l.jitter.error())/float64(trainTime)))
		}
		t.before, t.tries, t.restUntil, t.gap = -1, 0, now.Add(t.gap), backoff.Next(t.gap, rarestRetrain)
		t.turn += batch
		if s.usage.live.rate(s.usage.epoch) >= trifle || l.proven == 0 {
			s.retrainLater(now)
		}
		return
	}
	if s.Full() && t.wanted < roomy { // the frames that wait measure the uplink as well, and padding would delay them
		t.before, t.due = -1, now.Add(settling)
		return
	}
	peers := slices.DeleteFunc(slices.Clone(t.queue.wire.Peers()), func(p *mesh.Peer) bool { return p.Relayed })
	t.tries++
	if answered {
		t.tries = 1
	}
	if len(peers) == 0 {
		t.due = now.Add(settling)
		return
	}
	turn := t.turn % len(peers)
	bytes, before := s.trainBytes(), l.proven
	// The line may have slowed since the last series. A long train would then overflow its queue, and lose the stamps
	// behind it. So a short one goes first, which need not prove more for the series to go on.
	if !answered && bytes > trainPerLink {
		bytes, before = trainPerLink, 0
	}
	t.before, t.proofs, t.sentAt = -1, l.proofs.count, now
	if t.send(now, slices.Concat(peers[turn:], peers[:turn]), bytes) {
		t.before, l.trainAt = before, now
	}
}

// trainBytes returns the length of the next train. It stays within the allowance, unless it looks for a roomy uplink.
func (s *Scheduler) trainBytes() int {
	bytes := min(s.uplink.proven, s.trains.wanted) * trainTime.Seconds()
	if s.trains.wanted < roomy {
		bytes = min(bytes, s.pace().Burst)
	}
	return max(firstTrain, int(bytes))
}

// send sends one train, or only its stamps while their links have too few samples to compare with.
func (t *trains) send(now mono.Time, peers []*mesh.Peer, bytes int) (padded bool) {
	// Padding would delay a stamp on its neighbour's downlink too, so the two go to different ones where they can.
	stamped, others := peers[:min(batch, max(len(peers)*2/3, min(len(peers), witnesses)))], peers
	if len(peers) >= len(stamped)+witnesses {
		others = peers[len(stamped):]
	}
	wire, calibrated, timeout := t.queue.wire, 0, time.Duration(0)
	for _, p := range stamped {
		timeout += p.Timeout() / time.Duration(len(stamped))
		if p.Calibrated() {
			calibrated++
		}
	}
	padded = 4*calibrated >= 3*len(stamped) || t.tries >= witnesses
	if padded {
		for i := range min(bytes, trainPerLink*len(others)) / mesh.MaxPayload {
			wire.Pad(now, others[i%len(others)], mesh.MaxPayload)
		}
	}
	for i := range max(len(stamped), witnesses) {
		wire.Pad(now, stamped[i%len(stamped)], 0)
	}
	t.due = now.Add(timeout + 3*trainTime)
	return padded
}
