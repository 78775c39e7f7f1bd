package store

import (
	"errors"
	"path"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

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
