package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestOnlyTheCursorOfADurableRecordGivesABundle(t *testing.T) {
	_, s, bundles := segmented(t)
	must(t, s.Append(new(author).solo(30, s.Heads()...)))
	located := map[Cursor]wire.ID{}
	for _, b := range bundles {
		at, _ := s.Locate(b.ID)
		located[at] = b.ID
	}
	for record := range located {
		for _, at := range []Cursor{0, record, record + 1, record + 1<<cursorShift} {
			var got wire.ID
			if b := s.BundleAt(at); b != nil {
				got = b.ID
			}
			if got != located[at] || s.IDAt(at) != got {
				t.Fatalf("the cursor %x gives %v and %v, want %v", at, got, s.IDAt(at), located[at])
			}
		}
	}
}
