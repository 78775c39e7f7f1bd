package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestOnlyAMessageThatCameAfterAllTheHeadsIsVouchedFor(t *testing.T) {
	var a author
	s := open(t, memdisk.New(), 1)
	before := a.solo(1)
	head, after, late, absent := a.solo(1, before.ID), a.solo(2, before.ID), a.solo(3), a.solo(4)
	must(t, errors.Join(s.Append(before), s.Append(head), s.Append(after)))
	s.skipMarkers.Add(SkipMarker{Gaps: []wire.ID{late.ID}})
	must(t, errors.Join(s.Append(late), s.Flush()))
	for name, c := range map[string]struct {
		b, head      *wire.Bundle
		after, known bool
	}{
		"later": {after, head, true, true}, "ancestor": {before, head, false, true}, "the head": {head, head, false, true},
		"given up": {late, head, false, true}, "unknown head": {after, absent, false, true}, "not here yet": {absent, head, false, false},
	} {
		if after, known := s.LoggedAfter(c.b.ID, []wire.ID{c.head.ID}); after != c.after || known != c.known {
			t.Errorf("%s: after %v, known %v", name, after, known)
		}
	}
}

func TestSavedMessageThatFormat1TrimmedIsNoGap(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	s.past.Skip(10)
	s.past.Forgotten.BlindFormat1(10)
	message := func(height uint64) *wire.Bundle {
		return (&wire.Message{ID: wire.ID{Height: height}, Author: wire.KeyOf(testKey), Format1: true}).Alone()
	}
	saved, otherDevices := message(1), message(2)
	must(t, s.Save(saved, ""))
	same(t, "gaps for the saved message", s.SkipMarkerFor(saved).Gaps, nil)
	same(t, "gaps for another with the same key", s.SkipMarkerFor(otherDevices).Gaps, []wire.ID{otherDevices.ID})
	s.Recognise(saved)
	same(t, "unverified", s.Unverified(), []wire.ID{saved.ID})
}

func TestWhatASavedMessageOfFormat1CitesIsNoGap(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	s.past.Skip(10)
	s.past.Forgotten.BlindFormat1(10)
	message := func(height uint64, deps ...wire.ID) *wire.Bundle {
		return (&wire.Message{ID: wire.ID{Height: height}, Author: wire.KeyOf(testKey), Deps: deps, Format1: true}).Alone()
	}
	confirmed := message(1)
	saved := message(2, confirmed.ID)
	must(t, s.Save(saved, ""))
	s.Recognise(saved)
	same(t, "gaps", s.SkipMarkerFor(confirmed).Gaps, nil)
}
