package keeper_test

import (
	"testing"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

func TestANewcomerThatAttachesAFleetGoesOnDiallingItsInviter(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.join(1)
		id := ann.send("hello")
		w.sleep(ann)
		bob := fleetClientOf(ann, engine.Settings{})
		must(0, bob.attach(w.pass(fleet.Admission{Account: "app"})))
		bob.wakeFor(30*briefWake, false)
		ann.wakeUp(false)
		for range 3 {
			bob.wakeFor(briefWake, cold)
		}
		if !bob.Had(id) {
			t.Error("the channel is split")
		}
	})
}
