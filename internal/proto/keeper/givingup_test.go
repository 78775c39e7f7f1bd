package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

func TestAMessageThatComesWhileItIsGivenUpIsMarkedLate(t *testing.T) {
	w := newWorld(t)
	ann, author := w.attached(1), w.newNode().key
	photo := wire.NewSolo(ann.ID(), author, wire.Nonce{1}, nil, nil)
	ann.TakeFromSibling(wire.Key{}, [][]byte{wire.NewSolo(ann.ID(), author, wire.Nonce{2}, []wire.ID{photo.ID}, nil).Raw})
	w.within(2*time.Minute, "the report", func() bool { return len(ann.Status().Missing) > 0 })
	ann.TakeFromSibling(wire.Key{}, [][]byte{photo.Raw}) // it is verified at the end of the next call
	must(0, ann.GiveUp(w.now))
	w.run(time.Second)
	entries := must(ann.Read(ann.Start(), make([]store.Entry, 0, 2)))
	if !slices.ContainsFunc(entries, func(e store.Entry) bool { return e.Message.ID == photo.ID && e.Late }) {
		t.Errorf("with the gaps %v, none of %d entries is the photo, marked late", ann.Status().Gaps, len(entries))
	}
}
