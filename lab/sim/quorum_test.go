package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func (p *person) sleep() { p.do(func() { p.node.Sleep(p.clock) }) }

func (p *person) wake() { p.do(func() { p.node.Wake(p.clock) }) }

// relayOnly lets p exchange packets with the introducer alone.
func (s *story) relayOnly(p *person) {
	introducer := s.introducer().index
	s.reaches = func(from, to int) bool {
		return from != p.index && to != p.index || from == introducer || to == introducer
	}
}

// However a member went, one receipt confirms only once it has been waited for. That wait is not repeated.
func TestAbsentMemberIsWaitedForOnceWhateverItsLinkWas(t *testing.T) {
	t.Parallel()
	for name, relayed := range map[string]bool{"direct": false, "relayed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{noLoss: true})
			ann, bob := s.pair()
			cat := s.newcomer()
			if relayed {
				s.relayOnly(cat)
			}
			cat.restart()
			s.wait(time.Minute)
			if len(ann.status().Neighbours) < 2 { // a relayed member may link to only one
				ann = bob
			}
			s.expect(len(ann.status().Neighbours) == 2, "the author has met both")
			cat.sleep()
			s.wait(time.Second)
			id := ann.say("hello")
			s.throughout(8*time.Second, "one receipt is not enough", func() bool { return ann.state(id) == engine.StateSaved })
			s.within(2*time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
			id = ann.say("again")
			s.within(2*time.Second, "the next is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
		})
	}
}

func TestMembersThatSleptEarlierCountAfterAWake(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(4)
	ann, late, early := people[0], people[:2], people[2:]
	for _, group := range [][]*person{early, late} {
		for _, p := range group {
			p.sleep()
		}
		s.wait(time.Minute)
	}
	s.cut(early...)
	for _, p := range people {
		p.wake()
	}
	id := ann.say("hello")
	s.throughout(3*time.Second, "one receipt is not enough", func() bool { return ann.state(id) == engine.StateSaved })
	s.heal()
	s.allArrive(time.Minute)
}

func TestShortWakesAddUpToAConfirmation(t *testing.T) {
	t.Parallel()
	s, ann, _, _ := trioLessOne(t)
	ann.sleep()
	id := ann.say("hello")
	for range 4 {
		ann.wake()
		s.wait(6 * time.Second)
		ann.sleep()
		s.wait(3 * time.Second)
	}
	s.expect(ann.state(id) == engine.StateConfirmed, "it is confirmed")
}

func TestMessageIsConfirmedByDistantMembersWhileAllNeighboursAreStuck(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 24, nat: 0.5})
	people := s.gather(24)
	s.wait(5 * time.Minute)
	ann := slices.MinFunc(people, func(a, b *person) int { return len(a.status().Neighbours) - len(b.status().Neighbours) })
	ann.say("hello") // it gets the links for a quorum
	s.allArrive(time.Minute)
	id := ann.say("is anybody there?")
	for _, p := range except(people, ann) {
		p.disk.SetFull(slices.ContainsFunc(ann.status().Neighbours, func(n engine.Neighbour) bool { return n.Key == p.node.Key() }))
	}
	s.within(2*time.Minute, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}

func TestStrandedHeadDoesNotStopRetention(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.newcomer()
	ann.invite.RetainAge = 4 * time.Second
	ann.restart()
	ann.say("welcome")
	s.wait(8 * time.Second)
	ann.say("anybody")
	ann.say("here?")
	bob := s.joinFromNow()
	ann.hears(time.Minute, bob.say("hello"))
	s.within(15*time.Second, "all has expired", func() bool { return ann.channel.First() == ann.channel.End() })
	s.expect(ann.status().Stranded > 0, "a message is stranded")
}

func TestBurstExpiresWhileItsAuthorSleeps(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := newStory(t, setting{seed: seed, noLoss: true})
		s.invite.RetainAge = 8 * time.Second
		ann, _, _ := s.trio()
		for range 8 {
			ann.post("one of a few lines")
			s.wait(5 * time.Millisecond)
		}
		s.allArrive(10 * time.Second)
		ann.sleep()
		s.within(20*time.Second, "all has expired", func() bool { return ann.channel.First() == ann.channel.End() })
	}
}

// Its invite names nobody, so only that file leads back.
func TestNeighboursThatAFullDiskRefusedAreStoredLater(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noIntroducer: true, noLoss: true})
	ann := s.join()
	s.wait(time.Minute)
	ann.disk.SetFull(true)
	bob := s.join()
	s.wait(time.Minute)
	ann.disk.SetFull(false)
	s.wait(time.Minute)
	ann.kill()
	bob.kill()
	ann.restart()
	s.wait(time.Second)
	sent := ann.uploaded
	s.wait(time.Minute)
	s.expect(ann.uploaded > sent, "it dials the member that it met meanwhile")
}

func TestNewcomerWaitsForTheSleepersThatItsNeighbourKnows(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true, noIntroducer: true})
	people := s.gather(4)
	s.wait(time.Minute)
	for _, p := range people[1:] {
		p.sleep()
	}
	s.wait(time.Second)
	dan := s.join()
	id := dan.say("hello")
	s.throughout(8*time.Second, "one receipt is not enough", func() bool { return dan.state(id) == engine.StateSaved })
	s.within(4*time.Second, "it is confirmed", func() bool { return dan.state(id) == engine.StateConfirmed })
}

// A quiet member is content with two links, so it has dialled nobody for as long as it has had nothing to send.
func TestQuietMemberLooksForAThirdHolder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(8)
	s.wait(5 * time.Minute)
	ann, others := people[0], people[3:]
	for _, p := range others {
		p.sleep()
	}
	s.wait(5 * time.Minute)
	s.expect(len(ann.status().Neighbours) == 2, "the author has two links")
	id := ann.say("hello")
	s.throughout(8*time.Second, "two receipts are not enough", func() bool { return ann.state(id) == engine.StateSaved })
	s.within(4*time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
	id = ann.say("again")
	s.within(2*time.Second, "the next is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}

// Every receipt says that its sender knows two others, just as in a trio.
func TestRingOfFourWaitsForAThirdReceipt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.reaches = func(from, to int) bool { return from > 3 || to > 3 || (from+to)%2 == 1 }
	ring := []*person{s.join(), s.join(), s.join(), s.join()}
	s.within(time.Minute, "the links form a ring", func() bool {
		return every(ring, func(p *person) bool { return len(p.status().Neighbours) == 2 })
	})
	ann := ring[0]
	ring[2].pause(true)
	id := ann.say("hello")
	s.throughout(5*time.Second, "two receipts are not enough", func() bool { return ann.state(id) == engine.StateSaved })
	s.within(7*time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}

func TestTrioConfirmsItsFirstMessageAtOnce(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, _, _ := s.trio()
	id := ann.say("hello")
	s.within(time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}
