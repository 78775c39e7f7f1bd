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

func TestALagLastsOnlyAfterASpellOrARelapse(t *testing.T) {
	s, now := New(false), mono.Time(time.Minute)
	spell := func(after, length time.Duration) time.Duration {
		now = now.Add(after)
		for end := now.Add(length); now < end; now = now.Add(lagGap) {
			s.Flush(now)
			s.Waited(now, 200*time.Millisecond)
		}
		return s.LastingLag()
	}
	if first, second := spell(0, lastingAfter/2), spell(time.Second, lastingAfter/2); first+second != 0 || s.Lag() == 0 {
		t.Errorf("two short spells make lasting lags of %v and %v, and a lag of %v", first, second, s.Lag())
	}
	if long, relapse := spell(time.Minute, 2*lastingAfter), spell(2*lagMemory, 2*lagGap); long == 0 || relapse == 0 {
		t.Errorf("a long spell makes a lasting lag of %v, and a relapse one of %v", long, relapse)
	}
	if later := spell(time.Minute, lastingAfter/2); later != 0 {
		t.Errorf("a short spell long after those makes a lasting lag of %v", later)
	}
}
