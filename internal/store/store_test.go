package store

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
	"kestrel.example/skein/internal/unmet"
)

func TestEmptyStoreMakesNoFile(t *testing.T) {
	d := memdisk.New()
	s := open(t, d, 1)
	must(t, errors.Join(s.Retain(Limits{Bytes: 1, Age: time.Second, UpTo: s.End().Index}), s.Flush(), s.Close()))
	same(t, "files", d.Files(), nil)
	if err := s.Append(new(author).solo(1)); !errors.Is(err, fs.ErrClosed) {
		t.Fatalf("Append after Close: %v", err)
	}
}

func TestCommitIsOneSync(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	first := a.solo(1)
	must(t, errors.Join(s.Save(first, ""), s.Append(first), s.Flush()))
	b := a.solo(1, first.ID)
	for _, step := range []struct {
		name  string
		do    func() error
		syncs int
	}{
		{"Save", func() error { return s.Save(b, "key") }, 1},
		{"Append", func() error { return s.Append(b) }, 1},
		{"Confirm", func() error { s.Confirm(b.ID); return nil }, 1},
	} {
		before := d.Syncs()
		must(t, errors.Join(step.do(), s.Flush()))
		if syncs := d.Syncs() - before; syncs != step.syncs {
			t.Errorf("%s took %d syncs, want %d", step.name, syncs, step.syncs)
		}
	}
}

func TestRestoredLogRefusesLaterPositions(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	a.chain(t, s, 4)
	backup, kept := d.Clone(), s.End()
	later := a.chain(t, s, 4)

	restored := open(t, backup, 2)
	for _, b := range append(later, a.solo(1)) {
		if _, err := readFrom(restored, s.End()); !errors.Is(err, ErrStalePosition) {
			t.Fatalf("with %d entries: %v", restored.End().Index, err)
		}
		must(t, errors.Join(restored.Append(b), restored.Flush()))
	}
	if _, err := restored.ReadBefore(s.End(), make([]Entry, 0, 1)); !errors.Is(err, ErrStalePosition) {
		t.Fatalf("once the log has grown again: %v", err)
	}
	_, err := readFrom(restored, kept)
	must(t, err)
}

func TestPositionText(t *testing.T) {
	p, text := Position{Index: 42, Hash: 0xabc}, "42.0000000000000abc"
	if got, err := ParsePosition(text); got != p || err != nil || p.String() != text {
		t.Fatalf("%v, %v, %s", got, err, p)
	}
	for _, bad := range []string{"", "42", "42.abc", "-1.0000000000000abc", "42.000000000000000g"} {
		if _, err := ParsePosition(bad); err == nil {
			t.Errorf("%q passed", bad)
		}
	}
}

func TestTrimBoundsTheDisk(t *testing.T) {
	const limit = 100_000
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	unconfirmed := a.solo(1)
	must(t, s.Save(unconfirmed, ""))
	var all []*wire.Bundle
	var most int64
	for round := range 200 {
		all = append(all, a.chain(t, s, 8)...)
		must(t, s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}))
		if used := d.Usage() - s.past.LedgerBytes(); used > limit*1.05 || round > 50 && used < limit*0.7 {
			t.Fatalf("round %d: %d bytes on disk", round, used)
		}
		most = max(most, d.Usage())
	}
	unmet.Bound(t, most <= limit*1.05, "with the record of trimmed IDs, %d bytes are on disk under a limit of %d", most, limit)
	s = open(t, d, 2)
	if _, err := readFrom(s, Position{}); !errors.Is(err, ErrTrimmed) {
		t.Fatal(err)
	}
	for _, b := range all {
		if err := s.Append(b); !errors.Is(err, ErrDelivered) || s.Durable(b.ID) != (s.Get(b.ID) != nil) {
			t.Fatalf("%v: %v", b.ID, err)
		}
	}
	same(t, "outbox", idsOf(s.Outbox()), []wire.ID{unconfirmed.ID})
}

func TestTrimByAge(t *testing.T) {
	var a author
	d, now := memdisk.New(), time.Unix(1e9, 0)
	options := Options{Channel: testChannel, Wall: func() time.Time { return now }}
	var last *wire.Bundle
	for hour := range 60 {
		s, err := Open(d, testDir, options)
		must(t, err)
		must(t, errors.Join(s.Retain(Limits{Bytes: 0, Age: 24 * time.Hour, UpTo: s.End().Index}), s.Flush(), s.Retain(Limits{Bytes: 0, Age: 24 * time.Hour, UpTo: s.End().Index})))
		young := min(hour, 30) - max(0, min(hour-24, 30)) // one message an hour for 30 hours, then silence
		if kept := len(readAll(t, s)); kept < young || kept > young+24/past.TrimSteps+1 {
			t.Fatalf("hour %d: %d kept, of which %d should be young", hour, kept, young)
		}
		if hour < 30 {
			last = a.chain(t, s, 1)[0]
		}
		same(t, "heads", s.Heads(), []wire.ID{last.ID})
		now = now.Add(time.Hour)
	}
	same(t, "files", d.Files(), []string{"channel/00000008.ids", "channel/floor", "channel/floor2", "channel/manifest", "channel/outbox", "channel/runs", "channel/spare"})
}

func TestKeysOutliveConfirmationWithinABound(t *testing.T) {
	const sent = keyring.MostKept + 1500
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	stuck, payload := a.solo(1), a.solo(100)
	must(t, s.Save(stuck, "stuck"))
	for i := range sent {
		must(t, errors.Join(s.Save(payload, fmt.Sprint(i)), s.Flush()))
		s.Confirm(payload.ID)
	}
	if d.Usage()-s.keyTables.Bytes() > 2<<20 {
		t.Errorf("the outbox takes %d bytes", d.Usage())
	}
	unmet.Bound(t, d.Usage() <= 2<<20, "with the tables of keys, %d bytes are on disk, want at most 2 MiB", d.Usage())
	s = open(t, d, 2)
	for i := range sent {
		if _, known, err := s.Recall(fmt.Sprint(i), make([]byte, 100)); !known || err != nil {
			t.Fatalf("key %d: known is %v", i, known)
		}
	}
	if id, _, _ := s.Recall("stuck", make([]byte, 1)); id != stuck.ID || s.Save(payload, "stuck") == nil {
		t.Fatal("the key of an unconfirmed message was forgotten")
	}
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	f := newFolder(t)
	f.disk.SetFull(true)
	s, b := open(t, f.disk, 2), f.author.solo(1, f.heads...)
	if appended, saved := s.Append(b), s.Save(b, "new"); !errors.Is(appended, disk.ErrFull) || !errors.Is(saved, disk.ErrFull) {
		t.Fatal(appended, saved)
	}
	s.Confirm(f.outbox[0].ID)
	same(t, "log", readAll(t, s), f.log)
	f.disk.SetFull(false)
	must(t, errors.Join(s.Save(b, "new"), s.Append(b), s.Flush()))
	same(t, "outbox", idsOf(open(t, f.disk, 3).Outbox()), []wire.ID{f.outbox[1].ID, b.ID})
}

// The race detector watches this one: commits seal segments on a real disk while the store is in use.
func TestCommitsRunBesideTheStore(t *testing.T) {
	var a author
	d, err := disk.OS(t.TempDir())
	must(t, err)
	s := open(t, d, 1)
	s.segmentBytes = 2000
	var all []*wire.Bundle
	for range 20 {
		c, done := s.Begin(), make(chan error)
		go func() { done <- c.Run() }()
		for range 5 {
			b := a.solo(50, s.Heads()...)
			all = append(all, b)
			must(t, errors.Join(s.Save(b, ""), s.Append(pack(nil, b))))
			readAll(t, s)
		}
		s.Finish(c, <-done)
	}
	must(t, errors.Join(s.Flush(), s.Fault(), s.Close()))
	s = open(t, d, 2)
	if entries := readAll(t, s); len(entries) != len(all) {
		t.Fatalf("%d entries of %d", len(entries), len(all))
	}
	same(t, "outbox", idsOf(s.Outbox()), idsOf(all))
	must(t, errors.Join(s.Close(), Destroy(d, testDir), d.Close()))
	names, err := d.List(".")
	must(t, err)
	same(t, "files", names, []string{"lock"})
}

func TestOpenReadsNoSealedSegment(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 1000
	var counts []int
	for range 2 {
		a.chain(t, s, 200)
		operations, clone := 0, d.Clone()
		clone.SetHook(func(memdisk.Op, string) error { operations++; return nil })
		open(t, clone, 2)
		counts = append(counts, operations)
	}
	if counts[1] > counts[0] || counts[0] > 20 {
		t.Fatalf("disk operations in Open: %v", counts)
	}
}

func TestSmallFileSurvivesACrashAtAnyStep(t *testing.T) {
	d := memdisk.New()
	if _, err := smallfile.Read(d, "key"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	must(t, smallfile.Write(d, "key", []byte("old")))
	expect := func(wanted ...string) {
		for seed := range uint64(20) {
			clone := d.Clone()
			clone.PowerLoss(seeded(seed))
			if data, err := smallfile.Read(clone, "key"); err != nil || string(data) != wanted[0] && string(data) != wanted[len(wanted)-1] {
				t.Fatalf("%q, %v", data, err)
			}
		}
	}
	d.SetHook(func(memdisk.Op, string) error { expect("old", "new"); return nil })
	must(t, smallfile.Write(d, "key", []byte("new")))
	d.SetHook(nil)
	for range 2 { // each read repairs the copy that went bad
		for _, offset := range []int64{0, size(t, d, "key") - 1} {
			must(t, d.Corrupt("key", offset))
			expect("new")
			_, err := smallfile.Read(d, "key")
			must(t, err)
		}
	}
	must(t, errors.Join(d.Corrupt("key", 0), d.Corrupt("key", size(t, d, "key")-1)))
	if _, err := smallfile.Read(d, "key"); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

func TestPackedLogSealsEachTimeItDoubles(t *testing.T) {
	t.Parallel()
	s := open(t, memdisk.New(), 1)
	appendPacked(t, s, 5*logfile.SegmentRecords/2/50, 3, 1, func() {
		if end, sealed := s.End().Index, s.active().Start.Last.Index; end-sealed >= max(logfile.SegmentRecords, sealed)+50 {
			t.Fatalf("of %d entries, %d are sealed", end, sealed)
		}
	})
	if s.sealed != 2 {
		t.Fatalf("%d sealed segments", s.sealed)
	}
}
