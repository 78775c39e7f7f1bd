package pace

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestAPauseIsNoLag(t *testing.T) {
	s, now := New(false), mono.Time(time.Minute)
	for i := range 200 {
		s.Waited(now.Add(time.Duration(i)*100*time.Microsecond), 5*time.Second)
	}
	if s.Waited(now.Add(lagGap), 0); s.Lag() != 0 {
		t.Errorf("the packets of one pause make a lag of %v", s.Lag())
	}
}

func TestALagOutlastsALullButNotASilence(t *testing.T) {
	s, now := New(false), mono.Time(time.Minute)
	for _, waited := range []time.Duration{400, 300, 0, 0} {
		now = now.Add(100 * time.Millisecond)
		s.Waited(now, waited*time.Millisecond)
		s.Flush(now)
	}
	if s.Lag() != 300*time.Millisecond {
		t.Errorf("the lag is %v, want the lesser of two samples in a row", s.Lag())
	}
	if s.Flush(now.Add(2 * lagMemory)); s.Lag() != 0 {
		t.Errorf("a node that gets no packets still lags by %v", s.Lag())
	}
}

func TestLateTimersShowALagOnlyIfTheyComeInARow(t *testing.T) {
	s, now := New(false), mono.Time(time.Minute)
	s.TimerWaited(now, time.Second)
	if s.TimerWaited(now.Add(time.Minute), time.Second); s.Lag() != 0 {
		t.Errorf("two pauses that are a minute apart make a lag of %v", s.Lag())
	}
	s.Waited(now.Add(time.Minute+lagGap), 0)
	if s.TimerWaited(now.Add(time.Minute+time.Second), time.Second); s.Lag() != time.Second {
		t.Errorf("two late timers in a row make a lag of %v", s.Lag())
	}
}
