package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestTheStatusOfAClientSaysWhoAnswersAndHowFarBehindItIs(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	var last engine.Status // as an app that follows the events has it
	changed := false
	ann.phone.onEvent = func(e engine.Event) { changed = changed || e.Kind == engine.StatusChanged }
	await := func(d time.Duration, what string, right func() bool) {
		t.Helper()
		w.within(d, what, func() bool {
			if changed {
				last, changed = ann.Status(), false
			}
			return right()
		})
	}
	if s := ann.Status(); s.Online || s.CatchingUp {
		t.Errorf("asleep, it is online: %v, and catching up: %v", s.Online, s.CatchingUp)
	}

	ann.phone.Wake(w.now)
	await(time.Second, "the catch-up", func() bool { return last.Online && last.CatchingUp })
	if s := ann.Status(); len(s.Neighbours) > 0 || len(s.Keepers) == 0 || s.Synced || s.Behind < 10 || s.Behind > 40 {
		t.Errorf("20 messages behind, it has %d links and %d keepers, and says %d behind", len(s.Neighbours), len(s.Keepers), s.Behind)
	}

	ann.phone.cutOff = true
	await(15*time.Second, "going offline", func() bool { return !last.Online && !last.CatchingUp && len(last.Keepers) == 0 })

	ann.phone.cutOff, w.hold = false, nil
	await(time.Minute, "the end", func() bool { return last.Online && last.Synced && !last.CatchingUp && last.Behind == 0 })
}
