package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
)

func TestAWipedKeeperDoesNotWaitLongForWhatBothSiblingsHaveTrimmed(t *testing.T) {
	t.Parallel()
	for _, policy := range []fleet.Policy{{RetainBytes: 40_000}, {RetainAge: 2 * time.Minute}} {
		w := newWorld(t)
		ann := w.attached(1)
		w.change(func(l *fleet.List) { l.Policy = policy })
		var last wire.ID
		for range 60 {
			last = ann.keep(strings.Repeat("x", 1000))
			w.run(4 * time.Second)
		}
		ann.phone.Sleep(w.now)
		wiped := w.keepers[0]
		wiped.wipe()
		w.run(time.Second)
		w.within(history.MissingAfter/3, "the refill", wiped.ready)
		if !wiped.Channel(ann.ID()).Had(last) {
			t.Errorf("under %+v the keeper is ready without the last message", policy)
		}
	}
}
