package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestEqualTextsAreDifferentMessages(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	for range 2 {
		alice.post("ok")
		bob.post("ok")
	}
	s.allArrive(10 * time.Second)
	s.expect(len(carol.log) == 4, "Carol read four messages")
}

func TestRetryWithTheSameKeyAfterACrashAtAnyPointGivesOneMessage(t *testing.T) {
	t.Parallel()
	for _, die := range []func(*person){(*person).kill, (*person).losePower} {
		for op, crashed := 1, true; crashed; op++ {
			s := newStory(t, setting{seed: int64(op)})
			alice, bob := s.pair()
			alice.dieAtDiskOp(op)
			_, _ = alice.begin("key", "pay Bob") // whatever became of it, the app does not find out
			s.wait(2 * time.Second)
			crashed = alice.node == nil
			die(alice)

			alice.restart()
			id, err := alice.send("key", "pay Bob")
			s.expect(err == nil, "the retry succeeds: %v", err)
			s.allArrive(time.Minute)
			s.wait(10 * time.Second)
			s.expect(slices.Equal(bob.log, []wire.ID{id}), "after a crash at operation %d, Bob has one message", op)
		}
	}
}

func TestCrashAtEachStepOfAReleaseKeepsOrder(t *testing.T) {
	t.Parallel()
	for _, die := range []func(*person){(*person).kill, (*person).losePower} {
		for op, crashed := 1, true; crashed; op++ {
			s := newStory(t, setting{seed: int64(op)})
			alice, bob := s.pair()
			lift := s.blackhole(bob)
			said := []wire.ID{alice.say("A"), alice.say("B"), alice.say("C")}
			s.within(5*time.Second, "B and C are parked", func() bool { return bob.status().Parked == 2 })

			bob.dieAtDiskOp(op)
			lift()
			s.within(10*time.Second, "Bob has crashed or read all", func() bool { return bob.node == nil || bob.has(said...) })
			crashed = bob.node == nil
			die(bob)
			bob.restart()
			s.allArrive(time.Minute)
			s.expect(slices.Equal(bob.log, said), "after a crash at operation %d, Bob read A, B and C", op)
		}
	}
}

func TestWrongAndJumpingClocksChangeNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(4)
	s.chatter(20, people...)
	for jump := range 6 {
		for _, p := range people {
			p.skew = time.Duration((p.index+jump)%3-1) * 24 * time.Hour
		}
		s.wait(2 * time.Second)
		people[jump%4].kill()
		people[jump%4].restart()
	}
	s.hush()
	s.allArrive(10 * time.Second)
	s.expect(len(s.saved) > 230, "sending went on throughout")
}

func TestMembersLogConcurrentMessagesInDifferentOrders(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	s.cut(bob)
	tea, coffee := alice.say("tea"), bob.say("coffee")
	alice.hears(5*time.Second, tea)
	bob.hears(5*time.Second, coffee)
	s.heal()
	alice.hears(time.Minute, coffee)
	both := alice.say("both, then")

	s.allArrive(time.Minute)
	s.expect(slices.Equal(alice.log, []wire.ID{tea, coffee, both}), "Alice read tea first")
	s.expect(slices.Equal(bob.log, []wire.ID{coffee, tea, both}), "Bob read coffee first")
}

func TestThousandMembersWriteWhileCutOffAndReturn(t *testing.T) {
	t.Parallel()
	const writers = 1000
	s := newStory(t, setting{phones: writers})
	for range writers {
		p := s.newcomer()
		s.cut(p)
		p.restart()
		p.post("written alone")
	}
	s.wait(5 * time.Second)
	s.heal()
	s.allArrive(2 * time.Minute)

	// Each member has had one message's bytes, signature and place among the heads for each writer.
	alice := s.people[0]
	perMessage := s.uploaded() / (writers * writers)
	t.Logf("%d bytes a delivery", perMessage)
	s.expect(perMessage < 3000, "merging cost a bounded number of bytes a delivery: %d", perMessage)
	s.expect(alice.checks < 2*writers, "Alice checked about one signature a message: %d", alice.checks)

	merged := alice.say("what did I miss?")
	s.allArrive(time.Minute)
	for _, p := range s.people {
		s.expect(p.status().Heads <= 2, "one message brought phone %d's heads together: %d", p.index, p.status().Heads)
	}
	s.expect(alice.state(merged) == engine.StateConfirmed, "it is confirmed")
}
