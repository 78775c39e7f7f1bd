package sim

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// No head of the holder's leads to the questions, since Bob has what follows each.
func TestAllThatWasGivenUpComesFromAHolderThatReturnsMuchLater(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		s := newStory(t, setting{seed: seed})
		people := s.gather(4)
		alice, bob, holder, bystander := people[0], people[1], people[2], people[3]
		var questions []wire.ID
		for range 12 {
			s.blackhole(bob, bystander)
			questions = append(questions, alice.say(strings.Repeat("?", 5000)))
			s.wait(time.Second)
			holder.hears(time.Minute, alice.say("a follow-up"))
			s.wait(time.Second)
		}
		s.within(time.Minute, "Bob has the follow-ups", func() bool { return bob.status().Parked == len(questions) })
		alice.kill()
		holder.kill()
		s.wait(inFlight)
		for i := range s.holes {
			clear(s.holes[i].ends)
		}
		s.within(4*searchTime, "the questions are missing", func() bool { return len(bob.status().Missing) == len(questions) })
		bob.giveUpMissing()
		bystander.kill() // or it would fetch them for itself, and name them
		s.wait(time.Hour)
		holder.restart()
		bob.hears(time.Minute, questions...)
	}
}

// This is why Carol cannot follow Bob's giving up: she cannot tell that Alice is only away.
func TestOneMembersGivingUpReordersNothingAtAnother(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	question, followUp, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	s.within(searchTime, "the question is missing", func() bool { return bob.missing[question] })
	bob.giveUpMissing()
	bob.hears(time.Second, followUp)
	reply := bob.say("a reply to the follow-up")
	s.wait(time.Hour)
	s.expect(carol.missing[question] && !carol.has(reply) && bob.state(reply) == engine.StateSaved, "the reply waits, and both apps can see that")

	alice.restart()
	carol.hears(2*time.Minute, question, followUp, reply)
	s.expect(lateCount(carol) == 0 && carol.status().Skipped == 0, "Carol has all three in order, with no gap")
}

// A message that never spread stays missing for hours. That is no wait for trimmed history, so the next gap gets a full search.
func TestOldMissingMessageShortensNoLaterSearch(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	gone, keeper := s.pair()
	s.invite.RetainBytes = storageCap
	alice, phone := s.pair()
	question, followUp, _ := strand(s, gone)
	gone.kill()
	s.forget(question, followUp)
	s.within(searchTime, "the question is missing", func() bool { return phone.missing[question] })
	for range 100 {
		phone.hears(time.Minute, alice.say(strings.Repeat("x", storageCap/50)))
	}
	s.wait(longerThanEveryTimeout)

	s.cut(phone)
	last := overrun(s, alice)
	keeper.hears(time.Minute, last)
	s.wait(time.Minute)
	keeper.kill()
	s.heal()
	s.within(time.Minute, "the phone is back", func() bool { return len(phone.status().Neighbours) > 0 })
	s.wait(15 * time.Second)
	keeper.restart()
	phone.hears(2*time.Minute, last)
	s.expect(phone.status().Skipped == 0, "it has waited for the keeper")
}

// Dave has missed the follow-up, and his only neighbour has it parked. He is owed it once some member has delivered it.
func TestParkedMessageIsNamedOnlyOnceSomeMemberHasDeliveredIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(4)
	alice, bob, carol, dave := people[0], people[1], people[2], people[3]
	dave.kill()
	lift := s.blackhole(people[1:]...)
	question, followUp := alice.say("question"), alice.say("follow-up")
	s.within(10*time.Second, "the follow-up is parked", func() bool { return bob.status().Parked+carol.status().Parked == 2 })
	alice.kill()
	s.wait(5 * time.Second)
	lift()
	s.reaches = func(from, to int) bool {
		return from != carol.index && to != carol.index || from != dave.index && to != dave.index
	}
	dave.restart()
	s.wait(3 * searchTime)
	s.expect(bob.missing[question] && dave.status().Synced, "Bob's trouble stays his own")

	carol.giveUpMissing()
	s.within(3*searchTime, "Dave reports the question", func() bool { return dave.missing[question] })
	dave.giveUpMissing()
	dave.hears(time.Second, followUp)
}

func TestEveryParkedBranchIsNamedInTheEnd(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 23, noLoss: true})
	people := s.gather(23)
	bob, carol, dave, authors := people[0], people[1], people[2], people[3:]
	dave.kill()
	for i, author := range authors {
		s.blackhole(except(people, author)...)
		author.say("question")
		author.say("follow-up")
		s.within(time.Minute, "it is parked", func() bool { return min(bob.status().Parked, carol.status().Parked) == i+1 })
		author.kill()
	}
	s.within(3*searchTime, "all are missing", func() bool { return len(carol.status().Missing) == len(authors) })
	s.reaches = func(from, to int) bool {
		return from != carol.index && to != carol.index || from != dave.index && to != dave.index
	}
	dave.restart()
	carol.giveUpMissing()
	s.within(2*time.Hour, "Dave has parked every follow-up", func() bool { return dave.status().Parked == len(authors) })
}

// A copy that was put back gives up 80 gaps. One of its own messages is parked among them, and the log refuses that for one commit.
func TestSeedInWhichTheLogRefusesAMessageBetweenTwoGaps(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, MockCiphers: true}).Try(budgeted(t), 13000412); err != nil {
		t.Error(err)
	}
}
