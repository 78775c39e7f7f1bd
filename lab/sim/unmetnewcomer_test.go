package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Only the introducer has heard of Cat, who joins while the others are off.
func TestTheLastLeaverKeepsItsCopyForANewcomerThatOnlyTheIntroducerNames(t *testing.T) {
	t.Parallel()
	for seed := range int64(6) {
		s := newStory(t, setting{seed: seed, nat: float64(seed%2) / 2})
		ann, bob := s.pair()
		id := ann.say("last words")
		s.allArrive(time.Minute)
		ann.kill()
		bob.kill()
		cat := s.join()
		s.wait(10 * time.Second)
		cat.kill()
		s.wait(10 * time.Minute)
		ann.restart()
		bob.restart()
		s.wait(time.Duration(seed/2) * 20 * time.Second)
		s.leaveInTurn(ann, bob)
		s.wait(10 * time.Minute)
		cat.restart()
		cat.hears(2*time.Minute, id)
		s.within(time.Minute, "both have deleted their copies", func() bool { return ann.gone() && bob.gone() })
	}
}

func TestALeaverThatHasSleptAsksTheIntroducerBeforeItDeletesTheLastCopy(t *testing.T) {
	t.Parallel()
	for _, joins := range []bool{false, true} {
		s := newStory(t, setting{})
		ann, bob := s.pair()
		id := ann.say("last words")
		s.allArrive(time.Minute)
		bob.quit()
		s.wait(time.Minute)
		ann.sleep()
		s.wait(time.Minute)
		cat := s.newcomer()
		if joins {
			cat.restart()
		}
		s.wait(time.Minute)
		ann.depart()
		s.wait(time.Minute)
		if ann.wake(); joins {
			cat.hears(time.Minute, id)
		}
		s.within(10*time.Second, "she has deleted her copy", ann.gone)
	}
}

// lastMember returns Ann, who has a confirmed message and whom Bob has left.
func lastMember(s *story) (*person, wire.ID) {
	ann, bob := s.pair()
	id := ann.say("last words")
	s.allArrive(time.Minute)
	bob.quit()
	s.wait(time.Minute)
	return ann, id
}

func TestOnlyAFreshRosterReleasesTheLastLeaver(t *testing.T) {
	t.Parallel()
	for _, joins := range []bool{false, true} {
		for _, offline := range []time.Duration{0, 8 * time.Second, 10 * time.Minute} {
			s := newStory(t, setting{})
			ann, id := lastMember(s)
			s.cut(ann)
			cat := s.newcomer()
			if joins {
				cat.restart()
				s.wait(10 * time.Second)
				cat.kill()
			}
			s.wait(time.Minute)
			ann.depart()
			s.wait(offline)
			if s.heal(); joins {
				s.wait(2 * time.Minute)
				cat.restart()
				cat.hears(time.Minute, id)
			}
			s.within(time.Minute, "she has deleted her copy", ann.gone)
		}
	}
}

func TestTheLastLeaverWaitsUntilARestartedIntroducerHasItsMembersBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, id := lastMember(s)
	ann.sleep()
	cat := s.join()
	s.wait(2 * time.Minute)
	s.restartIntroducer()
	ann.depart()
	ann.wake()
	cat.hears(2*time.Minute, id)
	s.within(time.Minute, "she has deleted her copy", ann.gone)
}

func TestTheLastLeaverIsReleasedAtOnceIfItCanKnow(t *testing.T) {
	t.Parallel()
	for _, introducers := range []int{0, 1, 2} { // the second is dead
		s := newStory(t, setting{noLoss: true, noIntroducer: introducers == 0})
		if introducers == 2 {
			s.invite.Introducers = append(s.invite.Introducers, s.world.hosts[11].socketAddr())
		}
		ann, _ := lastMember(s)
		ann.depart()
		s.within(2*time.Second, "she has deleted her copy", ann.gone)
	}
}

func TestNobodyVouchesPastNewcomersThatOnlyTheIntroducerNames(t *testing.T) {
	t.Parallel()
	for _, join := range []bool{false, true} {
		s := newStory(t, setting{noLoss: true})
		server := s.newcomer()
		server.config.Advertise = server.socketAddr()
		server.restart()
		bob := s.join()
		s.wait(time.Minute)
		bob.sleep()
		s.wait(5 * time.Second)
		if s.cut(server); join {
			ann, cat := s.join(), s.join()
			s.wait(20 * time.Second)
			cat.hears(time.Minute, ann.say("news"))
			ann.kill()
			cat.kill()
		}
		s.wait(2 * time.Minute)
		s.heal()
		bob.wake()
		s.within(20*time.Second, "Bob's Sync ends", bob.sync())
		s.expect(bob.channel.IsWitness(bob.clock) != join, "it is vouched for only if nobody has joined, and some have: %v", join)
	}
}

func TestASilentIntroducerHoldsASyncUpBrieflyAndVouchesForNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob := s.pair()
	ann.sleep()
	bob.sleep()
	s.introducer().halt()
	s.wait(time.Minute)
	ann.wake()
	bob.wake()
	s.within(4*time.Second, "Bob's Sync ends", bob.sync())
	s.expect(!bob.channel.IsWitness(bob.clock), "nobody has vouched")
}

func TestARestartedIntroducerVouchesForNoSync(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob := s.pair()
	ann.sleep()
	bob.sleep()
	s.wait(time.Minute)
	s.restartIntroducer()
	ann.wake()
	bob.wake()
	s.within(4*time.Second, "Bob's Sync ends", bob.sync())
	s.expect(!bob.channel.IsWitness(bob.clock), "nobody has vouched")
}

func (s *story) restartIntroducer() {
	s.introducer().halt()
	(&introducerProgram{host: s.introducer(), entropy: rand.NewChaCha8([32]byte{1})}).start()
}

func TestADeadIntroducersLastRosterHoldsNoSyncUp(t *testing.T) {
	t.Parallel()
	for dead := range 2 {
		s := newStory(t, setting{noLoss: true})
		second := s.world.hosts[11]
		(&introducerProgram{host: second, entropy: rand.NewChaCha8([32]byte{2})}).start()
		s.invite.Introducers = append(s.invite.Introducers, second.socketAddr())
		ann, bob := s.pair()
		ann.say("last words")
		s.allArrive(time.Minute)
		ann.sleep()
		bob.sleep()
		cat := s.join()
		s.wait(10 * time.Second)
		cat.sleep()
		s.wait(time.Minute)
		ann.wake()
		bob.wake()
		s.within(20*time.Second, "Ann's Sync ends", ann.sync())
		bob.sleep()
		ann.sleep()
		[]*host{s.introducer(), second}[dead].halt()
		cat.wake()
		s.expect(cat.discard() == nil, "Cat has left")
		ann.wake()
		bob.wake()
		s.within(4*time.Second, "Ann's next Sync ends", ann.sync())
		s.expect(ann.channel.IsWitness(ann.clock), "it is vouched for")
	}
}

func TestAServerThatMetMembersInItsCutVouchesForNobodyOnItsReturn(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		s := newStory(t, setting{noLoss: true})
		server, phones := asleepBesideServer(s, 3)
		s.cut(server, phones[0], phones[1], phones[2])
		s.wait(3 * time.Minute)
		for _, p := range phones[:2] {
			p.wake()
			s.wait(2 * time.Second)
			p.sleep()
		}
		if s.wait(time.Minute); returns {
			s.heal()
		}
		phones[0].wake()
		phones[0].sync()
		s.within(5*time.Second, "a phone has reached it", func() bool { return len(server.status().Neighbours) > 0 })
		s.wait(3 * time.Second)
		s.expect(server.channel.IsWitness(server.clock) != returns, "it vouches only if its introducer may be dead, and that is back: %v", returns)
	}
}
