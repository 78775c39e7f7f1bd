package store

import (
	"errors"
	"io"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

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
