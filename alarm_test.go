package skein

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/proto/mono"
)

func TestTheAlarmIsNeverEarlyAndAtMostItsSlackLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, err := newAlarm()
		if err != nil {
			t.Fatal(err)
		}
		defer a.timer.Close()
		now := mono.Time(0)
		for range 50 {
			now = now.Add(time.Duration(rapid.Int64Range(0, int64(2*alarmSlack)).Draw(t, "step")))
			if a.due <= now && rapid.Bool().Draw(t, "rings") {
				a.rang()
			}
			near := now.Add(time.Duration(rapid.Int64Range(-int64(alarmSlack), int64(5*alarmSlack)).Draw(t, "ahead")))
			deadline := rapid.SampledFrom([]mono.Time{near, mono.LongAgo, mono.Never}).Draw(t, "deadline")
			a.ringAfter(now, deadline)
			if a.due < deadline || a.due.Sub(max(deadline, now)) > alarmSlack {
				t.Fatalf("at %d the alarm is set for %d, and the deadline is %d", now, a.due, deadline)
			}
		}
	})
}
