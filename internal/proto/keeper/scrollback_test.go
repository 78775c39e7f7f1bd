package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
)

// Bob has logged his lines before Ann's backlog, and the keepers after it.
func TestScrollingBackFromTheLogsStartReachesAllThatWasTrimmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	bob.configure(func(s *engine.Settings) { s.RetainBytes = 100_000 })
	w.run(time.Second)
	bob.phone.Sleep(w.now)
	var ids []wire.ID
	for range 5 {
		ids = append(ids, bob.send("written offline"))
		w.run(time.Second)
	}
	for range 40 {
		ids = append(ids, ann.keep(strings.Repeat("x", 5000)))
	}
	bob.phone.Wake(w.now)
	w.within(time.Minute, "the trimming", func() bool { return bob.Holds(ids[len(ids)-1]) && w.holders(1, ids[4]) == 3 && !bob.Holds(ids[4]) })
	w.run(5 * time.Second)
	trimmed := slices.DeleteFunc(ids, bob.Holds)
	first := must(bob.Read(bob.Start(), make([]store.Entry, 0, 1)))[0].Message.ID
	start := bob.page(preview.Request{Span: preview.ByID, ID: first, Limit: 1})
	for _, limit := range []int{1, 3, 50} {
		page := start
		var got []wire.ID
		for len(page.Entries) > 0 {
			page = bob.page(preview.Request{Span: preview.Before, Position: page.Entries[0].Position, Limit: limit, Bytes: preview.MaxPageBytes})
			for _, e := range page.Entries {
				got = append(got, e.Message.ID)
			}
		}
		if slices.ContainsFunc(trimmed, func(id wire.ID) bool { return !slices.Contains(got, id) }) || limit == 50 && len(got) != len(trimmed) {
			t.Errorf("pages of %d have %d messages, which are not the %d trimmed ones", limit, len(got), len(trimmed))
		}
	}
}
