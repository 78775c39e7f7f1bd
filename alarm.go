package skein

import (
	"time"

	"kestrel.example/skein/internal/net/timer"
	"kestrel.example/skein/internal/proto/mono"
)

// alarmSlack is how late the alarm may ring. A wake-up costs as much as several packets, and in a busy channel a
// packet usually comes within this time and does the work that is due.
const alarmSlack = 4 * time.Millisecond

// alarm is a protocol's clock and its one timer. Its owner's mutex guards ringAfter and rang.
type alarm struct {
	timer  *timer.Timer
	due    mono.Time
	uptime func() time.Duration
}

func newAlarm() (alarm, error) {
	t, err := timer.New()
	epoch := time.Now()
	return alarm{timer: t, due: mono.Never, uptime: func() time.Duration { return time.Since(epoch) }}, err
}

func (a *alarm) now() mono.Time { return mono.Time(a.uptime()) }

// ringAfter makes the alarm ring at deadline, or up to alarmSlack later. A near deadline gets less slack, so that
// paced packets keep their spacing. The timer stays as it is if it fits, since setting it is a system call.
func (a *alarm) ringAfter(now, deadline mono.Time) {
	if deadline <= a.due && a.due.Sub(max(deadline, now)) <= alarmSlack {
		return
	}
	a.due = max(deadline, now)
	if deadline != mono.Never {
		a.due = a.due.Add(min(alarmSlack, a.due.Sub(now)/2))
	}
	a.timer.Set(a.due.Sub(now))
}

func (a *alarm) rang() { a.due = mono.Never }

// run calls ring each time that the alarm rings, until its timer is closed.
func (a *alarm) run(ring func()) {
	for a.timer.Wait() {
		ring()
	}
}
