package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// healTime is more than members take to find each other again, however long they were apart.
const healTime = 10 * time.Minute

func TestBothSidesOfAPartitionGetEachOthersMessages(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(10)
	s.cut(people[:5]...)
	for i := range 500 {
		people[i%5].post("west")
		people[5+i%5].post("east")
		s.wait(40 * time.Millisecond)
	}
	s.wait(5 * time.Second)
	s.expect(every(people, func(p *person) bool { return len(p.log) == 500 }), "each side has its own 500")

	s.heal()
	s.allArrive(20 * time.Second)
	s.expect(len(people[0].log) == 1000, "everyone has 1,000")
}

func TestPartitionLongerThanEveryTimeoutHealsWithNoNewMessage(t *testing.T) {
	t.Parallel()
	for _, noIntroducer := range []bool{false, true} {
		t.Run(fmt.Sprint("noIntroducer=", noIntroducer), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{phones: 24, noIntroducer: noIntroducer})
			people := s.gather(24)
			west, east := people[:12], people[12:]
			s.cut(west...)
			west[0].say("west")
			east[0].say("east")
			s.wait(longerThanEveryTimeout)
			s.expect(len(west[0].log) == 1 && len(east[0].log) == 1, "the sides were apart")

			s.heal()
			t.Log("healed in", s.allArrive(healTime))
		})
	}
}

func TestPartitionHealsThoughEveryoneRestartedDuringIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 24, noIntroducer: true})
	people := s.gather(24)
	s.wait(time.Minute)
	s.cut(people[:12]...)
	people[0].say("west")
	people[12].say("east")
	for range 2 {
		s.wait(20 * time.Minute)
		for _, p := range people {
			p.losePower()
			p.restart()
		}
	}
	s.wait(20 * time.Minute)

	s.heal()
	t.Log("healed in", s.allArrive(healTime))
}

func TestEveryoneRestartsWithoutIntroducers(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(12)
	s.introducer().halt()
	s.cut(people[0])
	people[0].say("saved just before the blackout")
	for _, p := range people {
		p.losePower()
	}
	s.heal()
	s.wait(longerThanEveryTimeout)

	for _, p := range people {
		p.restart()
		s.wait(time.Second)
	}
	s.allArrive(10 * time.Second)
}

func TestTrafficResumesAfterEachOfTwentyRestarts(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, _ := s.trio()
	for range 20 {
		alice.kill()
		s.wait(time.Duration(s.rng.IntN(3)) * time.Second)
		alice.restart()
		from, to := alice.say("I am back"), bob.say("welcome")
		s.within(3*time.Second, "they hear each other", func() bool { return bob.has(from) && alice.has(to) })
	}
}

func TestTwoMembersThatDialEachOtherAtOnceAlwaysTalk(t *testing.T) {
	t.Parallel()
	for seed := range int64(100) {
		s := newStory(t, setting{seed: seed, noIntroducer: true})
		alice, bob := s.newcomer(), s.newcomer()
		alice.invite.Members = []netip.AddrPort{bob.socketAddr()}
		alice.restart()
		bob.restart()
		said := []wire.ID{alice.post("hello"), bob.post("hello")}

		s.within(10*time.Second, "they hear each other", func() bool { return alice.has(said...) && bob.has(said...) })
		s.wait(30 * time.Second)
		s.expect(len(alice.status().Neighbours) == 1 && len(bob.status().Neighbours) == 1, "they end with one link, seed %d", seed)
	}
}

func TestMemberThatChangesAddressMidStreamLosesNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(6)
	s.chatter(30, people...)
	for range 5 {
		s.wait(2 * time.Second)
		people[0].readdress()
	}
	s.hush()
	s.allArrive(10 * time.Second)
}

func TestLateBranchDoesNotHoldUpTheStream(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 30})
	people := s.gather(30)
	s.chatter(200, people...)
	s.wait(3 * time.Second)
	few := except(people, s.soleCarrier(people))[:9]
	many := except(people, few...)
	s.cut(few...)
	s.wait(30 * time.Second)

	s.chatter(140, many...)
	from := len(s.saved)
	s.heal()
	s.within(20*time.Second, "the larger side has the smaller one's branch", func() bool {
		return every(many, func(p *person) bool { return p.has(s.saved[:from]...) })
	})
	s.wait(2 * time.Second)
	s.hush()
	s.allArrive(10 * time.Second)
	wait := s.waitP99(from, many...)
	t.Log(wait)
	s.expect(wait < 1500*time.Millisecond, "its own messages kept their pace meanwhile: %v", wait)
}

func TestMembersThatComeBackWithEmptyDisksAreFoundByTheirOldNeighbours(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noIntroducer: true})
	people := s.gather(10)
	old := people[9].say("before")
	s.allArrive(10 * time.Second)
	// The invite names only members that lose everything, so they meet each other and nobody else.
	wiped := people[:5]
	for _, p := range wiped {
		p.kill()
	}
	s.wait(time.Minute)
	for _, p := range wiped {
		p.restore(emptyPhone())
	}
	for _, p := range wiped {
		p.hears(3*time.Minute, old)
	}
}
