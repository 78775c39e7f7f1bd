package store

import (
	"errors"
	"path"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

// sealedStore returns a store of several sealed segments, none of which it has read yet.
func sealedStore(t *testing.T) (*memdisk.Disk, *Store, []*wire.Bundle) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 4000
	bundles := a.chain(t, s, 100)
	return d, open(t, d, 2), bundles
}

func TestFailedReadIsAFaultUntilTheBytesAreRead(t *testing.T) {
	for name, read := range map[string]func(*Store, []*wire.Bundle) error{
		"Read": func(s *Store, _ []*wire.Bundle) error { _, err := readFrom(s, s.First()); return err },
		"List": func(s *Store, _ []*wire.Bundle) error {
			_, err := s.List(wire.ID{}, s.Top(), make([]wire.ID, 0, 200))
			return err
		},
		"Present": func(s *Store, _ []*wire.Bundle) error { _, _, err := s.Present(s.End(), 200); return err },
		"Entry":   func(s *Store, all []*wire.Bundle) error { _, err := s.Entry(all[0].ID); return err },
	} {
		d, s, bundles := sealedStore(t)
		d.SetHook(failOn(memdisk.OpRead))
		if err := read(s, bundles); !errors.Is(err, errInjected) || errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
		if s.Probe(); !errors.Is(s.Fault(), errInjected) || s.BeginCutBack(bundles[0].ID) != nil {
			t.Fatalf("%s: the fault is %v, or the log can be cut", name, s.Fault())
		}
		d.SetHook(nil)
		s.Probe()
		must(t, errors.Join(s.Fault(), read(s, bundles)))
		same(t, "damaged", s.Damaged(), nil)
	}
}

func TestFailedLookupLetsNothingBeTrimmed(t *testing.T) {
	d, s, bundles := sealedStore(t)
	d.SetHook(failOn(memdisk.OpRead))
	must(t, s.Retain(Limits{Bytes: 1 << 30, Age: 1, UpTo: s.End().Index, Keep: idsOf(bundles[:1])}))
	for _, g := range s.segments {
		g.Newest = 1
	}
	c := s.Begin()
	d.SetHook(nil)
	s.Finish(c, c.Run())
	if s.First().Index > 0 {
		t.Fatalf("the log now starts after %v", s.First())
	}
}

func TestFailedReadMakesNoStalePositionTrimmed(t *testing.T) {
	d, s, _ := sealedStore(t)
	foreign := logfile.PositionOf(1, ^s.active().End.Chain)
	must(t, errors.Join(s.Retain(Limits{Bytes: 10_000, UpTo: s.End().Index}), s.Flush()))
	if _, err := readFrom(s, foreign); !errors.Is(err, ErrStalePosition) {
		t.Fatalf("with a sound disk: %v", err)
	}
	d.SetHook(failOn(memdisk.OpRead))
	if _, err := readFrom(s, foreign); !errors.Is(err, ErrStalePosition) {
		t.Fatalf("with a failing one: %v", err)
	}
}

func TestKeyWhoseTableCannotBeReadIsNotTakenForNew(t *testing.T) {
	d, b := memdisk.New(), written(0, 0, 1)
	s := openAsAuthor(t, d)
	useKeys(t, s, b, keyring.TableKeys)
	d.SetHook(failOn(memdisk.OpRead))
	if _, found, err := s.FindKey(KeyForms{Plain: "0"}, b.Messages[0].Payload); found || !errors.Is(err, errInjected) {
		t.Fatalf("it is found: %v, with %v", found, err)
	}
}

func TestRunsThatAStartCannotReadMakeNoStalePositionTrimmed(t *testing.T) {
	d, s, _ := sealedStore(t)
	foreign := logfile.PositionOf(1, ^s.active().End.Chain)
	must(t, errors.Join(s.Retain(Limits{Bytes: 10_000, UpTo: s.End().Index}), s.Flush(), s.Close()))
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && path.Base(name) == past.RunsName {
			return errInjected
		}
		return nil
	})
	if _, err := readFrom(open(t, d, 2), foreign); !errors.Is(err, ErrStalePosition) {
		t.Fatalf("the position gives %v", err)
	}
}
