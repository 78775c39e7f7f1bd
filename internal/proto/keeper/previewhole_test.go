package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
)

func TestEachPreviewedPositionLeadsToTheRestOfAPageWithAFilledHole(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	bob, _ := skippedHole(w)
	bob.glance()
	w.run(5 * time.Second)
	whole := bob.page(preview.Request{Span: preview.Newest, Limit: 50, Bytes: 64 << 10}).Entries
	if !slices.ContainsFunc(whole, func(e store.Entry) bool { return e.Late }) {
		t.Fatal("the page has no filled hole")
	}
	for i, e := range whole {
		rest := bob.page(preview.Request{Span: preview.After, Position: e.Position, Limit: 50, Bytes: 64 << 10}).Entries
		if !slices.EqualFunc(rest, whole[i+1:], func(a, b store.Entry) bool { return a.Message.ID == b.Message.ID }) {
			t.Errorf("the position of entry %d leads to other messages than those that followed it", i)
		}
	}
}
