package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/keeper/replica"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// loneRecord leaves a damaged record at the first keeper, which no other keeper or member has. All keepers are down.
func loneRecord(t *testing.T, sequels int) (w *world, bob member, lone wire.ID) {
	w = newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("hello")
	w.run(2 * time.Second)
	bob.phone.Node, w.keepers[1].Node, w.keepers[2].Node = nil, nil, nil
	lone = ann.send(strings.Repeat("a", 2000))
	for range sequels {
		ann.send("after")
	}
	w.run(4 * time.Second)
	ann.phone.Node, w.keepers[0].Node = nil, nil
	for _, name := range w.keepers[0].disk.Files() {
		if strings.HasSuffix(name, ".log") {
			file := must(w.keepers[0].disk.Open(name))
			must(file.WriteAt([]byte("zzzz"), file.Size()-1000))
		}
	}
	return w, bob, lone
}

func TestADamagedRecordThatWasNeverKeptStopsNoOtherKeeper(t *testing.T) {
	t.Parallel()
	for sequels := range 2 {
		w, bob, _ := loneRecord(t, sequels)
		for _, k := range w.keepers {
			k.start()
		}
		if w.run(5 * time.Second); w.keepers[0].keeper.Status(w.now).Broken != 1 {
			t.Fatal("nothing is damaged")
		}
		bob.restart().keep("going on")
	}
}

func TestADamagedRecordThatMayHaveBeenKeptWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	for sequels := range 2 {
		w, bob, _ := loneRecord(t, sequels)
		damaged, sound, wiped := w.keepers[0], w.keepers[1], w.keepers[2]
		for _, k := range w.keepers {
			k.start()
		}
		w.run(5 * time.Second)
		wiped.wipe()
		if w.run(2 * time.Minute); wiped.ready() || damaged.keeper.Status(w.now).Broken != 1 {
			t.Fatal("the record is given up unasked")
		}
		for range 20 { // as the command does
			for _, k := range w.keepers {
				k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
			}
			w.run(250 * time.Millisecond)
		}
		if status := damaged.keeper.Status(w.now); status.Broken > 0 || len(status.Losses) == 0 {
			t.Fatalf("with %d sequels: %+v", sequels, status)
		}
		w.within(3*time.Minute, "the refill", wiped.ready)
		sound.Node = nil
		bob.restart().keep("going on")
	}
}

func TestAKeeperMendsAnEmptiedSegmentAsItStarts(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = 400_000 }) // so that segments close early
	ann, k := w.attached(1), w.keepers[0]
	for range 30 {
		ann.keep(strings.Repeat("a", 5000))
	}
	w.run(2 * time.Second)
	ann.phone.Node = nil
	files := k.disk.Files()
	name := files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, "00000002.log") })]
	size := must(k.disk.Open(name)).Size()
	must(0, must(k.disk.Open(name)).Truncate(0))
	if k.start(); k.keeper.Status(w.now).Broken != 1 {
		t.Fatal("the status shows no damage")
	}
	w.within(time.Minute, "the mending", func() bool {
		return k.keeper.Status(w.now).Broken == 0 && must(k.disk.Open(name)).Size() == size
	})
}

func TestARefillWaitsForWhatASiblingHasSetAside(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, damaged := w.attached(1), w.keepers[0]
	var last wire.ID
	for range 30 {
		last = ann.keep(strings.Repeat("a", 5000))
	}
	w.run(2 * time.Minute)
	ann.phone.Node = nil
	for _, name := range damaged.disk.Files() {
		if strings.HasSuffix(name, ".log") {
			must(must(damaged.disk.Open(name)).WriteAt([]byte("zzzz"), 45_000))
		}
	}
	damaged.start()
	w.keepers[1].wipe()
	w.keepers[2].wipe()
	w.run(time.Minute)
	for _, k := range w.keepers {
		k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
	}
	w.hold = func(p packet) bool { // no link brings anything early
		if !session.Owns(p.data) {
			clear(p.data)
		}
		return false
	}
	damaged.disk.SetHook(func(op memdisk.Op, name string) error { // nothing is delivered again for now
		if op == memdisk.OpWrite && strings.HasSuffix(name, ".log") && damaged.keeper.Status(w.now).Unfilled > 0 {
			return disk.ErrFull
		}
		return nil
	})
	for i := range 400 {
		if i == 20 {
			w.hold = nil
			damaged.disk.SetHook(nil)
		}
		w.run(250 * time.Millisecond)
		for _, k := range w.keepers {
			if k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest()); k != damaged && k.ready() && !k.Channel(ann.ID()).Had(last) {
				t.Fatal("a keeper is ready without the sound records")
			}
		}
	}
	if !w.keepers[1].ready() || w.holders(1, last) != 3 {
		t.Errorf("%+v", w.keepers[1].keeper.Status(w.now))
	}
}
