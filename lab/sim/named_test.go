package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestHeadThatOneAppGaveUpHoldsUpNoOtherSync(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	id, ended := namedAndGone(s, alice, bob, carol)
	s.within(searchTime, "it is reported", func() bool { return bob.missing[id] })
	bob.giveUpMissing()
	s.within(15*time.Second, "Bob's Sync ends", ended)
	s.within(15*time.Second, "Carol can sync", carol.sync())
	s.within(15*time.Second, "and so can a newcomer", s.join().sync())
	s.throughout(5*time.Minute, "Carol lacks nothing", func() bool { return len(carol.status().Missing) == 0 })
	s.within(15*time.Second, "and can still sync", carol.sync())
}

func TestHistoryThatASleeperSkippedIsNoGapForALaterStart(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = 3 * time.Second
	alice, bob := s.pair()
	bob.hears(time.Minute, alice.say("old news"))
	s.wait(time.Minute)
	s.invite.RetainAge = 0
	sleeper := s.joinFromNow()
	sleeper.sleep()
	for range 1500 {
		alice.say("news")
	}
	s.wait(time.Minute)
	newcomer := s.joinFromNow()
	alice.sleep()
	sleeper.wake()
	s.wait(5 * time.Second)
	s.within(15*time.Second, "the newcomer can sync", newcomer.sync())
	s.expect(newcomer.status().Skipped == 0, "and has no gap")
}

func TestNewcomerFromNowDoesNotStartAtAHeadThatWasGivenUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	for range 3 {
		alice.say("old news")
		s.allArrive(10 * time.Second)
	}
	id, _ := namedAndGone(s, alice, bob, carol)
	s.within(searchTime, "it is reported", func() bool { return bob.missing[id] })
	bob.giveUpMissing()
	carol.sleep()
	s.wait(time.Second)
	newcomer := s.joinFromNow()
	alice.wake()
	newcomer.hears(time.Minute, id)
	s.expect(newcomer.status().Floor <= id.Height && newcomer.status().Skipped == 0, "it has skipped only the old news")
}

// strandedAtSleeper returns a question that only a sleeping holder has, once the readers report it.
func strandedAtSleeper(s *story, limit int64) (question wire.ID, holder, first, second, third *person) {
	alice, holder := s.pair()
	s.invite.RetainBytes = limit
	first, second, third = s.trio()
	question, followUp, lift := strand(s, alice, holder)
	holder.hears(time.Second, followUp)
	alice.kill()
	holder.sleep()
	s.wait(inFlight)
	lift()
	s.within(2*searchTime, "it is missing", func() bool { return first.missing[question] && second.missing[question] })
	return question, holder, first, second, third
}

func TestGivingUpAtAMemberWithALimitIsNoConsentForOthers(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	question, holder, first, second, third := strandedAtSleeper(s, 100<<20)
	first.giveUpMissing()
	s.wait(time.Second)
	first.kill()
	first.restart()
	s.throughout(30*time.Minute, "the others wait for their own apps", func() bool { return second.status().Skipped+third.status().Skipped == 0 })
	holder.wake()
	second.hears(time.Minute, question)
}

func TestSecondMemberToGiveUpStillGetsTheMessage(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	question, holder, first, second, third := strandedAtSleeper(s, 0)
	first.giveUpMissing()
	s.wait(3 * time.Minute)
	second.giveUpMissing()
	s.wait(time.Second)
	s.expect(second.status().Floor == 0, "it has trimmed nothing")
	first.kill()
	third.kill()
	second.say("moving on")
	s.wait(time.Minute)
	holder.wake()
	second.hears(time.Minute, question)
}

// The holder's run is parked, and ends above the gap. So no summary names it, and no cite leads to it.
func TestAncestorOfAGapIsFetchedFromAMemberThatHasItParked(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = 3 * time.Second
	alice, holder := s.pair()
	s.invite.RetainAge = 0
	carol, reader := s.pair()
	reader.hears(time.Minute, alice.say("old news"))
	s.wait(time.Minute)
	sayWithout := func(author *person, others ...*person) wire.ID {
		s.blackhole(others...)
		id := author.say("news")
		s.wait(time.Second)
		return id
	}
	lost := sayWithout(alice, holder, reader)
	s.cut(reader)
	ancestor := sayWithout(alice, reader)
	s.cut(carol)
	for range 5 {
		alice.say("more")
	}
	s.within(time.Second, "the holder has parked the run", func() bool { return holder.status().Parked == 6 })
	alice.kill()
	s.cut(holder)
	s.heal(carol, reader)
	gap := sayWithout(carol, holder, reader)
	reply := carol.say("reply")
	s.within(10*time.Second, "the reader has parked the reply", func() bool { return reader.status().Parked == 1 })
	carol.kill()
	s.wait(inFlight)
	s.holes = s.holes[:0]
	s.heal()
	s.within(2*searchTime, "the gap is reported", func() bool { return reader.missing[gap] })
	s.expect(reader.missing[lost], "with what its ancestor waits for")
	reader.giveUpMissing()
	reader.hears(time.Second, ancestor, reply)
}
