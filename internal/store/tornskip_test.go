package store

import (
	"strings"
	"syscall"
	"testing"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/past"
)

// The message was kept after the first skip, and is lower than that. Only the second skip's cut covers it.
func TestASkipThatIsCutShortSkipsNothing(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s, low := open(t, d, 1), new(author).solo(1)
	var first, second cut.Cut
	first.Add(wire.Chain{1}, 10)
	second.AddBundle(low)
	must(t, skip(s, SkipMarker{Reason: SkippedAhead, Gaps: []wire.ID{{Height: 10}}, Cut: first, Floor: 11, SkipUnder: 11}))
	failSkipState(d)
	next := SkipMarker{Reason: SkippedAhead, Gaps: []wire.ID{{Height: 20}}, Cut: second, Floor: 21, SkipUnder: 21}
	if skip(s, next) == nil {
		t.Fatal("the commit has succeeded")
	}
	d.SetHook(nil)
	crashed := d.Clone()
	if s = open(t, crashed, 2); s.InSkipped(low) {
		t.Error("the message counts as skipped, and no gap stands for it")
	}
	must(t, skip(s, next))
	crashed.PowerLoss(seeded(1))
	if !open(t, crashed, 3).InSkipped(low) {
		t.Error("the whole skip does not cover it")
	}
}

// The skip that is repeated reaches back over previewed messages, so its cut is the smaller one.
func TestASkipTakesNothingOverFromOneThatWasCutShort(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s, low := open(t, d, 1), new(author).solo(1)
	var torn, whole cut.Cut
	torn.AddBundle(low)
	whole.Add(wire.Chain{1}, 10)
	failSkipState(d)
	if skip(s, SkipMarker{Reason: SkippedAhead, Gaps: []wire.ID{{Height: 20}}, Cut: torn, Floor: 21, SkipUnder: 21}) == nil {
		t.Fatal("the commit has succeeded")
	}
	d.SetHook(nil)
	crashed := d.Clone()
	s = open(t, crashed, 2)
	must(t, skip(s, SkipMarker{Reason: SkippedAhead, Gaps: []wire.ID{{Height: 10}}, Cut: whole, Floor: 11, SkipUnder: 11}))
	if s.InSkipped(low) || open(t, crashed.Clone(), 3).InSkipped(low) {
		t.Error("the message counts as skipped, and no gap stands for it")
	}
	failSkipState(crashed)
	_ = skip(s, SkipMarker{Reason: SkippedAhead, Gaps: []wire.ID{{Height: 20}}, Cut: torn, Floor: 21, SkipUnder: 21})
	crashed.SetHook(nil)
	if open(t, crashed.Clone(), 4).InSkipped(low) {
		t.Error("it does once a further skip has been cut short")
	}
}

// failSkipState fails the second of a skip's writes.
func failSkipState(d *memdisk.Disk) {
	d.SetHook(func(_ memdisk.Op, name string) error {
		if strings.Contains(name, past.SkipStateName) {
			return syscall.EIO
		}
		return nil
	})
}
