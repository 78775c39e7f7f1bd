package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// A link that has just died still counts as a neighbour.
func TestMessagesSavedOnADeadLinkAreCountedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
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

func TestMessagesThatComeBackNoLongerCountAsLost(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.stall(true)
	s.cut(alice)
	var sent []wire.ID
	for i := range 5 {
		sent = append(sent, alice.say(fmt.Sprint("message ", i)))
	}
	alice.kill()
	alice.emptyJournal()
	move := func(from, to string) {
		for _, name := range alice.disk.Files() {
			if rest, inside := strings.CutPrefix(name, from); inside {
				s.expect(alice.disk.Rename(name, to+rest) == nil, "%s can be moved", name)
			}
		}
	}
	move("log/", "unmounted/")
	alice.restart()
	s.wait(time.Second)
	s.expect(alice.status().Counters.OutboxLost == 5, "without its volume, all five count as lost")

	alice.kill()
	move("log/", "hidden/")
	move("unmounted/", "log/")
	alice.restart()
	s.heal()
	bob.hears(time.Minute, sent...)
	s.within(time.Minute, "none counts as lost", func() bool { return alice.status().Counters.OutboxLost == 0 })
}
