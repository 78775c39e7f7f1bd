package keeper_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
	"kestrel.example/skein/internal/unmet"
)

// buriedRecord has the first keepers store a message and its sequels, and then spoils that message at each.
// The author is gone, and all keepers run again.
func buriedRecord(t *testing.T, holders int) (w *world, bob member, last wire.ID) {
	w = newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("hello")
	w.run(2 * time.Second)
	bob.phone.Node = nil
	for _, k := range w.keepers[holders:] {
		k.Node = nil
	}
	buried := ann.send(strings.Repeat("a", 2000))
	w.run(4 * time.Second)
	for range 2 {
		last = ann.send("after")
		w.run(100 * time.Millisecond)
	}
	w.run(4 * time.Second)
	raw := ann.Bundle(buried).Raw
	ann.phone.Node = nil
	for _, k := range w.keepers {
		for _, name := range k.disk.Files() {
			file := must(k.disk.Open(name))
			data := make([]byte, file.Size())
			_, _ = file.ReadAt(data, 0)
			if at := int64(bytes.Index(data, raw)); at >= 0 {
				must(file.WriteAt([]byte("zzzz"), at+1000))
			}
		}
		k.start()
	}
	if w.run(10 * time.Second); w.keepers[0].keeper.Status(w.now).Broken != 1 {
		t.Fatal("nothing is damaged")
	}
	return w, bob, last
}

// acceptLoss does as the command.
func (w *world) acceptLoss() {
	w.t.Helper()
	w.within(2*time.Minute, "the mending", func() bool {
		broken := 0
		for _, k := range w.keepers {
			if k.Node != nil {
				k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
				broken += k.keeper.Status(w.now).Broken
			}
		}
		return broken == 0
	})
}

func TestAcceptingTheLossOfWhatWasNeverKeptFailsNoSync(t *testing.T) {
	t.Parallel()
	w, bob, _ := buriedRecord(t, 1)
	w.acceptLoss()
	w.run(2 * time.Minute)
	bob = bob.restart()
	ticket := bob.Sync(w.now)
	w.run(5 * time.Second)
	unmet.Bound(t, bob.SyncedByKeepers(ticket), "the sequels have become kept, so a Sync waits until the app gives the lost message up")
}

func TestSequelsOutlastAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]struct {
		holders int
		fault   func(sibling *node)
	}{
		"both siblings are sound":  {1, func(*node) {}},
		"a sibling is damaged too": {2, func(*node) {}},
		"a sibling is down":        {1, func(k *node) { k.Node = nil }},
		"a sibling is wiped":       {1, (*node).wipe},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _, last := buriedRecord(t, setting.holders)
			setting.fault(w.keepers[1])
			w.run(time.Minute)
			w.acceptLoss()
			w.within(3*time.Minute, "the sequel's copying", func() bool { return w.holders(1, last) >= 2 })
		})
	}
}
