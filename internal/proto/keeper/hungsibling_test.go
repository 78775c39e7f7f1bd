package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// A keeper whose disk hangs goes on answering for 3 s, so its siblings fence it that much later than a dead one.
func TestAKeeperRestartsSoonAfterASiblingsDiskHasHung(t *testing.T) {
	t.Parallel()
	returnsAfter := func(pause time.Duration) bool {
		w := newWorld(t)
		w.attached(1).keep("before")
		w.keepers[0].hangDisk()
		w.run(pause)
		w.keepers[1].start()
		w.run(5 * time.Second)
		return w.keepers[1].ready()
	}
	if !returnsAfter(9 * time.Second) {
		t.Error("9 s after the hang, it waits for that sibling")
	}
	unmet.Bound(t, returnsAfter(6*time.Second), "6 s after the hang, it waits for that sibling, as it would not for a dead one")
}
