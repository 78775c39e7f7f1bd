package pace

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A node that is short of CPU reads its packets late. To its timers that looks like loss, and what they send to cure it
// takes more CPU at both ends. So the driver says how late packets are, and a node that lags leaves out what can wait.
// journal/short-of-cpu.md has what each such rule gains.

const (
	// A node lags for lagMemory after two samples in a row were over leastLag.
	leastLag, lagMemory = 150 * time.Millisecond, 3 * time.Second
	// Samples are at least lagGap apart, so the packets that queued up in one pause count once.
	lagGap = 50 * time.Millisecond
	// A lag is lasting once late samples have come for lastingAfter, with no break of spellBreak. One that returns within
	// relapseWithin of a lasting one is lasting at once.
	lastingAfter, spellBreak, relapseWithin = time.Second, 500 * time.Millisecond, 10 * time.Second
)

type lag struct {
	current time.Duration
	until   mono.Time
	// The present spell of late samples began at spellAt, and its last came at lateAt.
	spellAt, lateAt mono.Time
	// Any lag before lastingUntil is lasting.
	lastingUntil mono.Time
	// Packets and timers are sampled apart, since a runtime may favour one of the two.
	packets, timers wait
}

type wait struct {
	waited time.Duration
	at     mono.Time
}

// Waited says how long a packet has waited for the node.
func (s *Scheduler) Waited(now mono.Time, waited time.Duration) {
	s.lag.note(now, &s.lag.packets, waited)
}

// TimerWaited says how late the node's timer has rung. A node whose peers are too late to answer has no packets to go by.
func (s *Scheduler) TimerWaited(now mono.Time, waited time.Duration) {
	if t := &s.lag.timers; now.Sub(t.at) > lagMemory+waited { // the two pauses were apart
		t.waited = 0
	}
	s.lag.note(now, &s.lag.timers, waited)
}

func (l *lag) note(now mono.Time, last *wait, waited time.Duration) {
	if now.Sub(last.at) < lagGap {
		return
	}
	if both := min(waited, last.waited); both > leastLag {
		l.current, l.until = min(both, lagMemory), now.Add(lagMemory+min(both, lagMemory))
		l.extendSpell(now, both)
	}
	*last = wait{waited, now}
}

func (l *lag) extendSpell(now mono.Time, waited time.Duration) {
	if l.lateAt == 0 || now.Sub(l.lateAt) > spellBreak+waited {
		l.spellAt = now
	}
	if l.lateAt = now; now.Sub(l.spellAt) >= lastingAfter {
		l.lastingUntil = l.until.Add(relapseWithin)
	}
}

// LastingLag is Lag, but 0 for a short spell. It is for remedies that delay messages by more than such a spell does.
func (s *Scheduler) LastingLag() time.Duration {
	if s.lag.lateAt >= s.lag.lastingUntil {
		return 0
	}
	return s.lag.current
}

// Lag implements mesh.Gauge.
func (s *Scheduler) Lag() time.Duration { return s.lag.current }

func (l *lag) expire(now mono.Time) {
	if now >= l.until {
		l.current = 0
	}
}
