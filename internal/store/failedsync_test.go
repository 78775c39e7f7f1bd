package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The system goes on showing the bytes of a failed sync, and the next sync succeeds without writing them.
func TestStartAfterAFailedSyncWritesTheBytesAgain(t *testing.T) {
	for _, full := range []bool{false, true} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		a.chain(t, s, 2)
		must(t, errors.Join(s.Save(a.solo(10), ""), s.Flush()))
		must(t, errors.Join(s.Append(a.solo(10, s.Heads()...)), s.Save(a.solo(10), "")))
		d.SetHook(func(op memdisk.Op, name string) error {
			if op != memdisk.OpSync {
				return nil
			}
			d.DropWrites(name)
			return errInjected
		})
		if s.Begin().Run() == nil { // and the process is killed
			t.Fatal("the sync did not fail")
		}
		d.SetHook(nil)

		d.SetFull(full)
		s = open(t, d, 2)
		d.SetFull(false)
		must(t, errors.Join(s.Append(a.solo(10, s.Heads()...)), s.Save(a.solo(10), ""), s.Flush()))
		log, outbox := readAll(t, s), idsOf(s.Outbox())
		d.PowerLoss(nil)
		s = open(t, d, 3)
		same(t, "log", readAll(t, s), log)
		same(t, "outbox", idsOf(s.Outbox()), outbox)
	}
}
