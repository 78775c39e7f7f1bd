package push

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// stale is the age from which a message is not pushed, as after all three keepers have been down.
const stale = time.Hour

// dating corrects the arrivals in the log. A message that was copied is older than that, and the clock may have been set since.
type dating struct {
	// The log up to oldEnd had all reached some keeper by oldAt.
	oldEnd uint64
	oldAt  mono.Time
	// expired is the end up to which only this keeper's clock has said that the log is too old to push.
	expired uint64
	// startEnd is where the log ended at its start.
	startEnd uint64
	// The log after newAfter has come since newAt. Seen is its end at the last tick.
	newAfter, seen uint64
	newAt          mono.Time
}

func (p *Pusher) noteGrowth(now mono.Time) {
	end := p.channel.End()
	if end > p.seen && p.seen <= p.covered {
		p.newAfter, p.newAt = p.seen, now
	}
	p.seen = end
}

// learnAge takes a sibling's word on the log up to an end.
func (d *dating) learnAge(end uint64, at mono.Time) {
	if end > d.oldEnd || end == d.oldEnd && at < d.oldAt {
		d.oldEnd, d.oldAt = end, at
	}
}

func (p *Pusher) ageOf(now mono.Time, e Entry) time.Duration {
	age := max(0, p.channel.Wall().Sub(e.Arrived))
	if e.Index > p.newAfter {
		age = min(age, now.Sub(p.newAt))
	}
	if e.Index <= p.oldEnd {
		age = max(age, now.Sub(p.oldAt))
	}
	return min(age, stale)
}

// age returns that of the entry at an end of the log, or less.
func (p *Pusher) age(now mono.Time, end uint64) time.Duration {
	last := append(p.channel.Newest(max(end, 1)-1, end), Entry{Index: end, Arrived: p.channel.Wall()})
	return p.ageOf(now, last[0])
}
