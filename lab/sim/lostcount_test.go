package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// The note of the last message is synced only by a member with no neighbour, and a link that has just died still counts as one.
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
	unmet.Bound(t, lost == 5, "%d messages count as lost, want 5", lost)
}
