package skein

import (
	"time"

	"kestrel.example/skein/internal/net/timer"
	"kestrel.example/skein/internal/proto/mono"
)

// alarmSlack is how far a deadline may be put back with the alarm left as it is. Most packets postpone one
// a little, and setting the timer is a system call. Ringing for nothing costs as much as ten of those.
const alarmSlack = 20 * time.Millisecond

// leastSleep is shorter than any sleep after which neighbours have dropped a link.
const leastSleep = 2 * time.Second

// alarm is a protocol's clock and its one timer. Its owner's mutex guards ringBy and rang.
type alarm struct {
	timer  *timer.Timer
	due    mono.Time
	uptime func() time.Duration
	// wall is the wall clock, and started what it says that the time was at uptime zero.
	wall    func() time.Time
	started time.Time
}

func newAlarm() (alarm, error) {
	t, err := timer.New()
	epoch := time.Now()
	return alarm{timer: t, due: mono.Never, uptime: func() time.Duration { return time.Since(epoch) }}, err
}

func (a *alarm) now() mono.Time { return mono.Time(a.uptime()) }

// slept reports whether the machine has slept since the last call, which stops the uptime but not the wall clock.
// Setting the clock forward looks the same, and costs one test of the links.
func (a *alarm) slept(now mono.Time) bool {
	before := a.started
	a.started = a.wall().Round(0).Add(-time.Duration(now))
	return !before.IsZero() && a.started.Sub(before) > leastSleep
}

// ringBy makes the alarm ring no later than deadline.
func (a *alarm) ringBy(now, deadline mono.Time) {
	if deadline < a.due || deadline.Sub(a.due) > alarmSlack {
		a.due = deadline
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
