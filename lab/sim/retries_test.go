package sim

import (
	"path"
	"testing"
	"time"
)

// In these stories a folder that has lost its past repeats a send. It must be posted once.

func TestRetryAfterDamageToBothFilesThatALeaverKeeps(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, _ := s.pair()
	first := ann.sendWhenFree(0, "key", "pay 5")
	s.allArrive(time.Minute)
	ann.quit()
	for _, name := range ann.disk.Files() {
		if hit, _ := path.Match("channels/*.former*", name); hit {
			for at := range fileContent(ann.disk, name) {
				s.expect(ann.disk.Corrupt(name, int64(at)) == nil, "%s can be damaged", name)
			}
		}
	}
	ann.comeBack()
	ann.recovers(2*recoveryWait).recalls(0, "key", "pay 5", first)
}

func TestRetryFromABackupFromBeforeAJoin(t *testing.T) {
	t.Parallel()
	for name, fromNow := range map[string]bool{"it has the message back": false, "it joins from now": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			bob, ann := s.join(), s.newcomer()
			backup, _ := ann.beforeJoin()
			ann.invite.Invited = true
			ann.restart()
			first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
			bob.hears(time.Minute, first)
			bob.say("thanks")
			s.wait(time.Minute)
			ann.invite.FromNow = fromNow
			ann.restore(backup)
			s.wait(time.Minute)
			again := ann.recovers(2*recoveryWait).sendWhenFree(0, "key", "pay 5")
			s.expect(again == first || ann.invite.FromNow, "a folder that has the first try gives its ID")
			s.postedOnce("pay 5", first, again, bob)
		})
	}
}

func TestCopyFromBeforeAJoinPostsNoRetryTwice(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"backup", "backup that has joined before", "plain copy"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			bob, ann := s.join(), s.newcomer()
			backup, plain := ann.beforeJoin()
			if ann.invite.Invited = true; way == "backup that has joined before" {
				ann.restore(backup)
			} else {
				ann.restart()
			}
			first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
			bob.hears(time.Minute, first)
			s.wait(time.Minute)
			if way == "plain copy" {
				ann.restore(plain)
				ann.hears(time.Minute, first)
			} else {
				ann.restore(backup)
				s.expect(ann.isBusy(), "Send is refused before she has caught up")
				s.within(time.Minute, "she has recovered", func() bool { return ann.status().Recovering == "" })
			}
			ann.recalls(time.Second, "key", "pay 5", first)
		})
	}
}

func TestFastClockMakesNoOtherDeviceOfAFoldersOwnPast(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, ann := s.join(), s.newcomer()
	backup, _ := ann.beforeJoin()
	ann.invite.Invited, ann.skew = true, 30*time.Second
	ann.restart()
	first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.skew = 0
	ann.restore(backup)
	ann.hears(time.Minute, first)
	ann.recalls(time.Second, "key", "pay 5", first)
}

// She must be able to write in a new channel with nobody in reach, and this one looks the same.
func TestBackupFromBeforeAJoinThatRetriesAlone(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, ann := s.join(), s.newcomer()
	backup, _ := ann.beforeJoin()
	ann.invite.Invited = true
	ann.restart()
	first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
	bob.hears(time.Minute, first)
	bob.kill()
	ann.restore(backup)
	s.wait(time.Minute)
	id, err := ann.send("key", "pay 5")
	s.expect(err == nil, "the retry is sent: %v", err)
	bob.restart()
	s.postedOnce("pay 5", first, id, ann, bob)
}

// The copy has the first try in its outbox, like any folder whose node was killed.
func TestCopyTakenDuringASendThatAPowerLossUndid(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	synced := ann.backUp()
	s.cut(ann)
	_, err := ann.begin("key", "pay 5")
	s.expect(err == nil, "the send begins: %v", err)
	during := ann.backUp()
	ann.restore(synced) // as a power loss may leave it
	s.heal()
	s.wait(time.Minute)
	bob.hears(time.Minute, ann.sendWhenFree(0, "key", "pay 5"))
	ann.restore(during)
	s.wait(2 * time.Minute)
	s.expect(bob.copies("pay 5") == 1, "Bob has the text %d times, want once", bob.copies("pay 5"))
}

// The backup does not know the mark of its later message.
func TestRetryAfterASecondTrialAndARejoin(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	ann.beside(ann.archive()).recovers(2 * time.Minute).quit()
	backup := ann.archive()
	ann.beside(backup).recovers(2 * time.Minute).quit()
	ann.quit()
	ann.comeBack()
	first := ann.sendWhenFree(2*time.Minute, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	ann.restore(backup)
	s.wait(time.Minute)
	ann.recovers(2*recoveryWait).recalls(0, "key", "pay 5", first)
}

// A member from now does not get the message again, so the key must have been listed when it came back.
func TestRetryOfAKeyThatARestoreHadLostAfterJoiningAgainFromNow(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	backup := ann.archive()
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.restore(backup)
	bob.hears(time.Minute, ann.sayWhenFree(surveyTime+recoveryWait, "back"))
	ann.quit()
	ann.invite.FromNow = true
	ann.comeBack()
	ann.sayWhenFree(3*searchTime, "back again")
	ann.recalls(0, "key", "pay 5", first)
}

// Ann sees the same as if nobody had got the message, and then her retry must be sent.
func TestRetryOfAMessageThatHadSpreadUnconfirmedAtADiscard(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	s.reaches = func(from, to int) bool { return from != bob.index || to != ann.index }
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.expect(ann.status().Outbox == 1 && ann.discard() == nil, "she discards the channel before it is confirmed")
	s.reaches = nil
	for range 5 {
		bob.say("news")
		s.wait(time.Minute)
	}
	ann.invite.FromNow = true
	ann.comeBack()
	ann.hears(time.Minute, bob.say("welcome back"))
	again := ann.sendWhenFree(3*searchTime, "key", "pay 5")
	s.postedOnce("pay 5", first, again, bob)
}

func TestMoveToANewPhoneLongAfterATrialOfItsBackup(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	old, bob := s.pair()
	backup := old.archive()
	trial := old.beside(backup).recovers(2 * time.Minute)
	s.wait(time.Minute)
	trial.quit()
	first := old.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	old.beside(backup).recovers(2*time.Minute).recalls(0, "key", "pay 5", first)
}

func TestMoveToANewPhoneWhileTheOldOneRunsKeepsTheKeys(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	old, bob := s.pair()
	backup := old.archive()
	first := old.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Second)
	phone := old.beside(backup)
	s.wait(10 * time.Second)
	phone.kill()
	phone.restart()
	phone.recalls(2*time.Minute, "key", "pay 5", first)
}

// The last message is still spreading when the backup starts, and seems to have been written since.
func TestQuickRestoreAfterAFastClockKeepsTheKeys(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 25 * time.Millisecond {
		s := newStory(t, setting{})
		ann, bob, _ := s.trio()
		backup := ann.archive()
		ann.skew = 30 * time.Second
		first := ann.sendWhenFree(0, "key", "pay 5")
		bob.hears(time.Minute, first)
		s.wait(delay)
		ann.skew = 0
		ann.restore(backup)
		s.expect(ann.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "after %v the retry gives the first message", delay)
	}
}

func TestMoveToANewPhoneAfterATrialOfItsBackupKeepsTheKeys(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	old, bob := s.pair()
	backup := old.archive()
	old.beside(backup).recovers(2 * time.Minute).quit()
	first := old.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	phone := old.beside(backup)
	s.wait(10 * time.Second)
	phone.kill()
	phone.restart()
	phone.recalls(2*time.Minute, "key", "pay 5", first)

	s.within(2*time.Minute, "it has recovered", func() bool { return phone.status().Recovering == "" })
	s.wait(time.Second)
	phone.kill()
	unseen := old.sendWhenFree(0, "1", "ok")
	s.wait(time.Minute)
	phone.restart()
	phone.hears(time.Minute, unseen)
	phone.recalls(time.Second, "1", "ok", unseen) // without NewDevice the two are one device
}
