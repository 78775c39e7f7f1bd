package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

// skip stores a skip marker and puts it into effect.
func skip(s *Store, w SkipMarker) error {
	s.AddSkipMarker(w)
	err := s.Flush()
	for s.Skipping() {
		s.ApplySkipMarker()
	}
	return err
}

// marks returns which entries of the log are late.
func marks(t *testing.T, s *Store) (late []bool) {
	entries, err := s.Read(s.First(), make([]Entry, 0, 10_000))
	must(t, err)
	for _, e := range entries {
		late = append(late, e.Late)
	}
	return late
}

func TestGapsAreCountedOnceAndComeLateOnce(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := open(t, d, 1)
	var given []*wire.Bundle
	for i := range past.MaxSkipped + 100 {
		given = append(given, written(2, i, 1))
	}
	ids := idsOf(given)
	for some := range slices.Chunk(ids, 500) {
		must(t, errors.Join(skip(s, SkipMarker{Gaps: some[:5]}), skip(s, SkipMarker{Gaps: some})))
	}
	d.PowerLoss(nil)
	s = open(t, d, 2)
	same(t, "gaps", s.Gaps(), ids[len(ids)-past.MaxGaps:])
	if s.Skipped() != uint64(len(ids)) || s.WholeFrom() != 2 || len(s.skipMarkers.IDs) > past.MaxSkipped || s.Has(ids[0]) || s.Floor() != 0 {
		t.Fatalf("%d skipped, whole from %d", s.Skipped(), s.WholeFrom())
	}
	for _, b := range given {
		if must(t, s.Append(b)); !errors.Is(s.Append(b), ErrDelivered) {
			t.Fatalf("%v came twice", b.ID)
		}
	}
	must(t, errors.Join(s.Append(written(3, 0, 1, ids[0])), s.Flush()))
	same(t, "marks", marks(t, s), append(slices.Repeat([]bool{true}, len(ids)), false))
}

func TestSkipMarkerHasNoEffectUntilItIsOnDisk(t *testing.T) {
	d := memdisk.New()
	s, id := open(t, d, 1), wire.ID{Height: 3}
	d.SetFull(true)
	if err := skip(s, SkipMarker{Gaps: []wire.ID{id}}); err == nil || s.GivenUp(id) || s.Skipping() {
		t.Fatalf("on a full disk: %v", err)
	}
	d.SetFull(false)
	s.AddSkipMarker(SkipMarker{Gaps: []wire.ID{id}})
	if _, durable := s.NextSkipMarker(); durable || s.GivenUp(id) {
		t.Fatal("it took effect before a commit")
	}
	must(t, s.Flush())
	if d.PowerLoss(nil); !open(t, d, 2).GivenUp(id) {
		t.Fatal("it was lost")
	}
}

func TestNoSkipMarkerMakesAGapOfWhatTheLogHolds(t *testing.T) {
	for _, reason := range []past.Reason{Automatic, Declined, Unspread, SkippedAhead, Previewed} {
		d, arrived, lacking := memdisk.New(), written(2, 0, 1), wire.ID{Height: 3}
		s := open(t, d, 1)
		must(t, s.Append(arrived))
		s.AddSkipMarker(SkipMarker{Gaps: []wire.ID{arrived.ID, lacking}, Reason: reason})
		must(t, s.Flush())
		restarted := open(t, d.Clone(), 2) // before the skip marker has taken effect
		if reported, stored := s.ApplySkipMarker(), restarted.Gaps(); !slices.Equal(reported, []wire.ID{lacking}) || !slices.Equal(stored, reported) {
			t.Errorf("with reason %d it reports the gaps %v, and has stored %v", reason, reported, stored)
		}
	}
}

func TestGapsOutlastABadSectorInEitherCopy(t *testing.T) {
	d, gaps := memdisk.New(), []wire.ID{{Height: 3}}
	s := open(t, d, 1)
	must(t, skip(s, SkipMarker{Gaps: gaps, Floor: 4}))
	for _, name := range []string{past.SkipStateName, past.SkipStateName + smallfile.TwinSuffix, past.SkipStateName} {
		put(t, d, s.path(name), make([]byte, sector))
		s = open(t, d, 2)
		if same(t, "gaps", s.Gaps(), gaps); s.Floor() != 4 || s.Skipped() != 1 {
			t.Fatalf("without %s the floor is %d, with %d skipped", name, s.Floor(), s.Skipped())
		}
	}
}

func TestLateMarksOutlastSealingAndTheLossOfAnIndex(t *testing.T) {
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 1
	old, stranger := written(1, 0, 1), written(2, 0, 1)
	fresh := written(3, 0, 1, wire.ID{Height: 200})
	var c cut.Cut
	c.Add(old.Chain(), 100)
	must(t, skip(s, SkipMarker{Cut: c, Floor: 101, SkipUnder: 101}))
	if !s.InSkipped(old) || s.Old(old) || s.InSkipped(stranger) || s.InSkipped(pack(nil)) || s.Floor() != 101 || s.Watermark() != 0 {
		t.Fatal("only what the borrowed cut covers is skipped, and none of it counts as had")
	}
	for _, b := range []*wire.Bundle{stranger, pack(nil, fresh, old), written(4, 0, 1)} {
		must(t, errors.Join(s.Append(b), s.Flush()))
	}
	want := []bool{false, false, true, false}
	same(t, "sealed", marks(t, s), want)
	must(t, d.Remove(s.name(2, logfile.IndexSuffix)))
	same(t, "rebuilt", marks(t, open(t, d, 2)), want)
}

func TestCutOfAnOlderFolderIsBorrowedIfItHasNeverTrimmed(t *testing.T) {
	d, old := memdisk.New(), written(1, 0, 1)
	s := open(t, d, 1)
	var adopted past.Past
	var c cut.Cut
	c.Add(old.Chain(), 100)
	adopted.Skip(101)
	must(t, adopted.Write(s.files(), c, logfile.Origin{Number: 1}))
	for salt := range uint64(2) {
		s = open(t, d, 2+salt)
		if must(t, s.Flush()); s.Old(old) || !s.InSkipped(old) || s.Floor() != 101 || s.SkipState().Start != 101 {
			t.Fatalf("it has the floor %d, and has waived %+v", s.Floor(), s.SkipState())
		}
	}
	must(t, errors.Join(s.Append(old), s.Flush()))
	same(t, "marks", marks(t, s), []bool{true})
}

func TestARestartDoesNotReviveASkipMarkerWhoseCommitFailed(t *testing.T) {
	d, arrived := memdisk.New(), written(2, 0, 1)
	s := open(t, d, 1)
	s.AddSkipMarker(SkipMarker{Gaps: []wire.ID{arrived.ID}, Reason: SkippedAhead})
	d.SetHook(func(_ memdisk.Op, name string) error {
		if strings.Contains(name, past.SkipStateName+smallfile.TwinSuffix) {
			return errors.New("the second copy cannot be written")
		}
		return nil
	})
	if s.Flush() == nil {
		t.Fatal("the commit has not failed")
	}
	d.SetHook(nil)
	must(t, errors.Join(s.Append(arrived), s.Flush()))
	if gaps := open(t, d, 2).Gaps(); len(gaps) > 0 {
		t.Errorf("it reports the gaps %v, and has logged that message with no mark", gaps)
	}
}

func TestAStartRetractsTheGapsOfAFailedCommitThatWasNotUndone(t *testing.T) {
	solo := written(2, 0, 1)
	for name, c := range map[string]struct {
		failure error
		arrived *wire.Bundle
		commits bool
	}{
		"the disk was full":                     {disk.ErrFull, solo, true},
		"the disk was full, and a bundle comes": {disk.ErrFull, pack(nil, solo), true},
		"the process dies in the next commit":   {errors.New("the second copy cannot be written"), solo, false},
	} {
		d, absent := memdisk.New(), written(3, 0, 1).ID
		s := open(t, d, 1)
		s.AddSkipMarker(SkipMarker{Gaps: []wire.ID{c.arrived.ID, absent}})
		d.SetHook(func(_ memdisk.Op, file string) error {
			if strings.Contains(file, past.SkipStateName+smallfile.TwinSuffix) {
				return c.failure
			}
			return nil
		})
		if s.Flush() == nil {
			t.Fatalf("%s: the commit has not failed", name)
		}
		d.SetHook(nil)
		must(t, s.Append(c.arrived))
		if c.commits {
			must(t, s.Flush())
		} else {
			s.Begin()
		}
		s = open(t, d.Clone(), 2)
		same(t, name+": marks", marks(t, s), []bool{false})
		if gaps := s.Gaps(); !slices.Equal(gaps, []wire.ID{absent}) || s.Skipped() != 1 || s.GivenUp(c.arrived.ID) {
			t.Errorf("%s: it reports the gaps %v, and counts %d", name, gaps, s.Skipped())
		}
	}
}

func TestAStartKeepsAGapThatWasFilledLate(t *testing.T) {
	d, arrived := memdisk.New(), written(2, 0, 1)
	s := open(t, d, 1)
	must(t, errors.Join(skip(s, SkipMarker{Gaps: []wire.ID{arrived.ID}}), s.Append(arrived), s.Flush()))
	same(t, "gaps", open(t, d, 2).Gaps(), []wire.ID{arrived.ID})
}
