package store

import (
	"errors"
	"io"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/store/disk/deferred"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

func TestReadOnlyStoreOpensDespiteLeftovers(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	for range 40 {
		a.chain(t, s, 8)
		must(t, errors.Join(s.Retain(Limits{Bytes: 50_000, UpTo: s.End().Index}), s.Flush()))
	}
	trimmed := s.name(1, logfile.LogSuffix)
	for _, name := range []string{trimmed, s.name(1, logfile.IndexSuffix), s.path(probeName), framed.Temporary(s.path(manifestName))} {
		must(t, smallfile.Write(d, name, nil))
	}
	must(t, d.Remove(s.path(past.FloorName+smallfile.TwinSuffix)))
	refuseWrites(d)
	opened := open(t, d, 2)
	same(t, "heads", opened.Heads(), s.Heads())
	d.SetHook(nil)
	if must(t, opened.Flush()); slices.Contains(d.Files(), trimmed) {
		t.Fatal("trimmed text stays once the disk is writable")
	}
}

func refuseWrites(d *memdisk.Disk) {
	d.SetHook(func(op memdisk.Op, _ string) error {
		if slices.Contains([]memdisk.Op{memdisk.OpCreate, memdisk.OpWrite, memdisk.OpRemove, memdisk.OpRename, memdisk.OpTruncate}, op) {
			return syscall.EROFS
		}
		return nil
	})
}

func TestStoreThatCrashedInATrimOpensOnAReadOnlyVolume(t *testing.T) {
	for name, trim := range map[string]func(*cramped){
		"whole segments": func(c *cramped) { c.pass(30 * time.Minute) },
		"in place":       func(c *cramped) { c.full = true; c.pass(2 * time.Hour) },
		"a front": func(c *cramped) {
			must(c.T, c.Retain(Limits{}))
			for post := 100; post < 300; post++ {
				c.post(post)
			}
			c.seal()
			_ = c.Retain(Limits{Bytes: 60_000, UpTo: c.End().Index, Proven: c.End().Index})
			_ = c.Flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, rng := newCramped(t), seeded(1)
			var wrecks []*memdisk.Disk
			c.disk.SetHook(func(op memdisk.Op, _ string) error {
				if op == memdisk.OpRename || op == memdisk.OpRemove || op == memdisk.OpSyncDir {
					wrecks = append(wrecks, c.disk.Clone())
				}
				return nil
			})
			trim(c)
			c.full = false
			for i, wreck := range wrecks {
				if i%2 == 0 {
					wreck.PowerLoss(rng)
				}
				want := readAll(t, open(t, wreck.Clone(), 2))
				refuseWrites(wreck)
				later := deferred.New(readOnlyDisk{wreck})
				c.disk, c.Store = wreck, open(t, later, 3)
				later.Start()
				same(t, "the log", readAll(t, c.Store), want)
				same(t, "its backup", readAll(t, open(t, backUp(t, c.Store, later), 2)), want)

				wreck.SetHook(nil)
				c.Probe()
				must(t, errors.Join(c.Flush(), c.Fault()))
				last := c.post(1)
				wreck.PowerLoss(nil)
				c.restart()
				c.expect(last, true)
				same(t, "the log once it is writable", readAll(t, c.Store)[:len(want)], want)
			}
		})
	}
}

type readOnlyDisk struct{ *memdisk.Disk }

func (readOnlyDisk) ReadOnly() error { return syscall.EROFS }

func TestStartOnAReadOnlyVolumeIsAFaultUntilAWriteWorks(t *testing.T) {
	var a author
	d := memdisk.New()
	for range 2 { // with no files, and with a log
		s := open(t, readOnlyDisk{d}, 1)
		if !errors.Is(s.Fault(), syscall.EROFS) {
			t.Fatalf("the fault is %v", s.Fault())
		}
		s.Probe()
		must(t, errors.Join(s.Flush(), s.Fault()))
		a.chain(t, s, 1)
	}
}

func TestSnapshotOfADamagedOutboxHasItsSpare(t *testing.T) {
	var a author
	d, copied := memdisk.New(), memdisk.New()
	s := open(t, d, 1)
	next := a.solo(500)
	for range 20 {
		must(t, errors.Join(s.Save(next, ""), s.Flush()))
		next = a.solo(500, next.ID)
	}
	_, err := s.outbox.Log.File.WriteAt(make([]byte, 4096), 8192)
	must(t, err)
	images, err := s.Freeze()
	must(t, err)
	saved := idsOf(s.Outbox())
	must(t, errors.Join(s.Save(next, ""), s.Flush()))
	for _, m := range images {
		must(t, m.Visit(d, func(name string, _ int64, content io.Reader) error {
			data, readErr := io.ReadAll(content)
			file, err := copied.Create(path.Clean(name))
			return errors.Join(readErr, err, file.Append(data, nil))
		}))
	}
	restored := open(t, copied, 2)
	if same(t, "outbox", idsOf(restored.Outbox()), saved); restored.Losses().Messages > 0 {
		t.Fatal(restored.Losses())
	}
}

func TestUnreadableSpareFailsNoSnapshot(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	must(t, errors.Join(s.Save(a.solo(500), ""), s.Flush()))
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && name == s.path(outfile.SpareName) {
			return io.ErrNoProgress
		}
		return nil
	})
	images, err := s.Freeze()
	must(t, err)
	for _, m := range images {
		must(t, m.Visit(d, func(_ string, _ int64, content io.Reader) error {
			_, err := io.Copy(io.Discard, content)
			return err
		}))
	}
}
