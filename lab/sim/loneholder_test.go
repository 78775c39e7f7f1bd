package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// Rosters name a few members each, and the introducer takes a while to notice those that were cut off. So the two that restart
// may not hear of the holder within the 10 s that Sync gives absent members.
func TestSyncFindsTheOnlyRunningHolderAmongManyThatWereCutOff(t *testing.T) {
	t.Parallel()
	const seeds = 4
	missed := 0
	for seed := range int64(seeds) {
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
		s.within(5*time.Minute, "Sync ends", phone.sync())
		if !phone.has(id) {
			missed++
		}
		phone.hears(time.Hour, id)
	}
	unmet.Bound(t, missed == 0, "on %d of %d seeds Sync ends without the holder's message, want none", missed, seeds)
}
