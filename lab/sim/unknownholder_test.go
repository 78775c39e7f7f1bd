package sim

import (
	"testing"
	"time"
)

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
	s.expect(len(stranger.channel.Settings().Roll.Members) == 1, "the stranger has only her on its roll")
}

// recoversAfterManyHaveLeft has Ann leave and be backed up, and be restored once Bob's roll has no room to say that Cat has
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

// If the introducer went on listing them, nothing would tell one whose departure no roll names from a holder that is off.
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
