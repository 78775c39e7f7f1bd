package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

// Cay is behind, so her photo lies under the newcomers' starts. If there are three, each takes the others' doubt for a sign of old history.
func TestAClientFromNowGetsALateMessageUnderItsStart(t *testing.T) {
	t.Parallel()
	for _, newcomers := range []int{1, 3} {
		warmAndCold(t, func(t *testing.T, w *world, cold bool) {
			cay := w.attached(1)
			cay.keep("welcome")
			ann := fleetClientOf(cay, engine.Settings{GiveUpAfter: time.Second})
			cay.phone.Node = nil
			for range 20 {
				ann.keep("old news")
			}
			var readers []member
			for range newcomers {
				readers = append(readers, fleetClientOf(ann, engine.Settings{FromNow: true, GiveUpAfter: time.Second}))
			}
			bob := readers[0]
			ann.keep("hello")
			w.hold = func(p packet) bool { return p.from == cay.phone.addr }
			cay.wakeUp(true)
			photo := cay.send(strings.Repeat("x", 30_000))
			w.run(time.Second)
			line := cay.send("look")
			w.run(time.Second)
			w.hold = func(p packet) bool { return p.from == cay.phone.addr && len(p.data) > 700 }
			cay.wakeUp(true)
			w.within(time.Minute, "the line", func() bool { return bob.Status().Parked > 0 && ann.Status().Parked > 0 })
			cay.phone.Node = nil
			w.run(time.Second)
			w.hold, w.held = nil, nil
			w.within(3*time.Minute, "the give-up", func() bool { return bob.Had(line) && ann.Had(line) })
			ann.keep("what photo?")
			w.sleep(readers...)
			cay.wakeUp(true)
			w.within(time.Minute, "the photo", func() bool { return ann.Holds(photo) && w.holders(1, photo) == 3 })
			w.run(time.Second)
			ann.keep("nice")
			w.sleep(ann, cay)
			if b := bob.wakeBriefly(cold); !bob.Holds(photo) {
				t.Errorf("of %d newcomers, after %+v, Bob lacks the photo", newcomers, b)
			}
		})
	}
}
