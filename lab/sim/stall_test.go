package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
)

// stallLimit is the longest that a message may take while the network has room for the stream.
const stallLimit = 10 * time.Second

// wired returns a story on a network with no loss, no jitter, and that delay from each phone to its middle.
func wired(t *testing.T, seed int64, delay time.Duration) *story {
	t.Helper()
	s := newStory(t, setting{seed: seed, noLoss: true, noIntroducer: true})
	s.world.workers, s.world.leastDelay = 1, delay
	for _, h := range s.world.hosts {
		h.link, h.delay = impair.NewLink(impair.Profile{Delay: delay, Uplink: 1000 * megabit, Downlink: 1000 * megabit}, 0), delay
	}
	return s
}

// stream has the authors take turns to write so many messages of 100 bytes a second.
func (s *story) stream(rate int, d time.Duration, authors ...*person) {
	for i := range rate * int(d/time.Second) {
		authors[i%len(authors)].post(fmt.Sprintf("%0100d", len(s.said)))
		s.wait(time.Second / time.Duration(rate))
	}
}

// On a fast network bundles are small, and the thin reader looks as good a standby as any.
func TestThinReaderOnAFastNetworkIsNeverFarBehind(t *testing.T) {
	t.Parallel()
	for seed := range int64(16) {
		s := wired(t, seed, 200*time.Microsecond)
		s.plan.Scenario.Phone.Sync = 8 * time.Millisecond
		thin := s.world.hosts[4].link.Profile
		thin.Downlink, thin.Queue = 0.28*megabit, 300*time.Millisecond
		s.world.hosts[4].link = impair.NewLink(thin, 0)
		people := s.gather(5)
		s.stream(60, 45*time.Second, people[:4]...)
		s.allArrive(time.Minute)
		if wait := people[4].slowestWait(); wait > stallLimit {
			t.Errorf("with seed %d it waits up to %v", seed, wait)
		}
	}
}

func TestAStreamGoesOnWhenTheLineTurnsSlowAndLossyAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := wired(t, seed, 5*time.Millisecond)
		detour, loss := time.Duration(0), 0.0
		s.world.queue = func(int, int, mono.Time) (time.Duration, bool) { return detour, s.rng.Float64() >= loss }
		people := s.gather(6)
		s.stream(80, 6*time.Second, people...)
		detour, loss = 190*time.Millisecond, 0.15
		s.stream(80, 35*time.Second, people...)
		s.allArrive(stallLimit)
		for _, p := range people {
			s.expect(p.slowestWait() < stallLimit, "with seed %d no message took %v", seed, p.slowestWait())
		}
	}
}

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
