package flow_test

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

func TestBucketKeepsItsLimitOverEveryInterval(t *testing.T) {
	const largest = 500
	rapid.Check(t, func(t *rapid.T) {
		limit := flow.Limit{Rate: rapid.Float64Range(1, 1e4).Draw(t, "rate"), Burst: rapid.Float64Range(1, 1e3).Draw(t, "burst")}
		var b flow.Bucket
		var now mono.Time
		var times []mono.Time
		var amounts []int
		for range 50 {
			now = now.Add(time.Duration(rapid.IntRange(0, 50).Draw(t, "ms")) * time.Millisecond)
			amount := rapid.IntRange(1, largest).Draw(t, "amount")
			if !b.Take(now, limit, amount) {
				if now = b.Refilled(now, limit); len(times) == 0 || !b.Take(now, limit, amount) {
					t.Fatal("it refuses though it is new or refilled")
				}
			}
			times, amounts = append(times, now), append(amounts, amount)
			taken := 0
			for i := len(times) - 1; i >= 0; i-- {
				if taken += amounts[i]; float64(taken) > limit.Burst+largest+limit.Rate*now.Sub(times[i]).Seconds() {
					t.Fatalf("%d taken in %v", taken, now.Sub(times[i]))
				}
			}
		}
	})
}

func TestCreditIsPaidBack(t *testing.T) {
	var b flow.Bucket
	limit := flow.Limit{Rate: 100, Burst: 50}
	b.Spend(0, limit, 250)
	if left := b.Left(mono.Time(time.Second), limit); left != -100 || b.Left(mono.Time(time.Hour), limit) != 50 {
		t.Error("after a second there is", left)
	}
}

func TestMeterFindsASteadyRateAndForgetsIt(t *testing.T) {
	const memory = 2 * time.Second
	var m flow.Meter
	var now mono.Time
	for range 3000 {
		now = now.Add(10 * time.Millisecond)
		m.Add(now, memory, 3)
	}
	if rate, later := m.Rate(now, memory), m.Rate(now.Add(memory), memory); math.Abs(rate-300) > 1 || math.Abs(later-300/math.E) > 1 {
		t.Errorf("the rate is %v, and one memory later %v", rate, later)
	}
}
