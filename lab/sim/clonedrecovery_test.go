package sim

import (
	"testing"
	"time"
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
	clone.hears(time.Minute, ann.sayWhenFree(canvassTime, "the original"))
	bob.hears(time.Minute, clone.sayWhenFree(canvassTime/2+recoveryWait, "the clone"))
}
