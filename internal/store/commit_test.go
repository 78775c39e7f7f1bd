package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// commitOnce runs one commit. It returns how many syncs that made, and how many of those followed each other.
func commitOnce(s *Store, d *memdisk.Disk) (syncs, inTurn int, err error) {
	before, overlapped := d.Syncs(), d.Overlapped()
	c := s.Begin()
	err = c.Run()
	s.Finish(c, err)
	syncs = d.Syncs() - before
	return syncs, syncs - (d.Overlapped() - overlapped), err
}

func TestSealingAddsAtMostOneSyncToACommit(t *testing.T) {
	for _, sends := range []bool{false, true} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		must(t, errors.Join(s.Save(a.solo(1), ""), s.Append(a.solo(1)), s.Flush(), s.rotate(), s.Append(a.solo(1))))
		own, longer := 1, 0
		for commits := 0; s.sealed == 0; commits++ {
			if sends {
				own = 2
				must(t, s.Save(a.solo(1), ""))
			}
			must(t, s.Append(a.solo(1)))
			syncs, inTurn, err := commitOnce(s, d)
			if err != nil || syncs > own+1 || inTurn > 1 || commits > 3*(maxCrowded+1) {
				t.Fatalf("sends %v: commit %d made %d syncs, %d of them in turn: %v", sends, commits, syncs, inTurn, err)
			}
			longer += syncs - own
		}
		d.PowerLoss(nil)
		if sealed := open(t, d, 2).sealed; longer != 4 || sealed != 1 {
			t.Errorf("sends %v: after %d more syncs, %d segments stay sealed", sends, longer, sealed)
		}
	}
}

func TestOutboxIsRewrittenBesideTheCommit(t *testing.T) {
	var a author
	d := memdisk.New()
	s, b := open(t, d, 1), a.solo(1)
	must(t, errors.Join(s.Save(b, ""), s.Append(b), s.Flush(), s.Append(a.solo(1))))
	s.outbox.Stale = true
	if syncs, inTurn, err := commitOnce(s, d); err != nil || syncs != 3 || inTurn != 1 {
		t.Fatalf("%d syncs, %d of them in turn: %v", syncs, inTurn, err)
	}
}

// A commit over two segments fails at a mark, and so does every later write of a mark. What is appended next must
// not lie under a mark of that commit, where a torn write would pass for damage.
func TestFailedCommitLeavesNoMarkPastTheLog(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	first := a.solo(1)
	must(t, errors.Join(s.Append(first), s.Flush(), s.Append(a.solo(500)), s.rotate(), s.Append(a.solo(1))))
	writes := 0
	d.SetHook(func(op memdisk.Op, _ string) error {
		if op != memdisk.OpWrite {
			return nil
		}
		if writes++; writes > 1 {
			return errInjected
		}
		return nil
	})
	if _, _, err := commitOnce(s, d); err == nil {
		t.Fatal("the commit did not fail")
	}
	d.SetHook(nil)
	if s = open(t, d, 2); s.shortened == Shortened {
		t.Error("the log is taken to have lost its end")
	}
	same(t, "heads", s.Heads(), []wire.ID{first.ID})
}

// The cut after a failed commit must be durable before the next segment is, also if its own sync has failed.
func TestCutWhoseSyncFailedIsSyncedBeforeTheNextSegment(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	must(t, errors.Join(s.Append(a.solo(1)), s.Flush(), s.Append(a.solo(1))))
	for _, failing := range []memdisk.Op{memdisk.OpWrite, memdisk.OpSync} {
		d.SetHook(failOn(failing))
		if _, _, err := commitOnce(s, d); err == nil {
			t.Fatalf("the commit outlived a failed %s", failing)
		}
	}
	d.SetHook(nil)
	last := a.solo(1)
	must(t, errors.Join(s.rotate(), s.Append(last)))
	_, _, err := commitOnce(s, d)
	must(t, err)
	if d.PowerLoss(nil); !open(t, d, 2).Has(last.ID) {
		t.Fatal("a durable bundle is gone")
	}
}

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
