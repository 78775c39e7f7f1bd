package journal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// discard deletes the first book, as a node does a channel.
func (o *owner) discard() *book {
	b := o.books[0]
	check(errors.Join(remove(o, b.log()), remove(o, b.note()), o.SyncDir(b.dir), o.SyncDir("notes")))
	o.books = o.books[1:]
	return b
}

func TestNoReplayBringsBackANoteThatWasRemovedBeforeAScrub(t *testing.T) {
	o := newOwner(2)
	check(o.commit(100, o.books...))
	b := o.discard()
	check(o.Scrub(b.dir))
	if o.disk.PowerLoss(nil); contentOf(must(Open(o.disk)), b.note()) != nil {
		t.Error("the note is back")
	}
	check(o.restart(o.disk, false))
}

// The power fails at each step, and each time some of the unsynced sectors are written.
func TestScrubNeedsNoRoomAndLosesNothingElse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		rng, o := rand.New(rand.NewPCG(seed, 0)), newOwner(4)
		for range rng.IntN(60) {
			check(o.commit(rng.IntN(1+rng.IntN(3000)), o.books[rng.IntN(2):2]...))
		}
		check(o.commit(100, o.books...))
		var states []*memdisk.Disk
		o.disk.SetHook(func(op memdisk.Op, _ string) error { // what has its room can be written over
			if states = append(states, o.disk.Clone()); op == memdisk.OpCreate {
				return disk.ErrFull
			}
			return nil
		})
		o.Journal = must(Open(o.disk))
		if err := o.Start([8]byte{1}, false); err != nil && !errors.Is(err, disk.ErrFull) {
			t.Fatal(err)
		}
		b := o.discard()
		states = nil
		if err := o.Scrub(b.dir); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		o.disk.SetHook(nil)
		o.disk.PowerLoss(nil)
		if bytes.Contains(append(contentOf(o.disk, zoneNames[0]), contentOf(o.disk, zoneNames[1])...), []byte("<book0")) || contentOf(must(Open(o.disk)), b.note()) != nil {
			t.Fatalf("seed %d: the text or the note is left", seed)
		}
		for i, d := range append(states, o.disk) {
			d.PowerLoss(rng)
			if err := o.restart(d, false); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, i, err)
			}
		}
	}
}

// A keeper on a full disk scrubs each of its channels in one commit. Its zones take up to 128 MB.
func TestManyScrubsOfAFullDiskReadTheZonesOnce(t *testing.T) {
	t.Parallel()
	o := newOwner(40)
	for books := range slices.Chunk(o.books, 4) {
		check(o.commit(100, books...))
	}
	opened := 0
	o.disk.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpOpen && name == zoneNames[0] {
			opened++
		}
		if op == memdisk.OpCreate {
			return disk.ErrFull
		}
		return nil
	})
	if err := o.Empty(); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("emptying gives %v", err)
	}
	for _, b := range o.books {
		check(o.Scrub(b.dir))
	}
	if opened > 2 {
		t.Errorf("a zone was opened %d times", opened)
	}
	o.disk.SetHook(nil)
	o.disk.PowerLoss(nil)
	if bytes.Contains(append(contentOf(o.disk, zoneNames[0]), contentOf(o.disk, zoneNames[1])...), []byte("<book")) {
		t.Error("a text is left")
	}
	check(o.restart(o.disk, false))
}

// The zones have been removed, but a power loss can still bring them back.
func TestAScrubInPlaceFailsUntilTheZonesNamesAreDurable(t *testing.T) {
	t.Parallel()
	o := newOwner(1)
	check(o.commit(100, o.books...))
	o.disk.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSyncDir && name == "." {
			return disk.ErrFull
		}
		return nil
	})
	if o.Empty() == nil {
		t.Fatal("it has been emptied")
	}
	err := o.Scrub(o.books[0].dir)
	o.disk.SetHook(nil)
	o.disk.PowerLoss(nil)
	if err == nil && bytes.Contains(append(contentOf(o.disk, zoneNames[0]), contentOf(o.disk, zoneNames[1])...), []byte("<book0")) {
		t.Error("the scrub has succeeded, and the text is back")
	}
}

// On a volume that copies on write, even a scrub in place takes room.
func TestAScrubWorksOnADiskThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	o := newOwner(2)
	check(o.commit(100, o.books[0]))
	o.disk.SetFull(true)
	if err := o.Scrub(o.books[0].dir); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("a scrub beside an unwritten note gives %v", err)
	}
	if err := o.Scrub(o.discard().dir); err != nil {
		t.Errorf("once that note is removed: %v", err)
	}

	o = newOwner(2)
	check(o.commit(100, o.books[0]))
	if o.disk.SetFull(true); o.Empty() == nil {
		t.Fatal("it has been emptied")
	}
	if err := o.Scrub(o.books[1].dir); err != nil {
		t.Errorf("a folder with nothing in the journal: %v", err)
	}
}
