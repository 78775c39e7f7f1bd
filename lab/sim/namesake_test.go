package sim

import (
	"testing"
	"time"
)

func TestSecondDeviceThatJoinedByInviteSpoilsNoRetry(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "rejoin"} {
		t.Run(way, func(t *testing.T) {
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
			s.expect(phone.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
		})
	}
}

// The original has seen the copy, but has never seen it write.
func TestOriginalThatHasMetItsCopyLosesNoSendThatIsAlike(t *testing.T) {
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	phone := s.newcomer()
	phone.keySeed = laptop.keySeed
	phone.restore(laptop.archive())
	s.within(2*time.Minute, "the phone has recovered", func() bool { return phone.status().Recovering == "" })
	s.wait(time.Minute)
	laptop.kill()
	unseen := phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, unseen)
	s.wait(2 * time.Minute)
	laptop.restart()
	laptop.hears(time.Minute, unseen)
	laptop.doubts("1", "ok", unseen)
}
