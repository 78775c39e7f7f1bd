package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Bob's offline messages are lower than the expired head, and continue a chain of his that has expired. The cut that a
// refilling keeper gets must hide none of them, whether they reach the fleet before or after the refills.
func TestTheCutOfExpiredHistoryHidesNoLongOfflineBranch(t *testing.T) {
	t.Parallel()
	for _, keptFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("kept before the refills: ", keptFirst), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ann, bob := w.attached(1), w.attached(1)
			bob.keep("an old line of his")
			w.run(15 * time.Second)
			bob.phone.cutOff = true
			var offline []wire.ID
			for i := range 200 {
				offline = append(offline, bob.send(fmt.Sprintf("%1000d", i)))
			}
			w.run(time.Second)
			bob.phone.Node, bob.phone.cutOff = nil, false
			for range 300 {
				ann.keep("a line that Bob misses")
			}
			ann.phone.Node = nil
			w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Minute })
			w.run(13 * time.Minute)
			deposit := func() {
				bob = bob.restart()
				w.within(30*time.Second, "the keeping", func() bool { return bob.Kept(offline[len(offline)-1]) })
				bob.phone.Node = nil
				w.run(20 * time.Second)
			}
			if keptFirst {
				deposit()
			}
			for _, k := range w.keepers {
				k.wipe()
				w.run(time.Second)
				w.within(time.Minute, "the refill", k.ready)
			}
			if !keptFirst {
				deposit()
			}
			lacked := slices.DeleteFunc(slices.Clone(offline), func(id wire.ID) bool { return w.holders(1, id) == fleet.Seats })
			if len(lacked) > 0 {
				t.Errorf("some keeper lacks %d of his messages, from %v on", len(lacked), lacked[0])
			}
			ann = ann.restart()
			w.within(time.Minute, "Ann's catch-up", func() bool {
				return !slices.ContainsFunc(offline, func(id wire.ID) bool { return !ann.Had(id) })
			})
		})
	}
}
