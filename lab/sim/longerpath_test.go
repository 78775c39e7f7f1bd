package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
)

// catchUpOver has a newcomer fetch the long history from one member at 4 Mbit/s. Each way takes before longer for the
// first two seconds, and then after. It returns how many messages come from 25 to 35 s after that change.
func catchUpOver(t *testing.T, seed int64, before, after time.Duration) int {
	t.Helper()
	s := newStory(t, setting{seed: seed, noIntroducer: true})
	detour := before
	s.world.workers = 1
	s.world.queue = func(int, int, mono.Time) (time.Duration, bool) { return detour, true }
	for _, h := range s.world.hosts {
		h.link.Delay, h.delay, h.link.Jitter = 10*time.Millisecond, 10*time.Millisecond, 0
	}
	source, newcomer := s.newcomer(), s.newcomer()
	connect(func(p *impair.Profile) { p.Uplink = 10 * megabit }, source)
	connect(func(p *impair.Profile) { p.Downlink = 4 * megabit }, newcomer)
	source.restore(longHistory())
	s.wait(time.Second)
	newcomer.restart()
	s.within(time.Minute, "the catch-up has begun", func() bool { return len(newcomer.log) > 0 })
	s.wait(2 * time.Second)
	detour = after
	s.wait(25 * time.Second)
	had := len(newcomer.log)
	s.wait(10 * time.Second)
	return len(newcomer.log) - had
}

func TestCatchUpKeepsItsSpeedWhenThePathGrowsLonger(t *testing.T) {
	t.Parallel()
	for _, detour := range []time.Duration{40 * time.Millisecond, 130 * time.Millisecond} {
		share := medianOf(func(seed int64) float64 {
			return float64(catchUpOver(t, seed, 0, detour)) / float64(catchUpOver(t, seed, detour, detour))
		})
		if share < 0.7 {
			t.Errorf("with %v more each way, it has %.2f of the speed of one that began so", detour, share)
		}
	}
}

// A cut for loss that comes while the longer path has shrunk the window must not hold it down afterwards.
func TestCatchUpAlwaysOutrunsThePeakAfterThePathHasGrown(t *testing.T) {
	t.Parallel()
	for seed := range int64(16) {
		if got := catchUpOver(t, seed, 0, 130*time.Millisecond); got <= 10*peakRate {
			t.Errorf("seed %d: %d messages in 10 s", seed, got)
		}
	}
}
