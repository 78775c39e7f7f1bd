package sim

import (
	"testing"
	"time"
)

// copyOf starts another device from a backup, and waits until it may send.
func (s *story) copyOf(original *person, backup copyOfPhone) *person {
	s.Helper()
	p := s.newcomer()
	p.keySeed = original.keySeed
	p.restore(backup)
	s.within(2*time.Minute, "the copy has recovered", func() bool { return p.status().Recovering == "" })
	return p
}

// keepApart drops all packets between two people who have yet to start, or have.
func (s *story) keepApart(a, b int) {
	s.reaches = func(from, to int) bool { return (from != a || to != b) && (from != b || to != a) }
}

func TestCopySeesItsOriginalWriteInABurstOrAStream(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"linked", "apart", "linked in a stream", "apart in a stream", "slow clock"} {
		t.Run(way, func(t *testing.T) {
			s := newStory(t, setting{})
			laptop, bob, kim := s.trio()
			switch way {
			case "apart", "apart in a stream":
				s.keepApart(laptop.index, len(s.people))
			case "slow clock":
				laptop.skew = -time.Hour
			}
			laptop.say("the burst begins")
			s.wait(2 * time.Second)
			phone := s.copyOf(laptop, laptop.archive())
			if way == "linked in a stream" || way == "apart in a stream" {
				s.chatter(200, bob, kim)
			}
			s.wait(10 * time.Second)
			theirs := laptop.sendWhenFree(0, "1", "ok")
			phone.hears(time.Minute, theirs)
			s.wait(time.Second)
			if way == "slow clock" { // it could have waited in an outbox since before the restore
				phone.doubts("1", "ok", theirs)
				return
			}
			own := phone.sendWhenFree(0, "1", "ok")
			s.expect(own != theirs, "the same key and text make a message of its own")
			bob.hears(time.Minute, own)
		})
	}
}

func TestCopyKnowsWhatItsOriginalWroteWhileItRecovered(t *testing.T) {
	s := newStory(t, setting{})
	laptop, _ := s.pair()
	phone := s.newcomer()
	phone.keySeed = laptop.keySeed
	phone.restore(laptop.archive())
	s.wait(10 * time.Second)
	theirs := laptop.sendWhenFree(0, "1", "ok")
	s.expect(phone.sendWhenFree(2*time.Minute, "1", "ok") != theirs, "the same key and text make a message of its own")
}

func TestPlainCopyThatRunsBesideItsOriginalLosesNoSend(t *testing.T) {
	s := newStory(t, setting{})
	laptop, _ := s.pair()
	phone := s.newcomer()
	phone.keySeed = laptop.keySeed
	phone.restore(laptop.backUp())
	s.wait(time.Minute)
	theirs := laptop.sendWhenFree(0, "1", "ok")
	phone.hears(time.Minute, theirs)
	s.expect(phone.sendWhenFree(2*time.Minute, "1", "ok") != theirs, "the same key and text make a message of its own")
}

// The phone was set up, and wrote, while the laptop was off.
func TestOriginalThatMeetsItsCopyLateLosesNoSend(t *testing.T) {
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	backup := laptop.archive()
	laptop.kill()
	theirs := s.copyOf(laptop, backup).sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, theirs)
	s.wait(time.Minute)
	laptop.restart()
	s.wait(time.Minute)
	laptop.doubts("1", "ok", theirs)
}

// Each device takes new marks after the two have met. A restored one knows its own messages, and takes none of the other's.
func TestCopiesThatHaveMetKeepTheirKeysApartUnderNewMarks(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"rejoin before the backup", "rejoin", "restore", "another trial"} {
		t.Run(way, func(t *testing.T) {
			s := newStory(t, setting{})
			laptop, bob := s.pair()
			phone := s.copyOf(laptop, laptop.archive())
			s.wait(time.Minute)
			phone.quit()
			if way == "rejoin before the backup" {
				laptop.quit()
				laptop.comeBack()
				s.wait(time.Minute)
			}
			backup := laptop.archive()
			switch way {
			case "rejoin":
				laptop.quit()
				laptop.comeBack()
			case "restore":
				laptop.restore(backup)
			case "another trial":
				s.copyOf(laptop, backup).quit()
			}
			first := laptop.sendWhenFree(2*time.Minute, "key", "pay 5")
			bob.hears(time.Minute, first)
			laptop.kill()
			phone.comeBack()
			theirs := phone.sendWhenFree(2*time.Minute, "1", "ok")
			bob.hears(time.Minute, theirs)
			s.wait(time.Minute)
			laptop.restore(backup)
			s.expect(laptop.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
			laptop.doubts("1", "ok", theirs)
		})
	}
}

// The old phone has branched by the time at which the new one, which restarts meanwhile, may send.
func TestMoveToANewPhoneWhileTheOldOneRunsKeepsTheKeys(t *testing.T) {
	s := newStory(t, setting{})
	old, bob := s.pair()
	backup := old.archive()
	first := old.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Second)
	phone := s.newcomer()
	phone.keySeed = old.keySeed
	phone.restore(backup)
	s.wait(10 * time.Second)
	phone.kill()
	phone.restart()
	s.expect(phone.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

// The backup knows nothing of the phone, whose greeting shows which stamps are its own.
func TestOriginalThatIsRestoredFromBeforeItsCopyLosesNoSend(t *testing.T) {
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	backup := laptop.archive()
	phone := s.copyOf(laptop, backup)
	first, theirs := laptop.sendWhenFree(0, "key", "pay 5"), phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first, theirs)
	s.wait(time.Minute)
	laptop.restore(backup)
	s.expect(laptop.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
	laptop.doubts("1", "ok", theirs)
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

// The two have one line and other salts, so neither takes a branch number.
func TestDeviceFromBeforeAJoinSeesTheOtherWriteInABurst(t *testing.T) {
	s := newStory(t, setting{})
	bob, laptop, phone := s.join(), s.newcomer(), s.newcomer()
	backup, _ := laptop.beforeJoin()
	laptop.restart()
	bob.hears(time.Minute, laptop.say("the burst begins"))
	s.wait(time.Second)
	phone.keySeed = laptop.keySeed
	phone.restore(backup)
	s.wait(30 * time.Second)
	theirs := laptop.sendWhenFree(0, "1", "ok")
	phone.hears(time.Minute, theirs)
	s.expect(phone.sendWhenFree(0, "1", "ok") != theirs, "the same key and text make a message of its own")
}

// The old phone's number is news to the backup, and is that of its own later messages.
func TestMoveToANewPhoneAfterATrialOfItsBackupKeepsTheKeys(t *testing.T) {
	s := newStory(t, setting{})
	old, bob := s.pair()
	backup := old.archive()
	s.copyOf(old, backup).quit()
	first := old.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	phone := s.newcomer()
	phone.keySeed = old.keySeed
	phone.restore(backup)
	s.wait(10 * time.Second)
	phone.kill()
	phone.restart()
	s.expect(phone.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")

	s.within(2*time.Minute, "it has recovered", func() bool { return phone.status().Recovering == "" })
	s.wait(time.Second)
	phone.kill()
	unseen := old.sendWhenFree(0, "1", "ok")
	s.wait(time.Minute)
	phone.restart()
	phone.hears(time.Minute, unseen)
	phone.doubts("1", "ok", unseen)
}

func TestCopiesThatHaveOnlySeenEachOtherWriteLoseNoSendUnderANewMark(t *testing.T) {
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	s.keepApart(laptop.index, len(s.people))
	phone := s.copyOf(laptop, laptop.archive())
	laptop.hears(time.Minute, phone.sendWhenFree(0, "a", "hello"))
	s.wait(time.Second)
	laptop.kill()
	phone.quit()
	phone.comeBack()
	theirs := phone.sendWhenFree(2*time.Minute, "1", "ok")
	bob.hears(time.Minute, theirs)
	s.wait(time.Minute)
	laptop.restart()
	laptop.hears(time.Minute, theirs)
	laptop.doubts("1", "ok", theirs)
}

// Each sees the other write, and cannot tell that it has another salt.
func TestSecondDeviceThatWritesSpoilsNoRetry(t *testing.T) {
	s := newStory(t, setting{})
	phone, bob := s.pair()
	laptop := s.newcomer()
	laptop.keySeed = phone.keySeed
	laptop.restart()
	s.wait(time.Minute)
	phone.hears(time.Minute, laptop.say("hello"))
	s.wait(time.Second)
	backup := phone.archive()
	laptop.quit()
	laptop.comeBack()
	phone.restore(backup)
	s.within(2*time.Minute, "the phone has recovered", func() bool { return phone.status().Recovering == "" })
	phone.hears(time.Minute, laptop.sayWhenFree(time.Minute, "hello again"))
	first := phone.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	phone.restore(backup)
	s.expect(phone.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

// The laptop takes its number only after its greeting, so the phone never learns which.
func TestCopyThatMeetsAnotherEarlyInItsRecoveryLosesNoSend(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"its original", "another copy"} {
		t.Run(other, func(t *testing.T) {
			s := newStory(t, setting{})
			laptop, bob := s.pair()
			backup := laptop.archive()
			first := laptop.sendWhenFree(0, "key", "pay 5")
			bob.hears(time.Minute, first)
			if other == "another copy" {
				laptop.restore(backup)
				s.wait(time.Minute)
			}
			phone := s.newcomer()
			phone.keySeed = laptop.keySeed
			phone.restore(backup)
			s.wait(15 * time.Second)
			phone.kill()
			theirs := laptop.sendWhenFree(0, "1", "ok")
			bob.hears(time.Minute, theirs)
			s.wait(time.Minute)
			laptop.kill()
			phone.restart()
			phone.hears(time.Minute, theirs)
			s.wait(time.Minute)
			phone.doubts("1", "ok", theirs)
			s.expect(phone.sendWhenFree(0, "key", "pay 5") == first, "the retry gives the first message")
		})
	}
}

// The laptop has a number from a trial. An absent member holds the phone's first comparison up, so some meetings end before it.
func TestCopyThatMeetsItsNumberedOriginalBrieflyLosesNoSend(t *testing.T) {
	t.Parallel()
	for _, meeting := range []time.Duration{2 * time.Second, 15 * time.Second} {
		t.Run(meeting.String(), func(t *testing.T) {
			s := newStory(t, setting{})
			laptop, bob, kim := s.trio()
			backup := laptop.archive()
			s.copyOf(laptop, backup).quit()
			kim.kill()
			phone := s.newcomer()
			phone.keySeed = laptop.keySeed
			phone.restore(backup)
			s.wait(meeting)
			phone.kill()
			theirs := laptop.sendWhenFree(0, "1", "ok")
			bob.hears(time.Minute, theirs)
			laptop.kill()
			s.wait(time.Minute)
			phone.restart()
			phone.hears(time.Minute, theirs)
			phone.doubts("1", "ok", theirs)
		})
	}
}
