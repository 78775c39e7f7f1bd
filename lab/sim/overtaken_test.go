package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

// reportsOvertaken expects the status to list these messages, also after a restart.
func (p *person) reportsOvertaken(ids ...wire.ID) {
	p.story.Helper()
	for range 2 {
		p.story.wait(time.Second)
		p.story.expect(slices.Equal(p.channel.Status().Overtaken, ids), "phone %d reports %v as overtaken, and not %v", p.index, ids, p.channel.Status().Overtaken)
		p.kill()
		p.restart()
	}
}

// Until the holder is back, Ann's files and packets are the same as if it had never joined.
func TestOwnMessageThatAnUnknownHolderBringsAfterALaterOneIsReported(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		s := newStory(t, setting{seed: seed, noIntroducer: true})
		ann, bob := s.pair()
		bob.hears(time.Minute, ann.say("hello"))
		s.wait(time.Minute)
		backup := ann.archive()
		bob.kill()
		holder := s.newcomer()
		holder.invite.Members = bob.invite.Members
		holder.restart()
		forgotten := []wire.ID{ann.say("pay 5"), ann.say("pay 6"), ann.say("pay 7")}
		holder.hears(time.Minute, forgotten...)
		holder.kill()
		ann.restore(backup)
		bob.restart()
		later := ann.sayWhenFree(surveyTime+2*recoveryWait, "cancel that")
		bob.hears(time.Minute, later)
		ann.reportsOvertaken()
		holder.restart()
		ann.hears(3*time.Minute, forgotten...)
		bob.hears(time.Minute, forgotten...)
		entry, err := bob.channel.Get(forgotten[0])
		s.expect(err == nil, "Bob's log has the forgotten message: %v", err)
		inOrder := slices.Index(bob.log, forgotten[0]) < slices.Index(bob.log, later)
		s.expect(inOrder || entry.Late, "Bob reads the forgotten message first: %v, or marked late: %v; want one of the two", inOrder, entry.Late)
		ann.reportsOvertaken(forgotten...)
	}
}

// Ann has read Hal's question and answered it, and is restored while he is off and known to nobody else.
func TestAllThatARestoredPhoneHadSentOrReadIsMarked(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -10 * time.Minute} {
		s := newStory(t, setting{noIntroducer: true})
		ann, bob := s.pair()
		bob.hears(time.Minute, ann.say("hello"))
		s.wait(time.Minute)
		backup := ann.archive()
		bob.kill()
		hal := s.newcomer()
		hal.invite.Members = bob.invite.Members
		hal.restart()
		question := hal.say("shall I pay?")
		ann.hears(time.Minute, question)
		answer := ann.say("pay 5")
		hal.hears(time.Minute, answer)
		hal.kill()
		ann.skew = skew
		ann.restore(backup)
		bob.restart()
		bob.hears(time.Minute, ann.sayWhenFree(surveyTime+2*recoveryWait, "cancel that"))
		hal.restart()
		bob.hears(3*time.Minute, question, answer)
		ann.hears(time.Minute, answer)
		isLate := func(id wire.ID) bool {
			entry, err := bob.channel.Get(id)
			return err == nil && entry.Late
		}
		s.expect(isLate(answer), "with her clock off by %v, her answer is marked", skew)
		ann.reportsOvertaken(answer)
		if skew == 0 {
			s.expect(isLate(question), "his question is marked")
		} else {
			unmet.Bound(t, isLate(question), "another member's message that a phone with a slow clock has forgotten should be marked")
		}
	}
}

// Bob cannot tell these from messages that are concurrent, or that he gets in the right order.
func TestForgottenMessagesThatStillLackAMark(t *testing.T) {
	t.Parallel()
	for _, own := range []bool{false, true} {
		s := newStory(t, setting{})
		ann, bob, hal := s.trio()
		s.wait(time.Minute)
		snapshot := ann.backUp()
		bob.kill()
		author, what := hal, "another member's message that a snapshot had read"
		if own {
			author, what = ann, "its own message that a snapshot with a slow clock has forgotten"
		}
		forgotten := author.say("pay 5")
		ann.hears(time.Minute, forgotten)
		hal.hears(time.Minute, forgotten)
		hal.kill()
		if own {
			ann.skew = -10 * time.Minute
		}
		ann.restore(snapshot)
		bob.restart()
		bob.hears(time.Minute, ann.say("cancel that"))
		hal.restart()
		bob.hears(time.Minute, forgotten)
		entry, err := bob.channel.Get(forgotten)
		unmet.Bound(t, err == nil && entry.Late, "%s should be marked", what)
	}
}

func TestAReaderThatStartsAfterARestoreMarksWhatWasForgotten(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	backup := ann.archive()
	var forgotten []wire.ID
	for range 12 {
		forgotten = append(forgotten, ann.say("pay"))
	}
	bob.hears(time.Minute, forgotten...)
	bob.kill()
	ann.restore(backup)
	ann.giveUpMissing()
	ann.say("back")
	ann.say("and so on")
	s.wait(time.Minute)
	s.invite.FromNow = true
	cat := s.join()
	s.wait(time.Minute)
	cat.hears(time.Minute, ann.say("cancel all that"))
	bob.restart()
	cat.hears(3*time.Minute, forgotten[len(forgotten)-1])
	entry, err := cat.channel.Get(forgotten[len(forgotten)-1])
	s.expect(err == nil && entry.Late, "the last forgotten message is marked: %v", err)
}

func TestOwnMessageThatComesAfterAGiveUpIsReportedOnlyIfALaterOneWasWritten(t *testing.T) {
	t.Parallel()
	for _, writes := range []bool{false, true} {
		s := newStory(t, setting{})
		ann, bob := s.pair()
		s.wait(time.Minute)
		backup := ann.archive()
		first := ann.say("pay 5")
		bob.hears(time.Minute, first)
		bob.kill()
		ann.restore(backup)
		ann.giveUpMissing()
		var overtaken []wire.ID
		if writes {
			ann.say("cancel that")
			overtaken = []wire.ID{first}
		}
		bob.restart()
		ann.hears(time.Minute, first)
		ann.reportsOvertaken(overtaken...)
	}
}

func TestSnapshotReportsTheMessagesThatItHasOvertaken(t *testing.T) {
	t.Parallel()
	for _, writes := range []bool{false, true} {
		s := newStory(t, setting{})
		ann, bob := s.pair()
		bob.hears(time.Minute, ann.say("hello"))
		s.wait(time.Minute)
		snapshot := ann.backUp()
		forgotten := []wire.ID{ann.say("pay 5"), ann.say("pay 6")}
		bob.hears(time.Minute, forgotten...)
		bob.kill()
		ann.restore(snapshot)
		var overtaken []wire.ID
		if writes {
			ann.say("cancel that")
			ann.kill()
			ann.restart()
			overtaken = forgotten
		}
		bob.restart()
		ann.hears(time.Minute, forgotten...)
		bob.hears(time.Minute, ann.sayWhenFree(time.Minute, "back"))
		ann.reportsOvertaken(overtaken...)
		if writes {
			entry, err := ann.channel.Get(forgotten[0])
			s.expect(err == nil && entry.Late, "the snapshot's log marks the forgotten message late: %v, %v", entry.Late, err)
		}
	}
}

// Ann hears that Bob is leaving while he owes nothing, so he may have deleted his copy, with a farewell that was lost.
func TestLastLeaverReportsAMessageThatAnotherLeaverHadKept(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	first := ann.say("pay 5")
	s.allArrive(time.Minute)
	s.wait(time.Minute)
	s.cut(bob)
	s.wait(inFlight)
	bob.depart()
	ann.depart()
	s.wait(time.Second)
	died := bob.backUp() // as if he had died just before he deleted it
	s.heal()
	s.within(2*time.Minute, "both copies are deleted", func() bool { return ann.gone() && bob.gone() })
	s.wait(time.Second)
	bob.kill()
	cat := s.join()
	ann.comeBack()
	cat.hears(time.Minute, ann.sayWhenFree(3*searchTime, "cancel that"))
	bob.restore(died)
	ann.hears(3*time.Minute, first)
	ann.reportsOvertaken(first)
}

func TestNothingIsMarkedAfterARestoreWithAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	bob.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	backup := ann.archive()
	for _, skew := range []time.Duration{24 * time.Hour, 0} {
		ann.skew = skew
		ann.restore(backup)
		bob.hears(time.Minute, ann.sayWhenFree(surveyTime+2*recoveryWait, "back"))
		ann.kill()
		ann.restart()
		bob.hears(time.Minute, ann.sayWhenFree(time.Minute, "again")) // every story checks the marks
	}
}

func TestLogThatIsFetchedAgainHasNothingOvertaken(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	for range 3 {
		bob.hears(time.Minute, ann.sayWhenFree(surveyTime+recoveryWait, "hello"))
		s.wait(time.Minute)
		ann.recoverFromDamage()
		bob.hears(time.Minute, ann.say("again"))
		ann.quit()
		ann.comeBack()
	}
	ann.reportsOvertaken()
}
