package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/session"
)

// slowKeepers answer no call. They have their callers wait in line until busyUntil.
type slowKeepers struct {
	Sessions
	busyUntil mono.Time
}

func (slowKeepers) Call(mono.Time, *session.Call)                 {}
func (slowKeepers) Failing(session.Server) bool                   { return false }
func (k slowKeepers) Queued(now mono.Time, _ session.Server) bool { return now < k.busyUntil }

func TestANewcomerWaitsWhileItsKeepersAreBusyOrItIsLateItself(t *testing.T) {
	for _, c := range []struct {
		busy, late, waits time.Duration
		sending           bool
	}{
		{waits: 10 * time.Second},
		{busy: 25 * time.Second, waits: 34 * time.Second},
		{late: 25 * time.Second, waits: 34 * time.Second},
		{busy: time.Hour, waits: time.Minute},
		{busy: time.Hour, sending: true, waits: 10 * time.Second},
	} {
		var now mono.Time
		e := NewJoinProbe(now, Config{Sessions: slowKeepers{busyUntil: now.Add(c.busy)}}, make([]fleet.Keeper, fleet.Seats))
		for ; e.Waits(now, c.sending); now = now.Add(time.Second) {
			if now.Sub(0) < c.late {
				e.Excuse(now)
			}
		}
		if now.Sub(0) != c.waits {
			t.Errorf("%+v: it has waited for %v", c, now.Sub(0))
		}
	}
}
