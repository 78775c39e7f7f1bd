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
	t.Run("alone", func(t *testing.T) { checkOrderAfterSkip(t, func(bob member, _ []wire.ID) { bob.skip() }) })
	t.Run("with a preview during its commit", func(t *testing.T) {
		checkOrderAfterSkip(t, func(bob member, ids []wire.ID) {
			bob.beginSkip()
			bob.duringCommit(func() { bob.beginPreview(ids[20], func() {}) })
		})
	})
}

// The first commit stores a skip, and the second stores one marker for a preview that came during the first.
func TestASkipMayComeDuringTheCommitOfAPreviewsMarker(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	ann.bulk()
	ann.backlog()
	bob.beginSkip()
	bob.duringCommit(func() { bob.beginPreview(ids[20], func() {}) })
	bob.phone.ownCommits = true
	ann.bulk()
	ann.backlog()
	var second *error
	bob.duringCommit(func() { second = bob.beginSkip() })
	w.within(5*time.Second, "the second skip", func() bool { return *second == nil })
	bob.pause(false)
	w.within(10*time.Second, "the previewed message", func() bool { return bob.Holds(ids[20]) })
}

// duringCommit gives the member's calls a second, and then makes the next commit last a second, which begins with call.
func (m member) duringCommit(call func()) {
	n, w := m.phone, m.phone.w
	n.ownCommits = true
	w.run(time.Second)
	commit := n.BeginCommit(w.now)
	call()
	w.run(time.Second)
	_ = commit.Run()
	n.FinishCommit(w.now, commit)
	n.ownCommits = false
}

func checkOrderAfterSkip(t *testing.T, skip func(bob member, ids []wire.ID)) {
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
	skip(bob, ids)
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
