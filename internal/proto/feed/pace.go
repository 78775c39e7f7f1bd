package feed

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A slow holder and a thin line look alike from one read. So a phone whose reads are far slower than it expects tries another
// holder. If that is no quicker, the line is the cause, and the phone expects no more of any holder. So a thin line costs one change
// of holder for each backlog, and beside one slow keeper the phone ends at a quick one.

const (
	// A read's rate is taken over its last paceSpan or two. A holder is left once it has been slow for leastStay.
	paceSpan, leastStay = 2 * time.Second, 4 * time.Second
	// A read crawls if the node gets under a crawlFactor-th of what it expects, which at first is hopedRate bytes a second.
	crawlFactor, hopedRate = 8, 4 << 20
	// Two rates are alike if they differ by under alikeFactor.
	alikeFactor = 4
)

// Pace is what a node has learnt of its holders' speed during the present backlog. A wake may end before a read is found to crawl
// or to be overdue, so a node stores this for the next. The zero value knows nothing.
type Pace struct {
	// Slow, unless zero, is the holder that has been slow, For so long.
	Slow wire.Key      `json:"slow,omitzero"`
	For  time.Duration `json:"for,omitzero"`
	// Rate is that holder's in bytes a second. Other is the most that any other has brought, or 0 if none has been read.
	Rate  int `json:"rate,omitzero"`
	Other int `json:"other,omitzero"`
}

// Avoids reports whether a wake should prefer any other holder, since this one has long been slow, or has sent only a trickle.
func (p Pace) Avoids(holder wire.Key) bool {
	return holder == p.Slow && (p.For >= leastStay || p.Rate < leastRate/2)
}

// after returns what is known once a holder has shown a rate for some more time.
func (p Pace) after(holder wire.Key, rate int, more time.Duration) Pace {
	rate = max(rate, 1)
	if p.Slow == holder || p.Slow == (wire.Key{}) {
		switch {
		case rate < cmp.Or(p.Other, hopedRate)/crawlFactor:
			return Pace{holder, p.For + more, rate, p.Other}
		case p.Other == 0:
			return Pace{}
		}
		return Pace{Other: max(rate, p.Other)}
	}
	if rate >= p.Rate*alikeFactor {
		p.Other = max(rate, p.Other)
		return p
	}
	return Pace{Other: max(rate, p.Rate)}
}

// tally is the intake's total at some time.
type tally struct {
	at    mono.Time
	total int
}

func (r *Reader) tallyNow(now mono.Time) tally { return tally{now, r.config.Intake.total} }

// rate returns the bytes a second that the node's reads have lately brought during one of them, and over how long. The channels
// take turns on the line, so one read's own rate would say little.
func (r *Reader) rate(now mono.Time, d *read) (rate float64, over time.Duration) {
	over = now.Sub(max(d.earlier.at, d.openedAt.Add(2*r.config.Sessions.Trip())))
	return float64(r.config.Intake.total-d.earlier.total) / max(over, time.Millisecond).Seconds(), over
}

// judgePace reports whether the read crawls.
func (r *Reader) judgePace(now mono.Time, d *read) bool {
	if now.Sub(d.later.at) >= paceSpan {
		d.earlier, d.later = d.later, r.tallyNow(now)
	}
	rate, over := r.rate(now, d)
	if over < stall || r.Lag(now) < over || d.atEnd || !r.choosesBySpeed(now, d) {
		return false
	}
	intake := r.config.Intake
	intake.Pace, intake.judgedAt = intake.Pace.after(d.holder.Key, int(rate), min(now.Sub(intake.judgedAt), checkEvery)), now
	return over >= paceSpan && intake.Pace.Slow == d.holder.Key && intake.Pace.For >= leastStay
}

// choosesBySpeed reports whether the reader is a phone's, and neither its own CPU, its node's other channels nor the load on the fleet explains a slow read.
// A phone that has helpers reads slices instead.
func (r *Reader) choosesBySpeed(now mono.Time, d *read) bool {
	saidBusy := func(h *holder) bool { return h.busy || h.turnedAway > 0 }
	overworked := r.Late || r.Contended || r.Interval > 0 || r.config.Intake.queued > batchBytes
	loaded := d.late || r.queued(now, d.holder) || slices.ContainsFunc(r.keepers, saidBusy) || slices.ContainsFunc(r.mirrors, saidBusy)
	return r.config.Positions != nil && !d.holder.helper && len(r.helpers) == 0 && !overworked && !loaded
}
