package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/unmet"
)

// unseenPost is a server, four writers and Bob. The writers confirm a message while something keeps it from the server.
type unseenPost struct {
	*story
	server, bob *person
	writers     []*person
}

// newUnseenPost returns them, with the phones asleep and all up to date.
func newUnseenPost(s *story) unseenPost {
	server, phones := asleepBesideServer(s, 5)
	s.within(10*time.Second, "all sync", push(s, phones...))
	s.wait(time.Minute)
	for _, p := range phones {
		p.sleep()
	}
	s.wait(time.Minute)
	return unseenPost{s, server, phones[0], phones[1:]}
}

// write has the writers go, in some way, as soon as their message is confirmed.
func (u unseenPost) write(leave func(*person)) {
	for _, p := range u.writers {
		p.wake()
	}
	id := u.writers[0].say("the party is off")
	u.within(20*time.Second, "it is confirmed", u.writers[0].allAre(engine.StateConfirmed, id))
	for _, p := range u.writers {
		leave(p)
	}
	u.expect(!u.server.has(id), "the server lacks it")
}

// expectNoVouching has Bob sync twice: while the writers are away, and once one of them has met the server.
func (u unseenPost) expectNoVouching(comeBack func(*person)) {
	u.bob.wake()
	u.within(20*time.Second, "Bob's Sync ends", u.bob.sync())
	u.expect(!u.bob.channel.IsWitness(u.bob.clock), "it ends by nobody")
	u.bob.sleep()
	comeBack(u.writers[0])
	u.wait(time.Minute)
	u.writers[0].sleep()
	u.within(5*time.Second, "his next Sync ends", push(u.story, u.bob))
	u.expect(u.bob.channel.IsWitness(u.bob.clock), "it ends by neighbours")
}

func TestAServerThatMissedAConfirmedMessageAssuresNobody(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(unseenPost){
		"a short cut": func(u unseenPost) {
			u.cut(u.server)
			u.write((*person).sleep)
		},
		"a long cut, hours ago": func(u unseenPost) {
			u.cut(u.server)
			u.write((*person).sleep)
			u.wait(2 * time.Minute)
			u.heal()
			u.wait(8 * time.Hour)
		},
		"nothing reaches it": func(u unseenPost) {
			u.reaches = func(_, to int) bool { return to != u.server.index }
			u.write((*person).sleep)
		},
		"nothing leaves it": func(u unseenPost) {
			u.reaches = func(from, _ int) bool { return from != u.server.index }
			u.write((*person).sleep)
		},
		"a freeze": func(u unseenPost) {
			u.server.pause(true)
			u.cut(u.server)
			u.write((*person).sleep)
			u.server.pause(false)
			u.heal()
			u.wait(time.Minute)
		},
		"a restart of the introducer": func(u unseenPost) {
			u.cut(u.server)
			u.write((*person).sleep)
			u.restartIntroducer()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnseenPost(newStory(t, setting{noLoss: true}))
			fault(u)
			u.heal()
			u.reaches = nil
			u.wait(5 * time.Second)
			u.expectNoVouching((*person).wake)
		})
	}
}

func TestACutOfASecondUnderLinkedWritersIsNoticed(t *testing.T) {
	t.Parallel()
	u := newUnseenPost(newStory(t, setting{noLoss: true}))
	u.within(10*time.Second, "the writers sync", push(u.story, u.writers...))
	u.wait(time.Minute)
	u.cut(u.server)
	u.write((*person).kill)
	u.wait(time.Second)
	u.heal()
	u.expectNoVouching((*person).restart)
}

func TestEitherOfTwoIntroducersTellsOfAConfirmedMessage(t *testing.T) {
	t.Parallel()
	for missed := range 2 {
		s := newStory(t, setting{noLoss: true})
		introducers := []*host{s.introducer(), s.world.hosts[11]}
		(&introducerProgram{host: introducers[1], entropy: rand.NewChaCha8([32]byte{2})}).start()
		s.invite.Introducers = append(s.invite.Introducers, introducers[1].socketAddr())
		u := newUnseenPost(s)
		s.cut(u.server)
		s.reaches = func(_, to int) bool { return to != introducers[missed].index }
		u.write((*person).sleep)
		s.heal()
		s.reaches = nil
		u.expectNoVouching((*person).wake)
	}
}

// Nobody that is awake has a trace of the message, so this looks just like a restart with no cut.
func TestASyncLongAfterTheIntroducerHasLostItsNotices(t *testing.T) {
	t.Parallel()
	u := newUnseenPost(newStory(t, setting{noLoss: true}))
	u.cut(u.server)
	u.write((*person).sleep)
	u.restartIntroducer()
	u.heal()
	u.wait(2 * time.Minute)
	u.bob.wake()
	u.within(20*time.Second, "Bob's Sync ends", u.bob.sync())
	unmet.Bound(t, !u.bob.channel.IsWitness(u.bob.clock), "a Sync ends by neighbours without a confirmed message")
}

func TestACutInWhichNobodyWroteDelaysNoSync(t *testing.T) {
	t.Parallel()
	u := newUnseenPost(newStory(t, setting{noLoss: true}))
	u.cut(u.server)
	push(u.story, u.writers...)
	u.wait(10 * time.Second)
	for _, p := range u.writers {
		p.sleep()
	}
	u.heal()
	u.within(5*time.Second, "Bob's Sync ends", push(u.story, u.bob))
	u.expect(u.bob.channel.IsWitness(u.bob.clock), "it ends by neighbours")
}

func TestNoticesOfHistoryThatANewcomerNeverGetsDelayNoSync(t *testing.T) {
	t.Parallel()
	for _, trimmed := range []bool{false, true} {
		s := newStory(t, setting{noLoss: true})
		server, phones := asleepBesideServer(s, 4)
		s.within(10*time.Second, "all sync", push(s, phones...))
		for range 3 {
			for _, p := range phones { // concurrent, and of several heights
				p.post("old news")
			}
			phones[0].say("and more")
			s.wait(2 * time.Second)
		}
		s.allArrive(time.Minute)
		join := s.joinFromNow
		if trimmed {
			for _, p := range s.people {
				p.retain(0, time.Minute)
			}
			s.wait(10 * time.Minute)
			join = s.join
		}
		for _, p := range phones {
			p.sleep()
		}
		newcomer := join()
		s.wait(2 * time.Minute)
		newcomer.sleep()
		s.wait(time.Minute)
		newcomer.wake()
		s.within(5*time.Second, "the newcomer's Sync ends", newcomer.sync())
		s.expect(newcomer.channel.IsWitness(newcomer.clock) && server.channel.IsWitness(server.clock), "it ends by neighbours")
	}
}
