package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// A message of format 1 cannot follow one of a later format.
func TestGapOfFormat1MarksOnlyMessagesOfThatFormat(t *testing.T) {
	d := memdisk.New()
	s := open(t, d, 1)
	s.past.Skip(10)
	s.past.Forgotten.BlindFormat1(10)
	old := (&wire.Message{ID: wire.ID{Height: 8}, Deps: []wire.ID{{Height: 7}}, Format1: true}).Alone()
	w := s.WaiverFor(old)
	same(t, "reported", w.Gaps, []wire.ID{old.ID})
	must(t, waive(s, w))
	if s.WaiverFor(old).Marks() {
		t.Error("it is waived again")
	}
	d.PowerLoss(nil)
	s = open(t, d, 2)
	must(t, errors.Join(s.Append(written(2, 0, 1)), s.Flush()))
	same(t, "marks", marks(t, s), []bool{false})
	ancestor := (&wire.Message{ID: wire.ID{Height: 6}, Format1: true}).Alone()
	if !s.waivers.Late(ancestor, &ancestor.Messages[0]) {
		t.Error("what may be its ancestor is not late")
	}
}
