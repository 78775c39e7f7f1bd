package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestCommittedConfirmationOutlastsAFailedSyncAndAPowerLoss(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	b := a.solo(10)
	must(t, errors.Join(s.Save(b, ""), s.Append(b), s.Flush()))
	s.Confirm(b.ID)
	must(t, s.Flush())
	must(t, s.Save(a.solo(10, b.ID), ""))
	s.Finish(s.Begin(), errInjected)
	must(t, s.outbox.Log.File.Sync())
	d.PowerLoss(nil)
	same(t, "outbox", idsOf(open(t, d, 2).Outbox()), nil)
}
