package store

import (
	"errors"
	"io"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

func TestImagesStayAsTheyWereWhileTheStoreWorks(t *testing.T) {
	for before := range 12 {
		d, backup := memdisk.New(), memdisk.New()
		s := open(t, d, 1)
		unsent := written(0, 0, 5)
		appendPacked(t, s, before, 3, 1, trimTo(t, s, 30_000))
		must(t, errors.Join(s.Save(unsent, "0"), s.Flush(), s.Append(written(9, 0, 1)), s.Save(written(0, 1, 1), "")))
		log := readAll(t, s)
		images, err := s.Freeze()
		must(t, err)
		must(t, s.Flush())
		s.Confirm(unsent.ID)
		s.outbox.Stale = true
		appendPacked(t, s, 10, 3, 1, trimTo(t, s, 30_000))
		for _, m := range images {
			must(t, m.Visit(d, func(name string, size int64, content io.Reader) error {
				data, err := io.ReadAll(content)
				if put(t, backup, name, data); int64(len(data)) != size {
					t.Fatalf("%s has %d bytes of %d", name, len(data), size)
				}
				return err
			}))
		}
		restored := open(t, backup, 2)
		same(t, "log", readAll(t, restored), log)
		if len(restored.Outbox()) != 1 || !knows(t, restored, 0, unsent) || restored.Losses().Messages > 0 {
			t.Fatalf("the outbox has %v", idsOf(restored.Outbox()))
		}
		first := s.First()
		s.Thaw()
		if trimTo(t, s, 30_000)(); s.First() == first {
			t.Fatal("trimming did not go on")
		}
	}
}

func TestLogThatACopyCannotReadIsAFaultAndNeverGoesAsZeros(t *testing.T) {
	for _, suffix := range []string{logfile.LogSuffix, logfile.IndexSuffix} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		a.chain(t, s, 5)
		must(t, errors.Join(s.rotate(), s.Flush()))
		d.SetHook(func(op memdisk.Op, name string) error {
			if op == memdisk.OpRead && name == s.name(1, suffix) {
				return errInjected
			}
			return nil
		})
		backUp := func() error {
			images, err := s.Freeze()
			must(t, err)
			for _, m := range images {
				err = errors.Join(err, m.Visit(d, func(_ string, _ int64, content io.Reader) error {
					_, err := io.Copy(io.Discard, content)
					return err
				}))
			}
			s.Thaw()
			s.CopyFailed(err)
			return err
		}
		if suffix == logfile.IndexSuffix { // a restored node builds it again
			must(t, backUp())
			continue
		}
		if err := backUp(); !errors.Is(err, errInjected) || !errors.Is(s.Fault(), errInjected) {
			t.Fatalf("%s: the copy gives %v, and the fault is %v", suffix, err, s.Fault())
		}
		for range writeOffAfter + 2 {
			s.Probe()
			must(t, s.Flush())
		}
		if err := backUp(); !errors.Is(err, errInjected) || len(s.Damaged()) != 5 {
			t.Fatalf("once it is written off, the copy gives %v, and %d of 5 records are asked for", err, len(s.Damaged()))
		}
	}
}
