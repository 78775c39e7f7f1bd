package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestAStreamGoesOnWhenEveryRoundTripGrowsTwentyfold(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := newStory(t, setting{seed: seed, noIntroducer: true})
		var detour time.Duration
		s.world.workers = 1
		s.world.queue = func(int, int, mono.Time) (time.Duration, bool) { return detour, true }
		for _, h := range s.world.hosts {
			h.link.Delay, h.delay, h.link.Jitter = 5*time.Millisecond, 5*time.Millisecond, 0
		}
		s.chatter(80, s.gather(6)...)
		s.wait(6 * time.Second)
		detour = 190 * time.Millisecond
		s.wait(35 * time.Second) // a send that is refused fails the story
		s.hush()
		s.allArrive(10 * time.Second)
	}
}
