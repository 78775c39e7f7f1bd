package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestASyncGoesOnDiallingAServer(t *testing.T) {
	t.Parallel()
	for away, returns := range map[time.Duration]bool{14 * time.Second: true, 20 * time.Second: false} {
		s := newStory(t, setting{noLoss: true})
		server, phones := asleepBesideServer(s, 2)
		s.cut(server)
		phones[0].wake()
		phones[1].wake()
		p, synced := phones[0], phones[0].sync()
		ended := func() bool { return synced() && !p.channel.AwaitsServer() }
		s.throughout(14*time.Second, "it waits", func() bool { return !ended() })
		s.wait(away - 14*time.Second)
		s.expect(ended() != returns && !p.channel.IsWitness(p.clock), "it ends in time, and nobody has vouched")
		if s.heal(); returns {
			s.within(4*time.Second, "it ends", ended)
			s.expect(p.has(s.saved...), "it has the news")
		}
	}
}

func TestAServerThatWasCutOffVouchesForNobody(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server := s.newcomer()
	server.config.Advertise = server.socketAddr()
	server.restart()
	bob, ann, cay := s.trio()
	s.within(15*time.Second, "the server is a witness", func() bool { return server.channel.IsWitness(server.clock) })
	bob.sleep()
	for _, p := range []*person{ann, cay} { // so that it takes neither for another server
		p.sleep()
	}
	s.wait(time.Second)
	s.cut(server)
	ann.wake()
	cay.wake()
	ann.say("news")
	s.wait(15 * time.Minute)
	s.cut(server, bob)
	bob.wake()
	bob.sync()
	s.within(5*time.Second, "Bob has reached it", func() bool { return len(server.status().Neighbours) > 0 })
	s.expect(!server.channel.IsWitness(server.clock), "it is no witness")
}

func TestAServerVouchesAgainAWhileAfterItsIntroducerIsBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server, phones := asleepBesideServer(s, 2)
	s.cut(server)
	s.wait(3 * time.Minute)
	s.heal()
	s.wait(90 * time.Second)
	s.within(5*time.Second, "a Sync ends", push(s, phones[0]))
}

func TestAServerThatWasCutOffVouchesOnceItHasMetEachMember(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	server, phones := asleepBesideServer(s, 3)
	s.cut(server)
	s.wait(3 * time.Minute)
	s.heal()
	s.wait(15 * time.Second)
	for i, p := range phones {
		p.wake()
		p.sync()
		s.wait(3 * time.Second)
		s.expect(server.channel.IsWitness(server.clock) == (i == len(phones)-1), "only the last phone makes it a witness: it has met %d", i+1)
		p.sleep()
		s.wait(time.Second)
	}
	s.within(5*time.Second, "a Sync ends", push(s, phones[0]))
}

func TestAMessageThatHasReturnedIsInTheOutbox(t *testing.T) {
	t.Parallel()
	s, people, ids := forgotten(t, 3, (*person).backUp)
	ann := people[0]
	ann.hears(5*time.Second, ids...)
	s.throughout(3*time.Second, "it is listed and counted", func() bool {
		listed := ann.channel.Outbox(ids[0], 1)
		return ann.status().Outbox == 3 && len(ann.channel.Outbox(wire.ID{}, 10)) == 3 && len(listed) == 1 && listed[0].ID == ids[1]
	})
	s.within(time.Minute, "it is confirmed", ann.allAre(engine.StateConfirmed, ids...))
	s.expect(ann.status().Outbox == 0, "the outbox is empty")
}
