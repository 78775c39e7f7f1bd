package sim

import (
	"fmt"
	"testing"
	"time"
)

// A link that has just died still counts as a neighbour.
func TestMessagesSavedOnADeadLinkAreCountedAfterAPowerLoss(t *testing.T) {
	s := newStory(t, setting{})
	alice, _ := s.pair()
	alice.say("before")
	s.allArrive(10 * time.Second)
	alice.stall(true)
	s.cut(alice)
	for i := range 5 {
		s.forget(alice.say(fmt.Sprint("message ", i)))
	}
	alice.kill()
	alice.disk.PowerLoss(nil)
	alice.lose(storeFile)
	alice.restart()
	lost := alice.status().Counters.OutboxLost
	s.expect(lost > 0 && alice.isBusy(), "she knows of a loss")
	s.expect(lost == 5, "%d messages count as lost, want 5", lost)
}
