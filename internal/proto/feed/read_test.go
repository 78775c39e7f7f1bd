package feed

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
)

// readFrom returns a read of a slice from a holder, and where the notes go that its reader passes on.
func readFrom(h *holder) (*read, *[]NoteKind) {
	heard := new([]NoteKind)
	note := func(_ mono.Time, n Note) { *heard = append(*heard, n.Kind) }
	return &read{reader: NewReader(Config{Intake: &Intake{}, Note: note, Wake: func(mono.Time) {}}), holder: h, slice: &slice{}}, heard
}

// Each would take memory, and count as nothing towards the slice's bound.
func TestEmptyBundlesAreNotQueued(t *testing.T) {
	d, _ := readFrom(&holder{helper: true})
	if err := d.takeFrame(1, frameBundle, nil); err == nil || len(d.slice.batches) > 0 {
		t.Errorf("%d batches wait, and the error is %v", len(d.slice.batches), err)
	}
}

// A guide is stored, and says which addresses to read from.
func TestAHelperDoesNotSpeakForTheFleet(t *testing.T) {
	kinds := []NoteKind{NoteGuide, NoteFull, NoteGrace}
	for helper, want := range map[bool][]NoteKind{true: nil, false: kinds} {
		d, heard := readFrom(&holder{helper: helper})
		for _, kind := range kinds {
			d.takeNote(1, []byte{byte(kind)})
		}
		if !slices.Equal(*heard, want) {
			t.Errorf("from a helper: %v, the notes %v are taken", helper, *heard)
		}
	}
}
