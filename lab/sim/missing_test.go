package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// searchTime is more than a search of a whole channel takes.
const searchTime = time.Minute

// strand has Alice ask a question that only she and the holders get, and then follow it up. All
// the others park the follow-up. The question passes again once lift is called.
func strand(s *story, alice *person, holders ...*person) (question, followUp wire.ID, lift func()) {
	s.Helper()
	others := except(s.people, append(holders, alice)...)
	lift = s.blackhole(others...)
	question, followUp = alice.say("question"), alice.say("follow-up")
	s.within(10*time.Second, "the others have parked the follow-up", func() bool {
		return every(others, func(p *person) bool { return p.status().Parked == 1 })
	})
	return question, followUp, lift
}

// inFlight outlasts the packets that a phone sent before it died or was cut off, which may hold a copy.
const inFlight = 500 * time.Millisecond

func TestMissingIsRaisedWhenEveryCopyIsGoneAndWithdrawnWhenOneTurnsUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(8)
	alice, others := people[0], people[1:]
	question, followUp, lift := strand(s, alice)
	backup := alice.backUp()
	alice.kill() // her phone falls into the sea
	s.forget(question, followUp)
	s.wait(inFlight)
	lift()

	s.chatter(2, others...)
	s.within(searchTime, "all are told that the question is missing", func() bool {
		return every(others, func(p *person) bool { return p.missing[question] })
	})
	s.wait(2 * searchTime)
	s.hush()
	s.allArrive(5 * time.Second)
	for _, p := range others {
		blocked := p.channel.Blocked(10)
		s.expect(p.alarms == 1 && slices.Equal(p.status().Missing, []wire.ID{question}), "phone %d was told once", p.index)
		s.expect(!p.has(followUp) && len(blocked) == 1 && blocked[0].ID == followUp, "the follow-up is shown as blocked, and not delivered")
		s.expect(p.slowestWait() < 3*time.Second, "other messages flowed throughout: %v", p.slowestWait())
	}

	alice.restore(backup)
	s.within(searchTime, "the finding is withdrawn, and both messages are read", func() bool {
		return every(others, func(p *person) bool {
			return !p.missing[question] && len(p.status().Missing) == 0 && p.has(question, followUp)
		})
	})
}

func TestMissingIsRaisedBehindALongPileAndHoldsUpNoOtherAuthor(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(5)
	alice, others := people[0], people[1:]
	question, _, lift := strand(s, alice)
	for i := range 300 {
		alice.say(fmt.Sprint("and another thing ", i))
	}
	s.within(time.Minute, "the others have parked them all", func() bool {
		return every(others, func(p *person) bool { return p.status().Parked == 301 })
	})
	alice.kill()
	s.saved = nil
	s.wait(inFlight)
	lift()

	s.chatter(2, others...)
	s.within(searchTime, "all are told that the question is missing", func() bool {
		return every(others, func(p *person) bool { return p.missing[question] })
	})
	s.wait(searchTime)
	s.hush()
	s.allArrive(5 * time.Second)
	for _, p := range others {
		s.expect(p.alarms == 1 && !p.status().CatchingUp, "phone %d was told once, and does not claim to be catching up", p.index)
		s.expect(p.slowestWait() < 5*time.Second, "other messages flowed throughout: %v", p.slowestWait())
	}
}

// Once the message can pass, each member must ask its neighbour as soon as that has it, however old the gap is.
func TestMissingIsNotRaisedWhileOneFarMemberHoldsTheMessage(t *testing.T) {
	t.Parallel()
	for seed := range int64(6) {
		farMemberHoldsTheMessage(newStory(t, setting{seed: seed, noIntroducer: true, noLoss: true}))
	}
}

func farMemberHoldsTheMessage(s *story) {
	const members = 10
	// Each member can reach only the next on each side, and Alice is at one end.
	s.reaches = func(from, to int) bool { return from-to == 1 || to-from == 1 }
	alice := s.join()
	for i := 1; i < members; i++ {
		p := s.newcomer()
		p.invite.Members = []netip.AddrPort{s.people[i-1].socketAddr()}
		p.restart()
		s.within(10*time.Minute, "the line is joined up", func() bool { return len(p.status().Neighbours) > 0 })
	}
	line := s.people
	question, followUp, lift := strand(s, alice)

	s.chatter(0.2, line[1:]...)
	s.throughout(5*searchTime, "nobody calls it missing", func() bool {
		return every(line, func(p *person) bool { return p.alarms == 0 })
	})
	s.hush()
	lift()
	line[members-1].hears(searchTime, question, followUp)
	s.allArrive(10 * time.Second)
}

func TestMessageThatOnlyTheOtherSideOfAPartitionHoldsIsMissingUntilItHeals(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(8)
	alice, bob, others := people[0], people[1], people[2:]
	question, _, lift := strand(s, alice, bob)
	s.cut(alice, bob)
	s.wait(inFlight)
	lift()
	s.within(2*searchTime, "the larger side is told", func() bool {
		return every(others, func(p *person) bool { return p.missing[question] })
	})

	s.heal()
	s.allArrive(2 * time.Minute)
	s.expect(every(others, func(p *person) bool { return !p.missing[question] }), "the finding is withdrawn")
}
