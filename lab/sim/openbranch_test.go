package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// An absent member holds the phone's first comparison up.
func TestCopyThatMeetsItsOriginalOnlyBeforeItHasCompared(t *testing.T) {
	s := newStory(t, setting{})
	laptop, bob, kim := s.trio()
	kim.kill()
	phone := s.newcomer()
	phone.keySeed = laptop.keySeed
	phone.restore(laptop.archive())
	s.wait(2 * time.Second)
	phone.kill()
	theirs := laptop.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, theirs)
	laptop.kill()
	s.wait(time.Minute)
	phone.restart()
	phone.hears(time.Minute, theirs)
	id, _ := phone.send("1", "ok")
	unmet.Bound(t, id != theirs, "a new message under the laptop's key gives the laptop's ID")
}

// The backup knows neither the number nor the mark of its later message, and has met a copy that could have both.
func TestRetryAfterASecondTrialAndARejoin(t *testing.T) {
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.copyOf(ann, ann.archive()).quit()
	backup := ann.archive()
	s.copyOf(ann, backup).quit()
	ann.quit()
	ann.comeBack()
	first := ann.sendWhenFree(2*time.Minute, "key", "pay 5")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	ann.restore(backup)
	s.wait(time.Minute)
	ann.wantsFirstID(t, "key", "pay 5", first)
}
