package keeper_test

import (
	"errors"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// backlog has an author keep more messages than a skip leaves.
func (m member) backlog() (ids []wire.ID) {
	for i := range 70 {
		ids = append(ids, m.keep(strconv.Itoa(i)))
	}
	return ids
}

// sleeperWithBacklog returns a member that has slept through the backlog of another, which it can reach only through the keepers.
func (w *world) sleeperWithBacklog() (author, sleeper member, ids []wire.ID) {
	author, sleeper = w.attached(1), w.attached(1)
	w.run(time.Second)
	sleeper.pause(true)
	w.onlyCallKeepers()
	return author, sleeper, author.backlog()
}

var errRunning = errors.New("the call has not ended")

func (m member) beginSkip() *error {
	result := errRunning
	m.SkipToNow(m.phone.w.now, func(err error) { result = err })
	return &result
}

func (m member) beginPreview(id wire.ID, shown func()) {
	m.Preview(m.phone.w.now, preview.Request{Span: preview.ByID, ID: id, Limit: 1}, func(page *preview.Reply, err error) {
		if len(must(page, err).Entries) == 1 {
			shown()
		}
	})
}

func (m member) skip() {
	result := m.beginSkip()
	m.phone.w.within(5*time.Second, "the skip", func() bool { return *result == nil })
}

// bulk puts all earlier messages beyond the part that a skip reaches back over.
func (m member) bulk() {
	for range 10 {
		m.keep(string(make([]byte, 60<<10)))
	}
}

func TestAMessageThatIsPreviewedDuringASkipEntersTheLog(t *testing.T) {
	t.Parallel()
	overlaps := 0
	for lag := range 6 {
		w := newWorld(t)
		_, bob, ids := w.sleeperWithBacklog()
		skipped, during := bob.beginSkip(), false
		w.run(time.Duration(lag) * step)
		bob.beginPreview(ids[3], func() { during = bob.Status().Skipped == 0 })
		w.within(5*time.Second, "the skip", func() bool { return *skipped == nil })
		if w.run(time.Second); !during {
			continue
		}
		overlaps++
		bob = bob.restart()
		bob.pause(false)
		w.within(10*time.Second, "the previewed message, at a lag of "+strconv.Itoa(lag), func() bool { return bob.Holds(ids[3]) })
	}
	if overlaps < 2 {
		t.Errorf("only %d previews came during the skip", overlaps)
	}
}

func TestAGapThatIsPreviewedEntersTheLogAtTheNextSkip(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, _ := w.sleeperWithBacklog()
	bob.skip()
	gap, shown := bob.Status().Gaps[0], false
	bob.beginPreview(gap, func() { shown = true })
	w.within(time.Second, "the preview", func() bool { return shown })
	ann.bulk()
	ann.backlog()
	bob.skip()
	bob = bob.restart()
	bob.pause(false)
	w.within(10*time.Second, "the previewed message", func() bool { return bob.Holds(gap) })
}

func TestAPreviewedMessageOutlivesARestartBetweenTwoSkips(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	shown := false
	bob.beginPreview(ids[60], func() { shown = true })
	w.within(time.Second, "the preview", func() bool { return shown })
	bob.skip()
	bob = bob.restart()
	ann.backlog()
	ann.bulk()
	bob.skip()
	bob.pause(false)
	w.within(10*time.Second, "the previewed message", func() bool { return bob.Holds(ids[60]) })
	w.within(time.Second, "the end of its note", func() bool { return len(bob.Settings().Spared) == 0 })
}

func TestASkipBesideAFailedCommitLeavesNoMessageOutsideItsGaps(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cat := w.attached(1), w.attached(1), w.attached(1)
	w.run(time.Second)
	w.onlyCallKeepers()
	ann.pause(true)
	bob.pause(true)
	var last wire.ID
	for i := range 70 {
		last = ann.send(strconv.Itoa(i))
		w.run(100 * time.Millisecond) // a burst would share one bundle, and a skip splits none
	}
	w.run(time.Second)

	// Bob logs a side branch, and his disk stalls in the commit.
	first, second := cat.keep("first"), cat.keep("second")
	bob.SetPaused(w.now, false)
	w.run(step)
	bob.phone.ownCommits = true
	w.run(time.Second)
	stalled := bob.phone.BeginCommit(w.now)
	bob.SetPaused(w.now, true)
	cat.pause(true)
	ann.pause(false)
	w.within(5*time.Second, "the backlog", func() bool { return ann.Kept(last) })
	skipped := bob.beginSkip()
	w.run(time.Second)
	bob.phone.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync {
			return syscall.EIO
		}
		return nil
	})
	_ = stalled.Run()
	bob.phone.FinishCommit(w.now, stalled)
	bob.phone.disk.SetHook(nil)
	bob.phone.ownCommits = false
	w.within(5*time.Second, "the skip's end", func() bool { return !errors.Is(*skipped, errRunning) })
	if *skipped == nil && bob.Status().Skipped == 0 {
		t.Error("the skip has succeeded, and made no gap")
	}

	bob.pause(false)
	w.reaches(10*time.Second, last, bob)
	w.run(time.Minute)
	if gaps := bob.Status().Gaps; !bob.Holds(first) && !slices.Contains(gaps, first) && !slices.Contains(gaps, second) {
		t.Errorf("the log lacks %v, and no gap stands for it: %v", first, gaps)
	}
}
