package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Of a chain of messages, Bob has previewed the first and the sixth, and has parked the four between them and the seventh.
func TestASkipMarksTheParkedAncestorsOfAPreviewedMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	ann.bulk()
	ann.backlog()
	for _, id := range []wire.ID{ids[0], ids[5]} {
		shown := false
		bob.beginPreview(id, func() { shown = true })
		w.within(time.Second, "the preview", func() bool { return shown })
	}
	for _, i := range []int{6, 1, 2, 3, 4} {
		bob.TakeFromSibling(wire.Key{}, [][]byte{ann.Bundle(ids[i]).Raw})
	}
	if w.run(time.Second); len(bob.Blocked(10)) != 5 {
		t.Fatalf("%d messages are parked", len(bob.Blocked(10)))
	}
	bob.skip()
	bob.pause(false)
	w.within(10*time.Second, "the previewed messages", func() bool { return bob.Holds(ids[0]) && bob.Holds(ids[5]) })
	furthest := -1
	for _, e := range must(bob.Read(bob.First(), make([]store.Entry, 0, 1000))) {
		at := slices.Index(ids, e.Message.ID)
		if furthest = max(furthest, at); at >= 0 && at < furthest && !e.Late {
			t.Errorf("message %d has no mark, and follows message %d in the log", at, furthest)
		}
	}
}
