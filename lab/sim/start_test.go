package sim

import (
	"testing"
	"time"
)

// A channel that has been silent for ten minutes goes to the peak rate at once, whatever has become of its crew.
func TestStreamStartsQuicklyAfterASilence(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gone  int // 1 if the carrier is killed during the silence
		bound time.Duration
	}{"the crew is there": {0, 600 * time.Millisecond}, "the carrier has left": {1, time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wait := medianOf(func(seed int64) time.Duration {
				s := newStory(t, setting{phones: 40, nat: 0.5, seed: seed})
				people := s.gather(40)
				s.wait(10 * time.Minute)
				for _, p := range people {
					if c.gone > 0 && p.status().Carrier == p.node.Key() {
						p.kill()
						people = except(people, p)
					}
				}
				s.expect(len(people) == 40-c.gone, "the silent channel had one carrier")
				s.chatter(peakRate, people...)
				s.wait(3 * time.Second)
				s.hush()
				s.allArrive(10 * time.Second)
				return s.waitP99(0, people...)
			})
			if t.Log(wait); wait > c.bound {
				t.Errorf("the p99 of the first 3 s is %v", wait)
			}
		})
	}
}
