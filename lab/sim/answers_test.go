package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// answer repeats a Send that answers a message, as the public API does.
func (p *person) answer(question wire.ID) (err error) {
	p.story.within(4*time.Second, "the neighbours have been asked", func() bool {
		_, err = p.begin("", "answer", question)
		return !errors.Is(err, engine.ErrAsking)
	})
	return err
}

// outlastRecord writes more messages than a member with a small limit can remember.
func outlastRecord(s *story, author, reader *person) {
	for i := range 12_000 {
		if id := author.post(fmt.Sprint(i)); i%100 == 99 {
			reader.hears(time.Minute, id)
		}
	}
	s.wait(time.Minute)
}

func TestMemberThatTrimsAsksWhetherItHasHadAnOldQuestion(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	keeper, phone := s.pair()
	s.invite.RetainBytes = 50_000
	laptop := s.join()
	old := keeper.say("an old question")
	laptop.hears(time.Minute, old)
	s.cut(phone)
	unsent := phone.say("a question that has yet to leave")
	outlastRecord(s, keeper, laptop)

	s.expect(errors.Is(laptop.answer(unsent), engine.ErrUnknownAnswer), "an answer to what the laptop has never had fails")
	s.expect(laptop.answer(old) == nil && len(laptop.status().Unverified) == 0, "one to what it has trimmed is taken, and leaves no report")

	s.heal()
	laptop.hears(2*time.Minute, unsent)
	s.expect(laptop.answer(unsent) == nil, "the question can be answered once it has come")
}

func TestAnAnswerIsRefusedWhereNobodyRemembersItsQuestion(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	away := s.join()
	s.invite.RetainBytes = 50_000
	alice, bob := s.pair()
	s.cut(away)
	first, second, third := alice.say("first"), alice.say("second"), alice.say("third")
	unsent := away.say("a question that has yet to leave")
	outlastRecord(s, alice, bob)
	refused := func(question wire.ID) bool {
		err := bob.answer(question)
		return errors.Is(err, engine.ErrForgottenAnswer) && !errors.Is(err, engine.ErrUnknownAnswer) && bob.status().Outbox == 0
	}
	s.expect(refused(unsent), "an answer to what Bob has never had is refused")
	s.expect(refused(first), "so is one to what he has had, since he cannot tell them apart")

	// A member that has not had the history at all is no witness.
	for range 5 {
		away.say("written while away")
	}
	s.heal()
	s.within(time.Minute, "all are linked", func() bool { return len(bob.status().Neighbours) == 2 })
	s.wait(time.Second)
	s.expect(refused(second), "so is one beside a member that has been away")

	s.cut(bob)
	s.expect(refused(third), "and one while the neighbours are silent")
	s.within(time.Minute, "he has no link", func() bool { return len(bob.status().Neighbours) == 0 })
	s.expect(refused(third), "and one with no neighbour")
	bob.say("the same answer, without the ID")
}

func TestAnsweringManyOldMessagesIsQuickAndReportsNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	keeper := s.join()
	s.invite.RetainBytes = 50_000
	bot, bystander := s.pair()
	outlastRecord(s, keeper, bot)
	open := slices.Clone(keeper.log[1000:1600])
	s.within(8*time.Second, "all are answered", func() bool {
		open = slices.DeleteFunc(open, func(id wire.ID) bool {
			_, err := bot.begin("", "answer", id)
			s.expect(err == nil || errors.Is(err, engine.ErrAsking), "the answer is taken: %v", err)
			return err == nil
		})
		return len(open) == 0
	})
	s.wait(time.Minute)
	s.expect(len(bot.status().Unverified)+len(bystander.status().Unverified) == 0, "nothing is unverified: %d and %d", len(bot.status().Unverified), len(bystander.status().Unverified))
}
