package timer_test

import (
	"math"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/timer"
)

func open(t *testing.T) *timer.Timer {
	t.Helper()
	made, err := timer.New()
	if err != nil {
		t.Fatal(err)
	}
	return made
}

func TestRingsNoSoonerThanLastSet(t *testing.T) {
	alarm := open(t)
	defer alarm.Close()
	for _, before := range []time.Duration{0, time.Hour, math.MaxInt64} {
		for _, d := range []time.Duration{-time.Second, 0, 20 * time.Millisecond} {
			alarm.Set(before)
			start := time.Now()
			if alarm.Set(d); !alarm.Wait() || time.Since(start) < d {
				t.Errorf("set to %v and then %v, it rang after %v", before, d, time.Since(start))
			}
		}
	}
}

func TestCloseEndsAWait(t *testing.T) {
	alarm := open(t)
	alarm.Set(math.MaxInt64)
	time.AfterFunc(10*time.Millisecond, alarm.Close)
	if alarm.Wait() {
		t.Error("it rang")
	}
	alarm.Set(time.Hour) // a packet may still be on its way through the node
}
