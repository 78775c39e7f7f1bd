package pace

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

// trains measures an uplink that has not carried much yet. A train is a burst of padding with stamps behind it,
// which the uplink's controller judges like any others. Each is as long as the last has proved safe, so a phone
// needs two or three, and a server five.
type trains struct {
	// queue is the channel whose links are used, and wanted the rate that it asked about.
	queue  *Queue
	wanted float64
	due    mono.Time
	// before is what had been proved before the last train, and fruitless how many rounds in a row have added little.
	before    float64
	fruitless int
	// gap is the time to the next try, on an uplink that has met a limit.
	gap time.Duration
	// turn is where in the links the next train begins.
	turn int
}

func (t *trains) request(now mono.Time, q *Queue, rate float64) {
	if t.queue == nil || t.queue.closed || len(q.wire.Peers()) > len(t.queue.wire.Peers()) {
		t.queue = q
	}
	if rate > t.wanted {
		t.wanted = rate
		if q.scheduler.uplink.knee == 0 {
			t.fruitless, t.due = 0, min(t.due, now.Add(quantum))
		}
	}
}

func (t *trains) restart(now mono.Time) {
	if t.before, t.fruitless, t.gap = 0, 0, firstRetrain; t.queue != nil {
		t.due = now.Add(firstRetrain)
	}
}

// retry plans another try after a cut, in case the queue was a passing one.
func (t *trains) retry(now mono.Time) {
	if t.queue != nil {
		t.due = min(t.due, now.Add(t.gap))
	}
}

// runTrains judges the last train, and sends the next if one is needed.
func (s *Scheduler) runTrains(now mono.Time) {
	t, l := &s.trains, &s.uplink
	l.prove()
	gained := l.proven > daring*t.before
	if t.before, t.due = l.proven, mono.Never; gained {
		t.fruitless = 0
	}
	if t.queue.closed || s.metered || l.proven >= t.wanted {
		return
	}
	if l.knee > 0 && now.Sub(l.cutAt) < t.gap || t.fruitless >= witnesses {
		t.rest(now, s.usage.live.rate(s.usage.epoch) >= trifle || l.proven == 0)
		return
	}
	peers := slices.DeleteFunc(slices.Clone(t.queue.wire.Peers()), func(p *mesh.Peer) bool { return p.Relayed })
	if len(peers) == 0 {
		t.due = now.Add(firstRetrain)
		return
	}
	turn := t.turn % len(peers)
	t.send(now, slices.Concat(peers[turn:], peers[:turn]), max(firstTrain, int(min(l.proven, t.wanted)*trainTime.Seconds())))
}

// rest ends a series of trains. A busy node tries another later, and a quiet one after its next cut.
func (t *trains) rest(now mono.Time, busy bool) {
	if t.turn += batch; busy {
		t.due, t.gap, t.fruitless = now.Add(t.gap), min(2*t.gap, rarestRetrain), witnesses-1
	}
}

// send sends one train, or only its stamps while their links have too few samples to compare with.
func (t *trains) send(now mono.Time, peers []*mesh.Peer, bytes int) {
	// Padding would delay a stamp on its neighbour's downlink too, so the two go to different ones where they can.
	stamped, padded := peers[:min(batch, max(len(peers)*2/3, min(len(peers), witnesses)))], peers
	if len(peers) >= len(stamped)+witnesses {
		padded = peers[len(stamped):]
	}
	wire, calibrated, timeout := t.queue.wire, 0, time.Duration(0)
	for _, p := range stamped {
		if timeout += p.Timeout() / time.Duration(len(stamped)); p.Calibrated() {
			calibrated++
		}
	}
	if t.fruitless++; 4*calibrated >= 3*len(stamped) || t.fruitless == witnesses {
		for i := range min(bytes, trainPerLink*len(padded)) / mesh.MaxPayload {
			wire.Pad(now, padded[i%len(padded)], mesh.MaxPayload)
		}
	}
	for i := range max(len(stamped), witnesses) {
		wire.Pad(now, stamped[i%len(stamped)], 0)
	}
	t.due = now.Add(timeout + 3*trainTime)
}
