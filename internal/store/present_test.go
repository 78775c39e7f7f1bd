package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// One newcomer links, then a copied folder's message comes, and a second newcomer is served before the first.
func TestStartKeepsAChainThatRepeatsItsHeightsAfterTheMeeting(t *testing.T) {
	t.Parallel()
	for _, cached := range []bool{false, true} {
		s := open(t, memdisk.New(), 1)
		question := written(1, 0, 1)
		answer := written(2, 1, 1, question.ID)
		newest := written(3, 2, 1, answer.ID)
		must(t, errors.Join(s.Append(question), s.Append(answer), s.Append(newest), s.Flush()))
		start := func(at Position) cut.Cut {
			c, _, err := s.Present(at, 0)
			must(t, err)
			return c
		}
		met := s.End()
		if cached {
			start(met)
		}
		must(t, errors.Join(s.Append(written(1, 3, 1)), s.Append(written(3, 4, 1, newest.ID)), s.Flush()))
		start(s.End())
		if c := start(met); !c.CoversBundle(question) || !c.CoversBundle(answer) || c.CoversBundle(newest) {
			t.Errorf("the start covers the question: %v, its answer: %v, the newest: %v", c.CoversBundle(question), c.CoversBundle(answer), c.CoversBundle(newest))
		}
	}
}

// The table of chains has passed the meeting, so only a scan of the whole log would show how far the chain had come by then.
func TestStartKeepsSuchAChainAfterASeal(t *testing.T) {
	t.Parallel()
	s := open(t, memdisk.New(), 1)
	s.segmentBytes = 1 << 20
	question := written(100, 0, 1)
	must(t, s.Append(question))
	appendPacked(t, s, 2, 20, 1000, func() {})
	met := s.End()
	must(t, s.Append(written(100, 1, 1)))
	appendPacked(t, s, 130, 20, 1000, func() {})
	c, _, err := s.Present(met, 0)
	must(t, err)
	if !c.CoversBundle(question) {
		t.Error("the start does not cover the question")
	}
}

// The cut that comes with a gap also covers messages that the gap does not stand for, and that others may still hold.
func TestCutBorrowedUnderAStartIsSkippedOnlyAfterTheCatchUp(t *testing.T) {
	t.Parallel()
	old, gap, question := written(1, 0, 1), written(2, 1, 1), written(3, 2, 1)
	answer := written(4, 3, 1, question.ID)
	var start, trimmed cut.Cut
	start.AddBundle(old)
	for _, b := range []*wire.Bundle{gap, question, answer} {
		trimmed.AddBundle(b)
	}
	d := memdisk.New()
	s := open(t, d, 1)
	expect := func(when string, skipsAnswer bool) {
		t.Helper()
		if !s.InSkipped(old) || s.InSkipped(answer) != skipsAnswer {
			t.Errorf("%s, it skips the history before its start: %v, and the answer: %v", when, s.InSkipped(old), s.InSkipped(answer))
		}
	}
	must(t, skip(s, SkipMarker{Cut: start, Floor: 100, SkipUnder: 100, Start: 100}))
	must(t, skip(s, SkipMarker{Gaps: []wire.ID{gap.ID}, Cut: trimmed, Floor: 2}))
	expect("after the give-up", false)
	d.PowerLoss(nil)
	s = open(t, d, 2)
	expect("after a power loss", false)
	must(t, skip(s, SkipMarker{SkipUnder: 100}))
	expect("once it has caught up", true)
	d.PowerLoss(nil)
	s = open(t, d, 3)
	expect("after another power loss", true)
}
