package pace

import (
	"time"

	"kestrel.example/skein/internal/proto/mono"
)

// design chooses among the controllers that are being compared.
type design int

const (
	// byDeliveryRate cuts to what the line has carried.
	byDeliveryRate design = iota
	// byStandingQueue is Copa's rule: move towards the rate that keeps leastBurst bytes in the queue, ever faster.
	byStandingQueue
	// byGradient is TIMELY's rule: slow down in proportion to how fast the queue grows.
	byGradient
)

var chosen = byDeliveryRate

// rival is the state of the two controllers that go by delay alone.
type rival struct {
	round     samples
	lastQueue time.Duration
	lastAt    mono.Time
	// streak counts the rounds that have moved the same way: up if it is positive.
	streak int
}

// steer moves the limit once in a round trip.
func (l *line) steer(now mono.Time, s sample) {
	r := &l.rival
	if s.Sent <= l.changedAt {
		return
	}
	if r.round.add(s); len(r.round) < witnesses {
		return
	}
	least := r.round.least()
	queue := max(0, least-luck(l.jitter.mean(), len(r.round)))
	if least > l.tolerated() && (queue <= l.tolerated() || !r.round.seenBy(l.witnesses)) && len(r.round) < 2*batch {
		return
	}
	sending := min(l.limit, daring*r.round.rate(2))
	gradient := float64(queue-r.lastQueue) / float64(s.Sent.Sub(r.lastAt))
	down := 0.0
	switch {
	case !r.round.seenBy(l.witnesses):
	case chosen == byStandingQueue && queue > 0 && sending*queue.Seconds() > leastBurst:
		r.streak = min(r.streak, 0) - 1
		down = r.velocity()
	case chosen == byGradient && queue > 4*l.target:
		down, r.streak = min(0.5, 0.8*(1-float64(4*l.target)/float64(queue))+0.05), 0
	case chosen == byGradient && queue > l.tolerated() && gradient > 0:
		down, r.streak = min(0.5, 0.8*gradient+0.05), 0
	}
	if down > 0 {
		l.limit = max(surely/2, sending*(1-down))
		l.knee, l.proven = l.limit, min(l.proven, l.limit)
	} else if l.held {
		r.streak = max(r.streak, 0) + 1
		l.limit = max(l.limit, min(l.limit*(1+r.velocity()), daring*max(l.proven, sending)))
	}
	if l.knee == 0 {
		l.limit = max(l.limit, daring*l.proven)
	}
	r.round, r.lastQueue, r.lastAt, l.changedAt, l.held = r.round[:0], queue, s.Sent, now, false
}

// velocity returns the part by which the limit moves. It doubles from the third round in one direction.
func (r *rival) velocity() float64 {
	if r.streak > 0 {
		return min(0.15, 0.02*float64(int(1)<<min(max(r.streak-2, 0), 4)))
	}
	return min(0.5, 0.1*float64(int(1)<<min(max(r.streak-2, -r.streak-2, 0), 4)))
}
