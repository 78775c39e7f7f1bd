package session

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestASessionRegainsItsSpeedOnALongerRoute(t *testing.T) {
	l := newLine(1, link.Secure{})
	l.call(t, 0, 200_000)
	l.extra = 40 * time.Millisecond
	for end := l.now.Add(10 * time.Second); l.now < end; {
		l.call(t, 0, 50_000)
	}
	if took := l.call(t, 0, 200_000); took > 3*time.Second {
		t.Errorf("200 KB each way took %v", took)
	}
}

func TestJitterIsNoQueue(t *testing.T) {
	took := func(a access) (took time.Duration) {
		n := newNetwork(t, 1, a, 1, 1)
		n.ask(0, MaxMessage, func(d time.Duration) { took = d })
		n.run(time.Minute, func() bool { return took > 0 })
		return took
	}
	steady, jittery := took(access{mbit: 5, trip: 180 * ms}), took(access{mbit: 5, trip: 80 * ms, jitter: 100 * ms})
	if jittery == 0 || jittery > 2*steady {
		t.Errorf("a long answer takes %v at round trips of 80 to 280 ms, and %v at a steady 180 ms", jittery, steady)
	}
}

func TestAQueueThatGrowsIsNoJitter(t *testing.T) {
	n, answered := newNetwork(t, 1, access{mbit: 1, queue: 5 * time.Second}, 1, 1), false
	n.ask(0, MaxMessage, func(time.Duration) { answered = true })
	if n.run(time.Minute, func() bool { return answered }); !answered || quantile(n.down.waits, 0.5) > 100*ms {
		t.Errorf("answered: %v; half of the packets waited over %v", answered, quantile(n.down.waits, 0.5))
	}
}

// BenchmarkLongAnswers reports the simulated time of one call for 100 KB and for 1 MB. A long request behaves alike.
func BenchmarkLongAnswers(b *testing.B) {
	for _, a := range []access{{mbit: 0.5}, {mbit: 0.5, loss: 0.15}, {mbit: 2}, {mbit: 2, loss: 0.15}, {mbit: 5, trip: 180 * ms}, {mbit: 10}, {mbit: 10, loss: 0.15}, {mbit: 100}} {
		b.Run(fmt.Sprintf("%gM-loss%.0f-trip%v", a.mbit, 100*a.loss, cmp.Or(a.trip, 90*ms)), func(b *testing.B) {
			for _, size := range []int{100_000, 1_000_000} {
				var times []time.Duration
				for i := range 9 {
					n := newNetwork(b, *firstSeed+uint64(i), a, 1, 1)
					n.ask(0, size, func(took time.Duration) { times = append(times, took) })
					n.run(10*time.Minute, func() bool { return len(times) > i })
				}
				b.ReportMetric(float64(quantile(times, 0.5)/ms), fmt.Sprintf("ms-%dKB", size/1000))
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
