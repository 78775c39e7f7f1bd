package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestAllWhoLeftInTurnWriteAgainOnceAllAreBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, cat := s.trio()
	people := []*person{ann, bob, cat}
	for i, p := range people {
		if p != cat {
			last := p.say("my last word")
			for _, reader := range people[i:] {
				reader.hears(time.Minute, last)
			}
		}
		p.quit()
	}
	for _, p := range []*person{cat, bob, ann} {
		p.comeBack()
	}
	s.within(3*searchTime, "none is recovering", func() bool {
		return every(people, func(p *person) bool { return p.status().Recovering == "" && len(p.status().Missing) == 0 })
	})
	for _, p := range people {
		s.within(time.Minute, "it is confirmed", p.allAre(engine.StateConfirmed, p.say("hello again")))
	}
}

// Kim alone holds Ann's last message, and is off when Ann joins again. Nat knows of Kim.
func TestMemberThatJoinsAgainWaitsForAnAbsentHolderOfAHeadThatLooksGone(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"it has expired here", "the neighbour is from now", "she was once the last to leave"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			kim, ann := s.join(), s.newcomer()
			if way == "it has expired here" {
				ann.invite.RetainAge = time.Minute
			}
			ann.restart()
			if way == "she was once the last to leave" {
				ann.hears(time.Minute, kim.post("history"))
				kim.quit()
				ann.quit()
				clear(s.said) // it binds nobody
				kim.comeBack()
				ann.comeBack()
				s.within(3*searchTime, "both have recovered", func() bool { return kim.status().Recovering+ann.status().Recovering == "" })
			}
			s.cut(ann)
			nat := s.newcomer()
			if nat.invite.FromNow = way == "the neighbour is from now"; nat.invite.FromNow {
				for range 5 {
					kim.say("before his start")
				}
			}
			nat.restart()
			s.wait(time.Minute)
			nat.kill()
			first := ann.say("pay 5")
			s.heal()
			s.within(2*time.Minute, "it is confirmed", ann.allAre(engine.StateConfirmed, first))
			s.wait(5 * time.Minute)
			ann.quit()
			kim.kill()
			nat.restart()
			ann.comeBack()
			s.throughout(5*time.Minute, "Send is refused", ann.isBusy)
			kim.restart()
			nat.hearsInOrder(2*time.Minute, first, ann.sayWhenFree(3*searchTime, "cancel that"))
		})
	}
}

// Bob has said that he leaves, but his last words keep his copy. His member list tells Ann so.
func TestLastLeaverThatJoinsAgainWhileAnotherThatHasTheLogIsAway(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	first := ann.say("pay 5")
	s.allArrive(time.Minute)
	s.cut(bob)
	s.wait(inFlight)
	bob.say("bye")
	bob.depart()
	ann.depart()
	s.heal()
	s.within(2*time.Minute, "Ann's copy is deleted", ann.gone)
	s.wait(time.Second)
	s.expect(!bob.gone(), "Bob's is not")
	bob.kill()
	cat := s.join()
	ann.comeBack()
	s.throughout(3*searchTime, "she waits for the member that holds her last message", ann.isBusy)
	bob.restart()
	cat.hearsInOrder(2*time.Minute, first, ann.sayWhenFree(3*time.Minute, "cancel that"))
}

// Bob's farewell or goodbye takes back what his member list has said. If both are lost she cannot know, and waits until GiveUp.
func TestLastLeaverThatJoinsAgainDoesNotWaitForAnotherThatHasDiscardedTheLog(t *testing.T) {
	t.Parallel()
	for run := range int64(32) {
		s := newStory(t, setting{seed: run / 2, noLoss: run%2 == 0})
		ann, bob, cat := s.trio()
		ann.say("pay 5")
		s.allArrive(time.Minute)
		s.wait(time.Minute)
		s.cut(bob)
		s.cut(cat)
		s.wait(inFlight)
		bob.say("bye")
		bob.depart()
		ann.depart()
		cat.depart()
		s.heal(bob)
		s.wait(10 * time.Second)
		s.expect(!ann.gone() && bob.discard() == nil, "Bob discards his copy while Ann waits for Cat")
		s.heal()
		s.within(2*time.Minute, "the other copies are deleted", func() bool { return ann.gone() && cat.gone() })
		s.wait(time.Second)
		s.join()
		ann.comeBack()
		ann.sayWhenFree(3*searchTime, "back")
	}
}

// comesBackToAStranger has Ann join again while Kim, who alone keeps her message, is off. Nobody in reach has heard of Kim.
func comesBackToAStranger(t *testing.T, expires bool) (s *story, ann, kim, stranger *person) {
	s = newStory(t, setting{})
	kim, ann = s.join(), s.newcomer()
	ann.invite.RetainAge = time.Hour
	if expires {
		ann.invite.RetainAge = time.Minute
	}
	ann.restart()
	kim.hears(time.Minute, ann.say("pay 5"))
	s.wait(10 * time.Minute)
	ann.quit()
	kim.kill()
	s.wait(longerThanEveryTimeout)
	stranger = s.join()
	ann.comeBack()
	s.wait(3 * searchTime)
	s.expect(ann.status().Recovering != "", "she may not write, since that would not follow her last message")
	return s, ann, kim, stranger
}

func TestMemberThatJoinsAgainWhileNobodyInReachKnowsTheHolderOfItsExpiredHead(t *testing.T) {
	t.Parallel()
	for _, expires := range []bool{true, false} {
		s, ann, kim, stranger := comesBackToAStranger(t, expires)
		ann.kill()
		ann.restart()
		s.throughout(5*time.Minute, "Send is refused", ann.isBusy)
		kim.restart()
		stranger.hearsInOrder(2*time.Minute, kim.log[0], ann.sayWhenFree(3*searchTime, "cancel that"))
	}
}

func TestGiveUpEndsTheWaitForAHolderThatNobodyKnows(t *testing.T) {
	t.Parallel()
	s, ann, _, stranger := comesBackToAStranger(t, true)
	ann.giveUpMissing()
	stranger.hears(time.Minute, ann.sayWhenFree(recoveryWait, "back"))
	s.expect(len(stranger.channel.Settings().MemberList.Members) == 1, "the stranger has only her on its roll")
}

// recoversAfterManyHaveLeft has Ann leave and be backed up, and be restored once Bob's member list has no room to say that Cat has
// left. It reports whether her recovery ends.
func recoversAfterManyHaveLeft(t *testing.T, set setting) bool {
	s := newStory(t, set)
	bob, cat, ann := s.trio()
	bob.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	ann.quit()
	backup := ann.archive()
	cat.quit()
	for range 30 {
		cat.comeBack()
		s.wait(time.Minute)
		cat.quit()
	}
	ann.restore(backup)
	s.wait(10 * time.Minute)
	return ann.status().Recovering == ""
}

func TestRestoredLeaverDoesNotWaitForAMemberThatLeftLongAgo(t *testing.T) {
	t.Parallel()
	if !recoversAfterManyHaveLeft(t, setting{noIntroducer: true}) {
		t.Error("the recovery does not end")
	}
}

// If the introducer went on listing them, nothing would tell one whose departure no member list names from a holder that is off.
func TestRestoredLeaverHearsOfNoLeaversFromTheIntroducer(t *testing.T) {
	t.Parallel()
	stuck := 0
	for seed := range int64(16) {
		if !recoversAfterManyHaveLeft(t, setting{seed: seed}) {
			stuck++
		}
	}
	if stuck > 0 {
		t.Errorf("the recovery does not end on %d of 16 seeds", stuck)
	}
}

// The last bundles of a carrier may never get out. Their messages then come in another carrier's.
func TestCarrierThatLeavesAndJoinsAgainWaitsForNoBundleOfItsOwn(t *testing.T) {
	t.Parallel()
	for seed := int64(108); seed < 120; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{seed: seed})
			people := s.gather(4)
			s.chatter(100, people...)
			s.wait(5 * time.Second)
			carrier := s.soleCarrier(people)
			others := except(people, carrier)
			s.chatter(100, others...)
			s.within(time.Minute, "its outbox is empty", func() bool { return carrier.status().Outbox == 0 })
			s.wait(time.Second)
			if seed%2 == 0 {
				carrier.quit()
			} else {
				s.cut(carrier)
				s.expect(carrier.discard() == nil, "it discards the channel")
				s.heal()
			}
			read := slices.Clone(carrier.log)
			s.hush()
			carrier.invite.FromNow = seed%3 == 0
			carrier.comeBack()
			back := carrier.sayWhenFree(searchTime, "back")
			for _, p := range others {
				p.hears(time.Minute, append(read, back)...)
				after := p.log[slices.Index(p.log, back):]
				s.expect(!slices.ContainsFunc(after, func(id wire.ID) bool { return slices.Contains(read, id) }), "the message follows all that it had read")
			}
		})
	}
}
