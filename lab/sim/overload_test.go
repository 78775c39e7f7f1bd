package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/unmet"
)

// Three times what a 10 Mbit/s carrier can publish is offered. The stream must go on at its limit, and Send
// must refuse the rest.
func TestOverloadRefusesSendsAndKeepsTheStreamFlowing(t *testing.T) {
	t.Parallel()
	const offered, seconds = 3000, 5
	s := newStory(t, setting{phones: 30, outboxLimit: 100})
	people := s.gather(30)
	refused := 0
	for i := range offered * seconds {
		if _, err := people[i%len(people)].begin("", fmt.Sprint(i, strings.Repeat(".", 80))); err != nil {
			s.expect(errors.Is(err, engine.ErrFull), "Send says that there is no room: %v", err)
			refused++
		}
		if i%30 == 0 {
			s.wait(30 * time.Second / offered)
		}
	}
	s.expect(refused > 0, "some sends were refused")
	for _, p := range people {
		s.expect(len(p.log) > 700*seconds, "phone %d has read 700 messages a second: %d in all", p.index, len(p.log))
	}
	s.allArrive(6 * time.Second)
}

func TestBacklogsDelayOnlyTheirAuthors(t *testing.T) {
	s, people := busyChannel(t)
	authors := except(people, s.soleCarrier(people))[:10]
	for i := range 2500 {
		authors[i%len(authors)].post(fmt.Sprint("backlog ", i))
	}
	s.wait(2 * time.Second)
	s.hush()
	s.allArrive(10 * time.Second)
	for _, p := range people {
		s.expect(p.slowestWait(authors...) < 1500*time.Millisecond, "phone %d waited %v at most for the others", p.index, p.slowestWait(authors...))
	}
}

func TestMemberThatLosesOneBundleAsksForThatAlone(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 30, noLoss: true})
	people := s.gather(30)
	s.chatter(peakRate, people...)
	s.wait(3 * time.Second)
	victim := except(people, s.soleCarrier(people))[0]
	before := victim.status().Counters.Requests
	release := s.blackhole(victim)
	s.wait(2 * time.Second)
	asked := victim.status().Counters.Requests - before
	release()
	s.hush()
	s.allArrive(5 * time.Second)
	s.expect(asked > 0 && asked < 60, "it asked for the lost bundle, and not for each message in it and after it: %d requests", asked)
}

// The stream needs 1.3 Mbit/s. Members that asked harder for what their downlinks drop would never recover.
func TestJammedDownlinksSlowTheChannelAndLoseNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 30, downlinkMbit: 0.8})
	people := s.gather(30)
	s.chatter(peakRate, people...)
	s.wait(6 * time.Second)
	s.hush()
	s.allArrive(20 * time.Second)
}

// crowd puts each ten phones behind one queue, which passes so many packets a second in both directions together.
func (s *story) crowd(rate int) {
	const longest = 270 * time.Millisecond
	idleAt := make([]mono.Time, len(s.world.hosts)/10+1)
	s.world.workers = 1
	s.world.queue = func(from, to int, now mono.Time) (wait time.Duration, fits bool) {
		for _, group := range []int{from / 10, to / 10} {
			ahead := max(0, idleAt[group].Sub(now))
			if ahead > longest {
				return 0, false
			}
			idleAt[group], wait = now.Add(ahead+time.Second/time.Duration(rate)), wait+ahead
		}
		return wait, true
	}
}

// The stream needs about 5,500 packets a second through each queue.
func TestChannelRecoversFromQueuesThatItsMembersShare(t *testing.T) {
	t.Parallel()
	recoverFromCrowding(t, 0, 30*time.Second)
}

func TestChannelRecoversFromSharedQueuesOnOtherSeeds(t *testing.T) {
	t.Parallel()
	median, worst := figuresOf(func(seed int64) time.Duration { return recoverFromCrowding(t, 1+seed, 5*time.Minute) })
	if median > 30*time.Second {
		t.Errorf("it usually takes %v", median)
	}
	unmet.Bound(t, worst <= 30*time.Second, "on the worst seed it takes %v, want at most 30 s", worst)
}

func recoverFromCrowding(t *testing.T, seed int64, limit time.Duration) time.Duration {
	s := newStory(t, setting{phones: 60, seed: seed})
	people := s.gather(60)
	s.crowd(4000)
	s.chatter(peakRate, people...)
	s.wait(8 * time.Second)
	s.hush()
	return s.allArrive(limit)
}

// One author's load takes about half of its uplink, on a clean network. Whatever the size of its messages and of the
// channel, all of it must flow, so that no backlog has built up by the end.
func TestLoadThatFitsFlows(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		members, size int
		rate, waitMS  float64
	}{{2, 100, 700, 300}, {2, 20_000, 7, 1000}, {5, 500, 150, 1000}, {12, 20_000, 4, 1000}} {
		t.Run(fmt.Sprint(c.members, " members, ", c.size, " bytes"), func(t *testing.T) {
			t.Parallel()
			wait := medianOf(func(seed int64) float64 {
				rep := simulate(t, Options{Workers: 1}, fmt.Sprintf(`
					seed = %d
					warmup = "15s"
					duration = "15s"
					participants = %[2]d
					network = { loss_in = [0.0, 0.0], uplink_mbit = [2, 2] }
					channels = [{ members = [%[2]d, %[2]d], rate = [%[3]f, %[3]f], author_skew = 8.0, reply_share = 0.0, size_median = %[4]d, size_p99 = %[4]d, size_max = %[4]d }]`,
					1+seed, c.members, c.rate, c.size))
				if rep.Broken() || rep.Refused > 0 {
					t.Fatalf("%d sends were refused, and the promises are %+v", rep.Refused, rep.Promises)
				}
				return float64(rep.Timeline[len(rep.Timeline)-2].WaitP99MS)
			})
			if t.Log(wait); wait > c.waitMS {
				t.Errorf("the p99 at the end is %v ms", wait)
			}
		})
	}
}
