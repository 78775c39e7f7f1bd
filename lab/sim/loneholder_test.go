package sim

import (
	"fmt"
	"testing"
	"time"
)

// Rosters name a few members each, and for half a minute the introducer takes those that were cut off for awake. So only a
// peer list tells the two that restart of the holder, within the 10 s that Sync gives absent members.
func TestSyncFindsTheOnlyRunningHolderAmongManyThatWereCutOff(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{phones: 120, seed: seed})
			people := s.gather(120)
			phone, stale, holder := people[0], people[1], people[2]
			phone.kill()
			stale.kill()
			id := holder.say("news")
			s.allArrive(time.Minute)
			s.cut(people[3:]...)
			stale.restart()
			phone.restart()
			t.Log("Sync took", s.within(5*time.Minute, "Sync ends", phone.sync()))
			s.expect(phone.has(id), "with the holder's message")
		})
	}
}
