package mesh

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

func TestAStallIsNoQueueAtEitherEnd(t *testing.T) {
	const way, stall = 40 * time.Millisecond, 500 * time.Millisecond
	for held, want := range map[time.Duration]time.Duration{300 * time.Millisecond: 0, 700 * time.Millisecond: 200 * time.Millisecond} {
		var near, far link.Timing
		now := mono.Time(time.Second)
		pass := func(from, to *link.Timing, took, stall time.Duration) time.Duration {
			stamp := from.Stamp(now, false)
			now = now.Add(took)
			sample, _ := to.Observe(now, link.Frame{Stamp: stamp})
			return to.Excuse(sample, stall).Queue
		}
		for range 4 {
			pass(&near, &far, way, 0)
			pass(&far, &near, way, stall)
		}
		pass(&near, &far, way+held, 0)
		outward := pass(&far, &near, way+held, stall)
		if inward := pass(&near, &far, way, 0); outward != want || inward != want {
			t.Errorf("packets held for %v show queues of %v and %v, want %v", held, outward, inward, want)
		}
	}
}
