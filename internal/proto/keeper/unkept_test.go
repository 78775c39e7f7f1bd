package keeper_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/seat"
)

// buriedRecord has the first keepers store a message and its sequels, and then spoils that message at each: its text, or also the
// head of its record. The author is gone, and all keepers run again.
func buriedRecord(t *testing.T, holders, sequels int, head bool) (w *world, bob member, last wire.ID) {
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
	for range sequels {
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
			if at := int64(bytes.Index(data, raw)); at >= 0 && head {
				must(file.WriteAt(make([]byte, 100), at-40))
			} else if at >= 0 {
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
				k.keeper.Serve(w.now, w.list.Fleet, seat.AcceptLossRequest())
				broken += k.keeper.Status(w.now).Broken
			}
		}
		return broken == 0
	})
}

func TestAcceptingTheLossOfWhatWasNeverKeptFailsNoSync(t *testing.T) {
	for sequels, head := range map[int]bool{0: false, 1: false, 2: true, 600: false} {
		t.Run(fmt.Sprint(sequels), func(t *testing.T) {
			w, bob, _ := buriedRecord(t, 1, sequels, head)
			damaged := w.keepers[0]
			if head { // its disk counts as lost, beside two that have restarted
				w.acceptLoss()
			}
			bob = bob.restart()
			later := bob.keep("beside the damage")
			bob.phone.Sleep(w.now)
			w.acceptLoss()
			if w.run(2 * time.Minute); w.holders(1, later) != 3 || len(damaged.keeper.Status(w.now).Losses) == 0 || damaged.Channel(bob.ID()).Recovering() != "" {
				t.Fatalf("%+v", damaged.keeper.Status(w.now))
			}
			for _, down := range w.keepers {
				down.Node = nil
				w.run(10 * time.Second)
				bob.phone.Wake(w.now)
				ticket := bob.Sync(w.now)
				w.within(5*time.Second, "the Sync", func() bool { return bob.SyncedByKeepers(ticket) })
				bob.phone.Sleep(w.now)
				down.start()
				w.within(10*time.Second, "the start", down.ready)
			}
		})
	}
}

func TestSequelsThatMayHaveBeenKeptOutlastAnAcceptedLoss(t *testing.T) {
	for name, setting := range map[string]struct {
		holders int
		fault   func(sibling *node)
	}{
		"a sibling is damaged too": {2, func(*node) {}},
		"a sibling is down":        {1, func(k *node) { k.Node = nil }},
		"a sibling is wiped":       {1, (*node).wipe},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, last := buriedRecord(t, setting.holders, 2, false)
			setting.fault(w.keepers[1])
			w.run(time.Minute)
			w.acceptLoss()
			w.within(3*time.Minute, "the sequel's copying", func() bool { return w.holders(1, last) >= 2 })
		})
	}
}
