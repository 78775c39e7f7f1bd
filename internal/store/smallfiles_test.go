package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

// withSmallFiles returns a store that has every small file of the present format. Its sealed segments are all trimmed if bare is true.
func withSmallFiles(t *testing.T, d *memdisk.Disk, bare bool) *Store {
	s := open(t, d, 1)
	must(t, s.Append(resumedAt(1000)))
	appendPacked(t, s, 30, past.MaxRecent+100, 1, trimTo(t, s, 50_000))
	var near, far cut.Cut
	near.Add(wire.Chain{1}, 5)
	far.Add(wire.Chain{2}, 9)
	must(t, errors.Join(skip(s, SkipMarker{Cut: near, Floor: 6, SkipUnder: 6, Start: 6}), skip(s, SkipMarker{Cut: far, Floor: 10, Gaps: []wire.ID{{Height: 9}}})))
	s.clock.Parse(binary.AppendVarint(nil, 7)) // it was set back by as many seconds
	s.clock.Due, s.maintenanceDue = true, true
	if must(t, s.Flush()); bare {
		must(t, errors.Join(s.rotate(), s.Flush()))
		s.retention.limits.Age = 1
		for _, g := range s.segments[:s.sealed] {
			g.Oldest, g.Newest = 1, 1
		}
		s.noteTrimDue()
		must(t, s.Flush())
	}
	return s
}

// knowledge describes all that a store has from its small files.
func knowledge(t *testing.T, s *Store) string {
	forgotten := s.Forgotten()
	return fmt.Sprint([]any{s.First(), readAll(t, s), s.Heads(), s.Floor(), s.Watermark(), forgotten.Append(nil), s.past.Runs, s.past.Ledgers,
		s.overtakers.Data(), s.skipStateData(), s.skipMarkers.Borrowed.Append(nil), past.CutData(s.skipMarkers.SkippedCut), past.CutData(s.skipMarkers.StartCut), s.clock.Append(nil)})
}

// badSectors fails the reads of each of those files until it is replaced.
func badSectors(d *memdisk.Disk, names ...string) {
	d.SetHook(func(op memdisk.Op, name string) error {
		switch i := slices.Index(names, path.Base(name)); {
		case i >= 0 && op == memdisk.OpRead:
			return errInjected
		case op == memdisk.OpRename:
			names = slices.DeleteFunc(names, func(bad string) bool { return path.Base(name) == framed.Temporary(bad) })
		}
		return nil
	})
}

func backUp(t *testing.T, s *Store, d disk.FS) *memdisk.Disk {
	backup := memdisk.New()
	images, err := s.Freeze()
	must(t, err)
	defer s.Thaw()
	for _, m := range images {
		must(t, m.Visit(d, func(name string, _ int64, content io.Reader) error {
			data, err := io.ReadAll(content)
			put(t, backup, name, data)
			return err
		}))
	}
	return backup
}

func TestUnreadableSmallFilesAreAFaultUntilTheyAreWrittenFromMemory(t *testing.T) {
	t.Parallel()
	for _, bare := range []bool{false, true} {
		d := memdisk.New()
		s := withSmallFiles(t, d, bare)
		var names []string
		for name := range smallFiles {
			if names = append(names, name); name != past.PassedName && !slices.Contains(d.Files(), s.path(name)) || bare != (s.sealed == 0) {
				t.Fatalf("the folder has no %s, or %d sealed segments", name, s.sealed)
			}
		}
		want := []string{knowledge(t, open(t, d.Clone(), 2))}
		badSectors(d, names...)
		same(t, "the backup", []string{knowledge(t, open(t, backUp(t, s, d), 2))}, want)
		if !errors.Is(s.Fault(), errInjected) {
			t.Fatalf("the fault is %v", s.Fault())
		}
		must(t, errors.Join(s.Flush(), s.Fault()))
		d.PowerLoss(nil)
		same(t, "the folder", []string{knowledge(t, open(t, d, 2))}, want)
	}
}

func TestUnreadableSmallFileStaysAFaultOnAFullDisk(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := withSmallFiles(t, d, false)
	badSectors(d, manifestName)
	backUp(t, s, d)
	for _, full := range []bool{true, true, false} {
		d.SetFull(full)
		s.Probe()
		if _ = s.Flush(); full != (s.Fault() != nil) {
			t.Fatalf("full is %v, and the fault %v", full, s.Fault())
		}
	}
	open(t, d, 2)
}

func TestTwinStandsInForOneThatAStartCannotRead(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	withSmallFiles(t, d, false)
	want := []string{knowledge(t, open(t, d, 2))}
	for _, name := range []string{past.FloorName, past.ForgottenName, past.SkipStateName} {
		for _, bad := range []string{name, name + smallfile.TwinSuffix} {
			badSectors(d, bad)
			same(t, "without "+bad, []string{knowledge(t, open(t, d, 2))}, want)
		}
		badSectors(d, name, name+smallfile.TwinSuffix)
		if _, err := Open(d, testDir, Options{Channel: testChannel}); !errors.Is(err, errInjected) {
			t.Fatalf("without both copies of %s: %v", name, err)
		}
	}
}
