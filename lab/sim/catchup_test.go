package sim

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/impair"
)

// tenMinutes is ten minutes at the peak rate, in messages.
const tenMinutes, peakRate = 180_000, 300

var historian = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// longHistory is a phone that holds, and has read, ten minutes of a channel at its peak.
var longHistory = sync.OnceValue(func() copyOfPhone {
	return phoneWith(storyCodec, fixture.Pack(storySecret.Channel(), peakRate, func(yield func(ed25519.PrivateKey, []byte) bool) {
		for i := 0; i < tenMinutes && yield(historian, fmt.Appendf(nil, "%090d", i)); i++ {
		}
	}))
})

func phoneWith(codec wire.Codec, history []*wire.Bundle) copyOfPhone {
	c := emptyPhone()
	var err error
	if c.memory.position, err = fixture.Write(c.disk, codec, storySecret.Channel(), history); err != nil {
		panic(err)
	}
	return c
}

// veterans starts members that hold the long history.
func (s *story) veterans(count int) []*person {
	s.Helper()
	for range count {
		s.newcomer().restore(longHistory())
	}
	s.wait(5 * time.Second)
	return slices.Clone(s.people)
}

// expectHistory checks that a newcomer read the long history first, and as its veterans hold it. Only its own
// messages, which need not wait for history, may come between.
func expectHistory(s *story, newcomer, veteran *person) {
	s.Helper()
	next := 0
	others := slices.DeleteFunc(slices.Clone(newcomer.log), func(id wire.ID) bool { return s.said[id] != nil && s.said[id].author == newcomer.memory })
	err := follow(veteran.channel, new(store.Position), func(e store.Entry) {
		if next < tenMinutes && others[next] == e.Message.ID {
			next++
		}
	})
	s.expect(err == nil && next == tenMinutes, "the newcomer read the history in order: %d, %v", next, err)
}

func TestCatchUpOfTenMinutesStreamsAndDelaysNobody(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	veterans := s.veterans(10)
	s.chatter(20, veterans...)
	s.wait(5 * time.Second)
	newcomer := s.join()
	began := s.world.now

	s.within(3*time.Second, "the newcomer has its first messages, and knows that it is far behind", func() bool {
		status := newcomer.status()
		return len(newcomer.log) > 0 && status.CatchingUp && status.Behind > tenMinutes/2
	})
	for _, p := range append(veterans[:3:3], newcomer) {
		before := s.world.now
		p.say("Send does not wait for history")
		s.expect(s.world.now.Sub(before) < 100*time.Millisecond, "Send took %v", s.world.now.Sub(before))
	}
	s.within(20*time.Second-s.world.now.Sub(began), "it has all 180,000", func() bool { return len(newcomer.log) >= tenMinutes })
	t.Log("caught up in", s.world.now.Sub(began))
	s.hush()
	s.allArrive(5 * time.Second)

	expectHistory(s, newcomer, veterans[0])
	s.expect(!newcomer.status().CatchingUp, "it no longer says that it is catching up")
	servers := 0
	for _, p := range veterans {
		s.expect(p.slowestWait(newcomer) < 1500*time.Millisecond, "live messages kept their pace: %v", p.slowestWait(newcomer))
		if p.status().Counters.HistoryBytes > 1<<20 {
			servers++
		}
	}
	s.expect(servers >= 4, "several neighbours shared the work: %d", servers)
}

func TestCatchUpResumesAfterAKill(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	veterans := s.veterans(10)
	newcomer := s.join()
	for i, die := range []func(){newcomer.kill, newcomer.losePower} {
		s.within(time.Minute, "it has another third", func() bool { return len(newcomer.log) >= (i+1)*tenMinutes/3 })
		die()
		veterans[i].kill()
		s.wait(time.Second)
		newcomer.restart()
	}
	s.within(time.Minute, "it has all", func() bool { return len(newcomer.log) == tenMinutes })

	expectHistory(s, newcomer, veterans[9])
	held := longHistory().disk.Usage()
	s.expect(s.uploaded() < held*3/2, "it did not start again: %d bytes were sent for a history of %d", s.uploaded(), held)
}

func TestPagingDuringACatchUpNeitherSkipsNorRepeats(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{downlinkMbit: 1}) // on which the other side takes a while to come
	alice, bob := s.pair()
	s.cut(bob)
	s.chatter(100, alice, bob)
	s.wait(10 * time.Second)
	s.hush()
	s.wait(time.Second)
	s.heal()
	before := len(bob.log)
	s.within(time.Minute, "older messages begin to arrive", func() bool { return len(bob.log) > before })

	// Bob scrolls back from his newest message while the rest of Alice's come in.
	want := slices.Clone(bob.log[:len(bob.log)-1])
	var paged []wire.ID
	for position := bob.position; ; s.wait(beat) {
		entries, err := bob.channel.ReadBefore(position, make([]store.Entry, 0, 7))
		s.expect(err == nil, "a page can be read: %v", err)
		if len(entries) == 0 {
			break
		}
		for _, e := range slices.Backward(entries) {
			paged = append(paged, e.Message.ID)
		}
		position = entries[0].Position
		s.within(10*time.Second, "more has arrived since he began to page", func() bool { return len(bob.log) > len(want)+1 })
	}
	slices.Reverse(paged)
	s.expect(slices.Equal(paged, want), "the pages hold each earlier message once")
}

func TestStartDoesNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	start := func(messages int) (firstSend time.Duration, reads int) {
		// Nobody verifies a history that is already on disk, so these messages need no signatures.
		var history []*wire.Bundle
		var heads []wire.ID
		for len(history) < messages/100 {
			batch := make([]*wire.Message, 100)
			for i := range batch {
				batch[i] = &wire.Message{Author: wire.KeyOf(historian), Deps: heads, Nonce: wire.Nonce{byte(i)}}
			}
			b := wire.NewPacked(storySecret.Channel(), historian, heads, batch)
			history, heads = append(history, b), []wire.ID{b.ID}
		}
		s := newStory(t, setting{})
		s.world.codec = wire.Direct{}
		alice := s.newcomer()
		alice.sabotage = func(op memdisk.Op, _ string) error {
			if op == memdisk.OpRead {
				reads++
			}
			return nil
		}
		alice.restore(phoneWith(wire.Direct{}, history))
		alice.say("first")
		return time.Duration(s.world.now), reads
	}
	shortTime, shortReads := start(1000)
	longTime, longReads := start(1_000_000)
	t.Logf("1,000 messages: %v and %d reads; 1,000,000: %v and %d reads", shortTime, shortReads, longTime, longReads)
	if longTime > 2*shortTime || longReads > shortReads+1000 {
		t.Error("the start grows with the history")
	}
}

func TestPileUpStaysBoundedLosesNothingAndDrainsInLinearTime(t *testing.T) {
	t.Parallel()
	// parkedLimit is the most of these short messages that fit the engine's bound on parked bytes.
	const parkedLimit = 30_000
	for _, pile := range []int{9000, 90_000} {
		t.Run(fmt.Sprint(pile), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			people := s.gather(6)
			bob, authors := people[0], people[1:]
			lift := s.blackhole(bob)
			gap := authors[0].say("everything that follows depends on this")
			s.within(10*time.Second, "the authors have it", func() bool { return every(authors, func(p *person) bool { return p.has(gap) }) })

			s.chatter(peakRate, authors...)
			s.throughout(time.Duration(pile)*time.Second/peakRate, "Bob reads nothing, raises no alarm and parks a bounded amount", func() bool {
				return len(bob.log) == 0 && bob.alarms == 0 && bob.status().Parked <= parkedLimit
			})
			s.hush()
			status := bob.status()
			s.expect(status.Parked > 8000 || status.Counters.Evicted > 0, "messages piled up: %d", status.Parked)

			lift()
			t.Logf("%d parked, drained in %v", status.Parked, s.allArrive(2*time.Second+time.Duration(pile)*200*time.Microsecond))
			s.expect(len(bob.log) > pile && bob.status().Parked == 0, "Bob has all %d", pile)
		})
	}
}

// thinSource has a member come back ten minutes behind a channel at its peak. It can reach only one other,
// whose uplink has 2 Mbit/s.
func thinSource(s *story) (back, source *person) {
	s.Helper()
	veterans := s.veterans(7)
	source, back = veterans[0], s.newcomer()
	connect(func(p *impair.Profile) { p.Uplink = 2 * megabit }, source)
	s.reaches = func(from, to int) bool {
		return from != back.index && to != back.index || from == source.index || to == source.index
	}
	back.invite.Members = []netip.AddrPort{source.socketAddr()}
	s.chatter(peakRate, veterans[1:]...)
	s.wait(3 * time.Second)
	back.restart()
	return back, source
}

func TestMemberGainsFromOneThinSourceAndSaysThatItIsBehind(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	back, source := thinSource(s)
	s.wait(10 * time.Second)
	gap := func() int { return tenMinutes + len(source.log) - len(back.log) }
	before := gap()
	s.throughout(20*time.Second, "its status says about how far behind it is", func() bool {
		status := back.status()
		return status.CatchingUp && !status.Synced && status.Behind > gap()/2 && status.Behind < 2*gap()
	})
	t.Log("it gained", before-gap())
	s.expect(gap() < before, "it gains on the channel: %d behind, and then %d", before, gap())
}

func TestMemberThatIsCatchingUpIsHeardAtOnce(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	veterans := s.veterans(6)
	connect(func(p *impair.Profile) { p.Uplink = megabit / 2 }, veterans...)
	back := s.join()
	s.within(10*time.Second, "it is catching up", func() bool { return len(back.log) > 0 })
	hello := back.say("hello")
	s.within(5*time.Second, "all others have its message", func() bool { return every(veterans, func(p *person) bool { return p.has(hello) }) })
	s.expect(back.status().CatchingUp, "it has yet to catch up")
}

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
