package node

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/timer"
)

// alarmSlack is how far a deadline may be put back with the alarm left as it is. Most packets postpone one
// a little, and setting the timer is a system call. Ringing for nothing costs as much as ten of those.
const alarmSlack = 20 * time.Millisecond

// alarm is a protocol's clock and its one timer. Its owner's mutex guards ringBy and rang.
type alarm struct {
	timer *timer.Timer
	// It was last set at setAt, to ring at due.
	setAt, due mono.Time
	uptime     func() time.Duration
}

func newAlarm() (alarm, error) {
	t, err := timer.New()
	epoch := time.Now()
	return alarm{timer: t, due: mono.Never, uptime: func() time.Duration { return time.Since(epoch) }}, err
}

func (a *alarm) now() mono.Time { return mono.Time(a.uptime()) }

// ringBy makes the alarm ring no later than deadline.
func (a *alarm) ringBy(now, deadline mono.Time) {
	if deadline < a.due || deadline.Sub(a.due) > alarmSlack {
		a.setAt, a.due = now, deadline
		a.timer.Set(deadline.Sub(now))
	}
}

func (a *alarm) rang() { a.due = mono.Never }

// run calls ring each time that the alarm rings, until its timer is closed.
func (a *alarm) run(ring func()) {
	for a.timer.Wait() {
		ring()
	}
}
