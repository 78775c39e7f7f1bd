package sim

import (
	"strings"
	"testing"
	"time"
)

// asleepBesideServer returns a server that has posted news while all its phones sleep.
func asleepBesideServer(s *story, count int) (server *person, phones []*person) {
	server = s.newcomer()
	server.config.Advertise = server.socketAddr()
	server.restart()
	phones = s.gather(count)
	s.wait(time.Minute)
	for _, p := range phones {
		p.sleep()
	}
	s.wait(2 * time.Second)
	server.say("news")
	return server, phones
}

// push wakes phones and has them call Sync. It returns how to ask whether all have ended, which fails the story if one
// has ended without a saved message.
func push(s *story, phones ...*person) (ended func() bool) {
	var calls []func() bool
	for _, p := range phones {
		p.wake()
		calls = append(calls, p.sync())
	}
	return func() bool {
		all := true
		for i, p := range phones {
			s.expect(!calls[i]() && !p.status().Synced || p.has(s.saved...), "phone %d is synced only with the news", p.index)
			all = all && calls[i]()
		}
		return all
	}
}

func TestPhonesThatWakeTogetherWaitForTheServer(t *testing.T) {
	t.Parallel()
	for _, count := range []int{2, 6, 60} {
		s := newStory(t, setting{phones: count + 1})
		server, phones := asleepBesideServer(s, count)
		s.cut(server)
		ended := push(s, phones...)
		s.throughout(5*time.Second, "no Sync ends", func() bool { return !ended() })
		s.heal()
		s.within(15*time.Second, "all end", ended)
	}
}

func TestAPhoneThatHasOnlyWaitedVouchesForNobody(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	server, phones := asleepBesideServer(s, 5)
	s.cut(server)
	for _, p := range phones[1:] {
		p.wake()
	}
	s.within(20*time.Second, "Sync ends among the phones alone", phones[1].sync())
	s.wait(3 * time.Second)
	ended := push(s, phones[0])
	s.throughout(5*time.Second, "a later phone waits as long", func() bool { return !ended() })
	s.expect(strings.Contains(phones[0].status().Doubt, "dialled"), "and says why")
	s.heal()
	s.within(15*time.Second, "it gets the news", ended)
}

func TestALoneServerEndsASyncPromptly(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server, phones := asleepBesideServer(s, 3)
	for _, p := range phones {
		s.within(4*time.Second, "Sync ends", push(s, p))
		p.sleep()
		s.wait(time.Second)
		s.expect(!server.status().Synced, "with no neighbour, the server does not call itself synced")
		server.say("more news")
	}
}

func TestAServerStaysAWitnessThoughItsPhonesAreKilled(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server, phones := asleepBesideServer(s, 3)
	for range 3 {
		s.within(4*time.Second, "Sync ends", push(s, phones[0]))
		phones[0].kill()
		server.say("more news")
		s.within(time.Minute, "the link ends", func() bool { return len(server.status().Neighbours) == 0 })
		phones[0].restart()
	}
}

func TestAServerThatWasCutOffFromAnotherIsNoWitness(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	other := s.newcomer()
	other.config.Advertise = other.socketAddr()
	other.restart()
	server, phones := asleepBesideServer(s, 3)
	other.hears(5*time.Second, s.saved...)
	s.cut(other)
	other.say("news from the other side")
	s.within(5*time.Minute, "the link ends", func() bool { return len(server.status().Neighbours) == 0 })
	ended := push(s, phones...)
	s.throughout(5*time.Second, "no Sync ends", func() bool { return !ended() })
	s.heal()
	s.within(15*time.Second, "all end", ended)
}

func TestARestartedServerBecomesAWitnessThoughPhonesOnlyVisit(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server, phones := asleepBesideServer(s, 3)
	server.kill()
	server.restart()
	for range 8 {
		phones[0].wake()
		s.wait(2 * time.Second)
		phones[0].sleep()
		s.wait(5 * time.Second)
	}
	s.within(4*time.Second, "Sync ends", push(s, phones[1]))
}

func TestAServerThatHasSleptAloneIsNoWitness(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server, phones := asleepBesideServer(s, 3)
	server.sleep()
	s.cut(phones[0])
	phones[0].wake()
	phones[0].say("news from a phone")
	server.wake()
	ended := push(s, phones[1])
	s.throughout(6*time.Second, "Sync does not end", func() bool { return !ended() })
	s.heal()
	s.within(15*time.Second, "it ends with both", ended)
}

func TestARecoveringServerEndsNoSync(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	server, ann, bob := s.trio()
	s.wait(time.Minute)
	bob.sleep()
	backup := server.archive()
	server.hears(5*time.Second, ann.say("news"))
	ann.sleep()
	server.restore(backup)
	ended := push(s, bob)
	s.throughout(3*time.Minute, "Sync does not end", func() bool { return !ended() })
	s.expect(strings.Contains(bob.status().Doubt, "recovering"), "Bob is told why")
	ann.wake()
	s.within(time.Minute, "it ends once Ann is back", ended)
}

func TestEitherAppsGiveUpEndsTheWaitBesideARecoveringServer(t *testing.T) {
	t.Parallel()
	for _, giver := range []int{0, 1} {
		s := newStory(t, setting{})
		server, bob, gone := s.trio()
		gone.kill()
		bob.giveUpMissing() // says nothing of a later loss
		server.restore(server.archive())
		s.wait(30 * time.Second)
		ended := bob.sync()
		s.throughout(10*time.Minute, "Sync does not end", func() bool { return !ended() })
		s.people[giver].giveUpMissing()
		s.within(15*time.Second, "it ends", ended)
	}
}

func TestTheOnlyOtherMemberSyncsBesideARecoveryIfItHasStayedOnline(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	backup := alice.archive()
	bob.hears(5*time.Second, alice.say("news"))
	alice.restore(backup)
	s.within(15*time.Second, "Sync ends", bob.sync())
	s.expect(alice.status().Recovering != "", "she is still recovering")
}

func TestASleeperCannotKnowThatARecoveringServerIsEverybody(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	server, bob := s.pair()
	bob.sleep()
	backup := server.archive()
	ann := s.join()
	s.within(time.Minute, "Ann has joined", ann.sync())
	server.hears(5*time.Second, ann.say("news"))
	ann.sleep()
	server.restore(backup)
	ended := push(s, bob)
	s.throughout(20*time.Second, "Sync does not end", func() bool { return !ended() })
	ann.wake()
	s.within(time.Minute, "it ends once Ann is back", ended)
}

func TestAHalfSentMessageHoldsUpOnlyThoseThatHaveItsSequel(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	server, ann, bob := s.trio()
	bob.sleep()
	lift := s.blackhole(server)
	photo, caption := ann.say("photo"), ann.say("caption")
	s.within(10*time.Second, "the caption is parked", func() bool { return server.status().Parked == 1 })
	ann.sleep()
	s.wait(inFlight)
	lift()
	bob.wake()
	s.within(2*searchTime, "the photo is missing", func() bool { return server.missing[photo] })
	bob.kill()
	bob.restart()
	s.within(15*time.Second, "Bob's Sync ends", bob.sync())
	s.within(15*time.Second, "and a newcomer's", s.join().sync())
	s.expect(!server.status().Synced, "the server still knows what it lacks")
	ann.wake()
	bob.hears(time.Minute, photo, caption)
}
