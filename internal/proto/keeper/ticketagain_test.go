package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestPhonesThatNeverMeetGoOnAfterTheFleetHasLostTheirChannel(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.attached(1)
		bob := fleetClientOf(ann, engine.Settings{})
		w.run(20 * time.Second)
		w.sleep(bob)
		before := ann.keep("only Ann has this after the loss")
		w.sleep(ann)
		w.loseAll()
		after := bob.send("and only Bob has this")
		for turns := 0; !bob.Had(before) || !ann.Had(after); turns++ {
			if turns == 4 {
				t.Fatalf("Bob has Ann's message: %v, and Ann has his: %v", bob.Had(before), ann.Had(after))
			}
			ann.wakeBriefly(cold)
			bob.wakeBriefly(cold)
			w.run(time.Minute)
		}
	})
}
