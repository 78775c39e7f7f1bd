package sim

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// holders counts the others that have read a message, and so have it on disk.
func (s *story) holders(author *person, id wire.ID) (count int) {
	for _, p := range except(s.people, author) {
		if p.has(id) {
			count++
		}
	}
	return count
}

// This is the test that a quorum of one or two fails.
func TestConfirmationTakesAQuorumOfThree(t *testing.T) {
	s := newStory(t, setting{})
	people := s.gather(6)
	alice := people[0]
	lift := s.blackhole(people[3:]...)
	id := alice.say("only two can get this")
	s.throughout(time.Minute, "it is not confirmed", func() bool { return alice.state(id) == engine.StateSaved })
	s.expect(s.holders(alice, id) == 2, "two have it")
	lift()
	s.within(time.Minute, "it is confirmed", func() bool { return alice.state(id) == engine.StateConfirmed })
	s.expect(s.holders(alice, id) >= 3, "three have it")
}

func TestFewerConfirmOnlyAfterTheOthersHaveBeenDialled(t *testing.T) {
	s := newStory(t, setting{})
	people := s.gather(8)
	alice := people[0]
	s.wait(10 * time.Second)
	near := people[slices.IndexFunc(people, func(p *person) bool { return p.node.Key() == alice.status().Neighbours[0].Key })]
	s.cut(alice)
	id := alice.say("hello")
	s.throughout(time.Minute, "nobody's receipt confirms nothing", func() bool { return alice.state(id) == engine.StateSaved })
	alice.kill()
	s.cut(alice, near)
	alice.restart()
	s.throughout(10*time.Second, "one receipt is not enough", func() bool { return alice.state(id) == engine.StateSaved })
	s.within(time.Minute, "it is in the end", func() bool { return alice.state(id) == engine.StateConfirmed })
	s.expect(near.has(id), "the one has it")
}

func TestNewcomerIsNotConfirmedByItsOnlyLinkInALargerChannel(t *testing.T) {
	s := newStory(t, setting{noIntroducer: true})
	people := s.gather(5)
	alice := s.newcomer()
	alice.invite.Members = []netip.AddrPort{people[0].socketAddr()}
	s.reaches = func(from, to int) bool { return from != alice.index && to != alice.index || from == 0 || to == 0 }
	alice.restart()
	id := alice.say("hello")
	s.throughout(10*time.Second, "it waits for further members", func() bool { return alice.state(id) == engine.StateSaved })
	s.within(time.Minute, "but not for ever", func() bool { return alice.state(id) == engine.StateConfirmed })
}

func TestTwoFoldersWithOneKeyConfirmEachOther(t *testing.T) {
	s := newStory(t, setting{})
	phone := s.join()
	tablet := s.newcomer()
	tablet.keySeed = phone.keySeed
	tablet.restore(phone.backUp())
	phone.say("from the phone")
	tablet.say("from the tablet")
	s.allArrive(20 * time.Second)
}

func TestSendFailsUnlessTheLogHasWhatItAnswers(t *testing.T) {
	s := newStory(t, setting{})
	alice, bob := s.pair()
	first := alice.say("first")
	bob.hears(5*time.Second, first)
	backup := bob.backUp()
	question := alice.say("question")
	bob.hears(5*time.Second, question)
	s.cut(bob)
	bob.restore(backup)
	answer := func(ids ...wire.ID) (err error) {
		bob.do(func() { _, _, err = bob.channel.Send(bob.clock, "", []byte("answer"), ids...) })
		return err
	}
	s.expect(errors.Is(answer(first, question), engine.ErrUnknownAnswer) && bob.status().Outbox == 0, "an answer to what was lost fails")
	bob.saving++
	own := bob.say("aside")
	s.expect(answer(first, own) == nil, "one to what he has or wrote succeeds, offline too")
}
