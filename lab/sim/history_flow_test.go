package sim

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/impair"
)

// fetchOver has a newcomer fetch 4 MB from one member, whose uplink has 4 Mbit/s and that queue and loss. It returns
// the share of the line that carried new history, and how many bytes were sent for each that had to be.
func fetchOver(t *testing.T, seed int64, queue time.Duration, loss float64, size int) (use, sent float64) {
	t.Helper()
	const line, total = 4 * megabit, 4e6
	key, count := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), int(total)/size
	history := fixture.Pack(storySecret.Channel(), 60, func(yield func(ed25519.PrivateKey, []byte) bool) {
		for i := range count {
			yield(key, fmt.Appendf(nil, "%0*d", size, i))
		}
	})
	s := newStory(t, setting{noLoss: true, seed: seed})
	source, newcomer := s.newcomer(), s.newcomer()
	connect(func(p *impair.Profile) { p.Uplink, p.Queue, p.LossIn = line, queue, loss }, source, newcomer)
	source.restore(phoneWith(storyCodec, history))
	s.wait(time.Second)
	newcomer.restart()
	took := s.within(2*time.Minute, "the history has come", func() bool { return len(newcomer.log) == count })
	needed := total / (1 - loss)
	return needed * 8 / line / took.Seconds(), float64(source.uploaded) / needed
}

// A queue of 20 ms shows congestion only as loss. What is sent beyond the line is dropped, with other programs' packets.
func TestCatchUpDoesNotOverflowAShortQueue(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 0.15} {
		sent := medianOf(func(seed int64) float64 {
			_, sent := fetchOver(t, seed, 20*time.Millisecond, loss, 1000)
			return sent
		})
		if sent > 1.5 {
			t.Errorf("at %v loss, %.2f times the history is sent", loss, sent)
		}
	}
}

func TestCatchUpIsNotSlowedByRandomLossOrLargeBundles(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, 50_000} {
		use := medianOf(func(seed int64) float64 {
			use, _ := fetchOver(t, seed, impair.MaxQueue, 0.15, size)
			return use
		})
		if use < 0.45 {
			t.Errorf("messages of %d bytes use %.2f of the line", size, use)
		}
	}
}

// Members that wait at one gap have every later message inside a parked bundle, and must not fetch those one by one.
func TestMembersThatAreStuckAtOneGapAskForLittle(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 24})
	people := s.gather(24)
	s.chatter(peakRate, people...)
	s.wait(3 * time.Second)
	stuck := except(people, s.soleCarrier(people))[:8]
	lift := s.blackhole(stuck...)
	repaired := func() (count uint64) {
		for _, p := range stuck {
			count += p.status().Counters.Repaired
		}
		return count
	}
	s.wait(5 * time.Second)
	before := repaired()
	s.wait(10 * time.Second)
	each := (repaired() - before) / uint64(len(stuck))
	s.expect(each < 40, "each fetched few of the 3,000 messages: %d", each)
	lift()
	s.hush()
	s.allArrive(20 * time.Second)
}

// The stream is a third of the reader's downlink, and its stripes with their headers are more than all of it.
func TestReaderOnAThinDownlinkFollowsTheStream(t *testing.T) {
	t.Parallel()
	slowest := medianOf(func(seed int64) time.Duration {
		const rate = 60
		s := newStory(t, setting{seed: seed})
		people := s.gather(5)
		thin := people[4]
		connect(func(p *impair.Profile) { p.Downlink = 0.3 * megabit }, thin)
		for i := range 45 * rate {
			people[i%4].post(fmt.Sprintf("%0100d", i))
			s.wait(time.Second / rate)
		}
		s.allArrive(time.Minute)
		return thin.slowestWait()
	})
	if slowest > 10*time.Second {
		t.Errorf("it waits up to %v", slowest)
	}
}
