package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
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

func TestALostChannelIsAttachedAgainOnceItsAccountIsRestored(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("hello")
	w.change(func(l *fleet.List) { l.Policy.Revoked = []string{"app"} })
	w.loseAll()
	id := ann.send("after the loss")
	if w.run(90 * time.Second); ann.Kept(id) {
		t.Fatal("a revoked account's message is kept")
	}
	w.change(func(l *fleet.List) { l.Policy.Revoked = nil })
	w.within(70*time.Second, "the keeping", func() bool { return ann.Kept(id) })
}

func TestALeaverDoesNotAttachALostChannelAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	w.run(20 * time.Second)
	w.sleep(bob)
	ann.keep("hello")
	w.loseAll()
	ann.Depart(w.now)
	w.run(2 * time.Minute)
	for i, k := range w.keepers {
		if len(k.Channels()) > 0 {
			t.Errorf("keeper %d has the channel", i)
		}
	}
}
