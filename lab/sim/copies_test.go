package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
)

// The original ends its recovery first and sends, which shows the clone what it is. The clone's own time linked still counts.
func TestCloneOfARecoveringBackupDoesNotWaitItsTimeTwice(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, ann := s.pair()
	s.wait(time.Minute)
	ann.restore(ann.archive())
	s.wait(10 * time.Second)
	clone := s.newcomer()
	clone.keySeed = ann.keySeed
	copied := ann.backUp()
	s.wait(5 * time.Second)
	clone.restore(copied)
	clone.hears(time.Minute, ann.sayWhenFree(surveyTime, "the original"))
	bob.hears(time.Minute, clone.sayWhenFree(surveyTime/2+recoveryWait, "the clone"))
}

// The plain copy has sent nothing that it lacks, so no recovery tells it that it was put back.
func TestPlainCopyOfAnOldMembershipReplacesTheNamesThatItsFolderTookLater(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		s := newStory(t, setting{seed: seed})
		bob, ann := s.newcomer(), s.newcomer()
		s.cut(ann)
		ann.restart()
		ann.kill()
		settings, _ := folder.LoadSettings(ann.disk, storySecret.Channel())
		settings.Device, settings.MemberList = 0, folder.MemberList{}
		s.expect(folder.SaveSettings(ann.disk, settings) == nil, "the settings can be changed")
		s.heal()
		bob.restart()
		ann.restart()
		bob.hears(time.Minute, ann.sayWhenFree(time.Minute, "hello"))
		s.wait(time.Minute)
		plain := ann.backUp()
		ann = ann.moveTo(ann.archive())
		ann.recovers(2 * time.Minute)
		s.wait(time.Minute)
		ann = ann.moveTo(plain)
		s.wait(2 * time.Minute)
		ann.hears(time.Minute, bob.moveTo(bob.archive()).sayWhenFree(surveyTime+2*recoveryWait, "back"))
	}
}

// The copy learns what it is from Bob, who has the earlier of its two forgotten messages.
func TestPlainCopyOfAnOldMembershipWaitsForASecondDeviceThatItKnows(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("old ", old), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			bob, phone, laptop := s.newcomer(), s.newcomer(), s.newcomer()
			laptop.keySeed = phone.keySeed
			for _, p := range []*person{phone, laptop} {
				s.cut(p)
				p.restart()
				p.kill()
				if settings, _ := folder.LoadSettings(p.disk, storySecret.Channel()); old {
					settings.Device, settings.MemberList = 0, folder.MemberList{}
					s.expect(folder.SaveSettings(p.disk, settings) == nil, "the settings can be changed")
				}
			}
			s.heal()
			bob.restart()
			phone.restart()
			laptop.restart()
			s.wait(2 * time.Minute)
			plain, hello := phone.backUp(), phone.say("hello")
			bob.hears(time.Minute, hello)
			bob.kill()
			first := phone.say("pay 5")
			laptop.hears(time.Minute, first)
			laptop.kill()
			phone.restore(plain)
			bob.restart()
			phone.hears(time.Minute, hello)
			s.throughout(3*time.Minute, "the phone waits for the laptop", phone.isBusy)
			laptop.restart()
			bob.hearsInOrder(2*time.Minute, first, phone.sayWhenFree(2*time.Minute, "cancel that"))
		})
	}
}

func TestAuthorWithStrandedMessagesIsNoOlderCopy(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice := s.join()
	for range 3 {
		alice.say("welcome")
		s.wait(time.Second)
	}
	bob := s.joinFromNow()
	s.joinFromNow()
	bob.hears(time.Minute, alice.say("confirmed"), alice.say("so is this"))
	s.wait(time.Minute)
	s.expect(alice.status().Stranded > 0, "some of her messages are stranded")
	mark := alice.mark()
	alice.kill()
	for range 4 * storageCap / 1000 {
		bob.say(string(make([]byte, 1000)))
	}
	s.wait(time.Minute)
	alice.restart()
	s.within(3*searchTime, "she gives the gap up", func() bool { return alice.status().Skipped > 0 })
	s.expect(alice.mark() == mark && alice.status().Recovering == "", "she does not take herself for a copy")
}

// The copy's outbox holds a message that the folder went on to deliver.
func TestCopyDoesNotHaveADeliveredMessageReportedAsAGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	_, alice := s.pair()
	s.invite.RetainBytes = storageCap
	bob := s.join()
	s.wait(time.Minute)
	s.cut(alice)
	first := alice.say("in the outbox")
	copied := alice.backUp()
	s.heal()
	bob.hears(time.Minute, first)
	s.wait(2 * time.Minute)
	alice.say("later")
	forgetIDs(s, alice)
	alice.restore(copied)
	s.within(time.Minute, "she knows herself for a copy", func() bool { return alice.status().Recovering != "" })
	bob.hears(time.Minute, alice.sayWhenFree(3*time.Minute, "afterwards"))
	s.expect(bob.status().Skipped == 0, "Bob reports no gap")
}
