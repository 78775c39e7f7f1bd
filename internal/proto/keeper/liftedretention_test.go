package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

func TestNewKeepersNameAnExpiredHeadOnceRetentionIsLifted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	ann.keep("welcome")
	w.run(20 * time.Second)
	w.sleep(bob)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 30 * time.Second })
	old := ann.keep("old news")
	w.sleep(ann)
	w.run(3 * time.Minute)
	for _, k := range w.keepers[:2] {
		w.succeed(k.listed(), w.newKeeper())
		w.run(15 * time.Second)
	}
	w.keepers = w.keepers[2:]
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 0 })
	w.run(15 * time.Second)
	for _, m := range []*member{&bob, &ann, &bob} {
		m.wakeBriefly(true)
	}
	if !bob.Had(old) {
		t.Error("Bob lacks the message")
	}
}
