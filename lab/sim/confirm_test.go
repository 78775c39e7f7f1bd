package sim

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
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
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(6)
	alice := people[0]
	lift := s.blackhole(people[3:]...)
	id := alice.say("only two can get this, at first")
	s.throughout(5*time.Second, "it is not confirmed", func() bool { return alice.state(id) == engine.StateSaved })
	s.expect(s.holders(alice, id) == 2, "two have it")
	lift()
	s.within(time.Minute, "it is confirmed", func() bool { return alice.state(id) == engine.StateConfirmed })
	s.expect(s.holders(alice, id) >= 3, "three have it")

	s.blackhole(people[3:]...)
	id = alice.say("only two can ever get this")
	s.throughout(10*time.Second, "the others are waited for", func() bool { return alice.state(id) == engine.StateSaved })
	s.within(5*time.Second, "two are enough in the end", func() bool { return alice.state(id) == engine.StateConfirmed })
	s.expect(s.holders(alice, id) == 2, "two have it")
}

// One of four members has a full disk, and is online or switched off.
func TestOneFullDiskDoesNotSilenceTheOthers(t *testing.T) {
	t.Parallel()
	for _, online := range []bool{true, false} {
		s := newStory(t, setting{})
		people := s.gather(4)
		alice, full := people[0], people[3]
		alice.say("hello")
		s.allArrive(10 * time.Second)
		full.disk.SetFull(true)
		if !online {
			full.kill()
		}
		for i := range 300 {
			_, err := alice.send("", strings.Repeat("x", 60_000))
			s.expect(!errors.Is(err, engine.ErrFull), "message %d is taken, with %d read by Bob: %v", i, len(people[1].log), err)
			s.wait(5 * time.Second)
			s.expect(alice.status().Outbox <= 3, "no message waits for much more than 10 s")
		}
	}
}

func TestFewerConfirmOnlyAfterTheOthersHaveBeenDialled(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestReceiptOfAPhoneThatHasSinceBeenWipedDoesNotCount(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(4)
	alice, wiped := people[0], people[1]
	s.wait(time.Minute)
	people[3].pause(true)
	id := alice.say("hello")
	wiped.hears(time.Second, id)
	s.wait(time.Second)
	wiped.restore(emptyPhone())
	s.throughout(7*time.Second, "two phones are no quorum", func() bool { return alice.state(id) == engine.StateSaved })
	s.expect(wiped.has(id), "the wiped phone has it again")
}

func TestConfirmedMessageStaysConfirmedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]func(*person, wire.ID) bool{
		"its state":  func(p *person, id wire.ID) bool { return p.channel.State(id) == engine.StateConfirmed },
		"the status": func(p *person, _ wire.ID) bool { return p.status().Outbox == 0 },
		"the outbox": func(p *person, _ wire.ID) bool { return len(p.channel.Outbox(wire.ID{}, 1)) == 0 },
	} {
		s := newStory(t, setting{})
		alice, bob := s.pair()
		alice.say("hello")
		s.allArrive(10 * time.Second)
		id := alice.say("the last")
		for waited := 0; !told(alice, id); waited++ {
			s.expect(waited < 20_000, "it is confirmed")
			s.wait(time.Millisecond)
		}
		alice.kill()
		bob.kill()
		alice.disk.PowerLoss(nil)
		alice.restart()
		s.expect(alice.channel.State(id) == engine.StateConfirmed, "it stays confirmed once %s has said so", name)
	}
}

// An author has thousands of stranded messages, and a few reach a member just after that has refused them.
func TestSeedInWhichStrandedMessagesArriveJustAfterTheirRefusal(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, Overrun: true, MockCiphers: true}).Try(budgeted(t), 15043007); err != nil {
		t.Fatal(err)
	}
}
