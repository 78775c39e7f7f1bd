package sim

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

// In these stories two devices with one author key use the same idempotency key and text. Neither send may be lost.

// keepApart drops all packets between two people who have yet to start, or have.
func (s *story) keepApart(a, b int) {
	s.reaches = func(from, to int) bool { return (from != a || to != b) && (from != b || to != a) }
}

func TestCopySeesItsOriginalWriteInABurstOrAStream(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"linked", "apart", "linked in a stream", "apart in a stream", "slow clock"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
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
			phone := laptop.secondDevice(laptop.archive()).recovers(2 * time.Minute)
			if way == "linked in a stream" || way == "apart in a stream" {
				s.chatter(200, bob, kim)
			}
			s.wait(10 * time.Second)
			theirs := laptop.sendWhenFree(0, "1", "ok")
			phone.hears(time.Minute, theirs)
			s.wait(time.Second)
			phone.postsItsOwn(0, "1", "ok", theirs, bob)
		})
	}
}

func TestCopyKnowsWhatItsOriginalWroteWhileItRecovered(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	phone := laptop.secondDevice(laptop.archive())
	s.wait(10 * time.Second)
	theirs := laptop.sendWhenFree(0, "1", "ok")
	phone.postsItsOwn(2*time.Minute, "1", "ok", theirs, bob)
}

func TestPlainCopyThatRunsBesideItsOriginalLosesNoSend(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	phone := laptop.secondDevice(laptop.backUp())
	s.wait(time.Minute)
	theirs := laptop.sendWhenFree(0, "1", "ok")
	phone.hears(time.Minute, theirs)
	phone.postsItsOwn(2*time.Minute, "1", "ok", theirs, bob)
}

// The phone was set up, and wrote, while the laptop was off.
func TestOriginalThatMeetsItsCopyLateLosesNoSend(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	backup := laptop.archive()
	laptop.kill()
	theirs := laptop.secondDevice(backup).recovers(2*time.Minute).sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, theirs)
	s.wait(time.Minute)
	laptop.restart()
	s.wait(time.Minute)
	laptop.postsItsOwn(0, "1", "ok", theirs, bob)
}

// Each device takes new marks. A restored one knows its own messages, and takes none of the other's.
func TestCopiesThatHaveMetKeepTheirKeysApartUnderNewMarks(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"rejoin before the backup", "rejoin", "restore", "another trial"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			laptop, bob := s.pair()
			phone := laptop.secondDevice(laptop.archive()).recovers(2 * time.Minute)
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
				laptop.secondDevice(backup).recovers(2 * time.Minute).quit()
			}
			first := laptop.sendWhenFree(2*time.Minute, "key", "pay 5")
			bob.hears(time.Minute, first)
			laptop.kill()
			phone.comeBack()
			theirs := phone.sendWhenFree(2*time.Minute, "1", "ok")
			bob.hears(time.Minute, theirs)
			s.wait(time.Minute)
			laptop.restore(backup)
			laptop.recalls(2*time.Minute, "key", "pay 5", first)
			laptop.postsItsOwn(2*time.Minute, "1", "ok", theirs, bob)
		})
	}
}

// The backup knows nothing of the phone.
func TestOriginalThatIsRestoredFromBeforeItsCopyLosesNoSend(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	backup := laptop.archive()
	phone := laptop.secondDevice(backup).recovers(2 * time.Minute)
	first, theirs := laptop.sendWhenFree(0, "key", "pay 5"), phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first, theirs)
	s.wait(time.Minute)
	laptop.restore(backup)
	laptop.recalls(2*time.Minute, "key", "pay 5", first)
	laptop.postsItsOwn(2*time.Minute, "1", "ok", theirs, bob)
}

func TestDeviceFromBeforeAJoinSeesTheOtherWriteInABurst(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, laptop, phone := s.join(), s.newcomer(), s.newcomer()
	backup, _ := laptop.beforeJoin()
	laptop.restart()
	bob.hears(time.Minute, laptop.say("the burst begins"))
	s.wait(time.Second)
	phone.keySeed = laptop.keySeed
	phone.restore(s.newDevice(backup))
	s.wait(30 * time.Second)
	theirs := laptop.sendWhenFree(0, "1", "ok")
	phone.hears(time.Minute, theirs)
	phone.postsItsOwn(0, "1", "ok", theirs, bob)
}

func TestCopiesThatHaveOnlySeenEachOtherWriteLoseNoSendUnderANewMark(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	s.keepApart(laptop.index, len(s.people))
	phone := laptop.secondDevice(laptop.archive()).recovers(2 * time.Minute)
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
	laptop.postsItsOwn(0, "1", "ok", theirs, bob)
}

func TestSecondDeviceThatWritesSpoilsNoRetry(t *testing.T) {
	t.Parallel()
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
	phone.recovers(2 * time.Minute)
	phone.hears(time.Minute, laptop.sayWhenFree(time.Minute, "hello again"))
	first := phone.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	phone.restore(backup)
	phone.recalls(2*time.Minute, "key", "pay 5", first)
}

func TestCopyThatMeetsAnotherEarlyInItsRecoveryLosesNoSend(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"its original", "another copy"} {
		t.Run(other, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			laptop, bob := s.pair()
			backup := laptop.archive()
			first := laptop.sendWhenFree(0, "key", "pay 5")
			bob.hears(time.Minute, first)
			if other == "another copy" {
				laptop.restore(backup)
				s.wait(time.Minute)
			}
			phone := laptop.secondDevice(backup)
			s.wait(15 * time.Second)
			phone.kill()
			theirs := laptop.sendWhenFree(0, "1", "ok")
			bob.hears(time.Minute, theirs)
			s.wait(time.Minute)
			laptop.kill()
			phone.restart()
			phone.hears(time.Minute, theirs)
			s.wait(time.Minute)
			phone.postsItsOwn(0, "1", "ok", theirs, bob)
			phone.postsItsOwn(0, "key", "pay 5", first, bob)
		})
	}
}

// An absent member holds the phone's first comparison up, so some meetings end before it.
func TestCopyThatMeetsItsOriginalBrieflyLosesNoSend(t *testing.T) {
	t.Parallel()
	for _, meeting := range []time.Duration{2 * time.Second, 15 * time.Second} {
		t.Run(meeting.String(), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			laptop, bob, kim := s.trio()
			backup := laptop.archive()
			laptop.secondDevice(backup).recovers(2 * time.Minute).quit()
			kim.kill()
			phone := laptop.secondDevice(backup)
			s.wait(meeting)
			phone.kill()
			theirs := laptop.sendWhenFree(0, "1", "ok")
			bob.hears(time.Minute, theirs)
			laptop.kill()
			s.wait(time.Minute)
			phone.restart()
			phone.hears(time.Minute, theirs)
			phone.postsItsOwn(0, "1", "ok", theirs, bob)
		})
	}
}

func TestDevicesMadeFromOneFolderLoseNoSendThatIsAlike(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"backup", "plain copy"} {
		s := newStory(t, setting{})
		bob, laptop, phone := s.join(), s.newcomer(), s.newcomer()
		backup, image := laptop.beforeJoin()
		if phone.keySeed = laptop.keySeed; way == "backup" {
			image = backup
		}
		phone.restore(s.newDevice(image))
		s.wait(time.Second)
		phone.kill()
		laptop.restart()
		first, other := laptop.sendWhenFree(0, "1", "ok"), laptop.sendWhenFree(0, "2", "from the laptop")
		bob.hears(time.Minute, other)
		s.wait(2 * time.Minute)
		phone.restart()
		phone.hears(time.Minute, first, other)
		phone.postsItsOwn(0, "1", "ok", first, bob, laptop)
		bob.hears(time.Minute, phone.sendWhenFree(0, "2", "from the phone"))
	}
}

// The laptop goes on. The phone is set up from its backup only after it has written.
func TestDeviceThatIsRestoredLaterTakesNoOtherDevicesMessageForItsOwn(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, laptop, phone := s.join(), s.newcomer(), s.newcomer()
	backup, _ := laptop.beforeJoin()
	laptop.restart()
	first := laptop.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	phone.keySeed = laptop.keySeed
	phone.restore(s.newDevice(backup))
	phone.hears(time.Minute, first)
	phone.postsItsOwn(0, "1", "ok", first, bob)
	_, err := phone.send("1", "another text")
	s.expect(errors.Is(err, engine.ErrKeyReused), "the key is now its own: %v", err)
}

func TestCopyThatRunsBesideItsOriginalHasKeysOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	phone := laptop.secondDevice(laptop.archive())
	phone.recovers(2 * time.Minute)
	s.wait(time.Minute)
	phone.kill()
	unseen := laptop.sendWhenFree(0, "1", "ok")
	s.wait(2 * time.Minute)
	phone.restart()
	phone.hears(time.Minute, unseen)
	phone.postsItsOwn(0, "1", "ok", unseen, bob)

	s.within(time.Minute, "it is up to date", func() bool { return phone.status().Synced })
	seen := laptop.sendWhenFree(0, "2", "ok")
	phone.hears(time.Minute, seen, laptop.sendWhenFree(0, "3", "see you"))
	phone.postsItsOwn(0, "2", "ok", seen, bob)
	bob.hears(time.Minute, phone.sendWhenFree(0, "3", "bye"))
}

// The original has seen the copy, but has never seen it write.
func TestOriginalThatHasMetItsCopyLosesNoSendThatIsAlike(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	phone := laptop.secondDevice(laptop.archive())
	phone.recovers(2 * time.Minute)
	s.wait(time.Minute)
	laptop.kill()
	unseen := phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, unseen)
	s.wait(2 * time.Minute)
	laptop.restart()
	laptop.hears(time.Minute, unseen)
	laptop.postsItsOwn(0, "1", "ok", unseen, bob)
}

func TestSecondDeviceThatJoinedByInviteSpoilsNoRetry(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "rejoin"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			phone, bob := s.pair()
			laptop := s.newcomer()
			laptop.keySeed = phone.keySeed
			laptop.restart()
			s.wait(time.Minute)
			laptop.hears(time.Minute, phone.say("hello"))
			s.wait(time.Minute)
			backup := phone.archive()
			if way == "restore" {
				phone.restore(backup)
			} else {
				phone.quit()
				phone.comeBack()
			}
			first := phone.sendWhenFree(2*time.Minute, "key", "pay 5")
			bob.hears(time.Minute, first)
			s.wait(time.Minute)
			phone.restore(backup)
			phone.recalls(2*time.Minute, "key", "pay 5", first)
		})
	}
}

// An absent member holds the phone's first comparison up.
func TestCopyThatMeetsItsOriginalOnlyBeforeItHasCompared(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob, kim := s.trio()
	kim.kill()
	phone := laptop.secondDevice(laptop.archive())
	s.wait(2 * time.Second)
	phone.kill()
	theirs := laptop.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, theirs)
	laptop.kill()
	s.wait(time.Minute)
	phone.restart()
	phone.hears(time.Minute, theirs)
	phone.postsItsOwn(0, "1", "ok", theirs, bob)
}

// Only NewDevice tells the phone that it has not replaced the laptop.
func TestCopyThatNeverRunsBesideItsOriginal(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	backup, phone := laptop.archive(), s.newcomer()
	first := laptop.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first)
	laptop.kill()
	phone.keySeed = laptop.keySeed
	phone.restore(s.newDevice(backup))
	phone.hears(time.Minute, first)
	phone.postsItsOwn(0, "1", "ok", first, bob)
}
