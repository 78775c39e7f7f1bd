package keeper_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestAPreviewedMessageOutlivesASkipThatGivesNothingUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	bob.previewID(ids[0])
	bob.skip()
	if skipped := bob.Status().Skipped; skipped > 0 {
		t.Fatalf("the first skip has made %d gaps", skipped)
	}
	bob = bob.restart()
	ann.bulk()
	ann.backlog()
	bob.skip()
	bob.pause(false)
	w.within(10*time.Second, "the previewed message", func() bool { return bob.Holds(ids[0]) })
}

func TestASkipThatGivesNothingUpFetchesWhatWasPreviewedInAnEarlierBacklog(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, bob, ids := w.sleeperWithBacklog()
	bob.skip()
	bob.previewID(ids[3])
	bob.skip()
	bob.pause(false)
	w.within(10*time.Second, "the previewed message", func() bool { return bob.Holds(ids[3]) })
	if w.run(time.Minute); bob.Holds(ids[2]) || bob.Holds(ids[4]) {
		t.Error("the log has more of the backlog")
	}
}

// Cat has slept since the channel was young, so her message is lower than Bob's start.
func TestASkipSparesAPreviewedMessageThatIsLowerThanTheStartButNoneFromBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, cat, before := w.sleeperWithBacklog()
	for range 10 {
		ann.backlog() // a start names its last IDs
	}
	w.run(10 * time.Second)
	bob := w.joinFromNow().restartWith(w.list)
	w.run(5 * time.Second)
	w.reaches(10*time.Second, ann.keep("welcome"), bob)
	bob.pause(true)
	low := cat.send("low")
	cat.pause(false)
	w.reaches(10*time.Second, low, ann)
	ann.bulk()
	ann.backlog()
	bob.previewID(low)
	bob.previewID(before[3])
	bob.skip()
	bob.pause(false)
	w.within(10*time.Second, "the previewed message", func() bool { return bob.Holds(low) })
	if w.run(time.Minute); bob.Holds(before[3]) {
		t.Error("the log has a message from before the start")
	}
}

// The skip puts Bob's own message into his log, and the next commit fails.
func TestAFailedCommitAfterASkipLetsNoAnswerOvertakeAnOwnMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.stuckBehind()
	own := bob.confirmAhead("question")
	bob.phone.Sleep(w.now)
	w.onlyCallKeepers()
	w.reaches(5*time.Second, own, ann)
	ann.bulk()
	last := ann.backlog()[69]
	failures := 0
	bob.phone.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync && bob.Status().Skipped > 0 && failures == 0 {
			failures++
			return syscall.EIO
		}
		return nil
	})
	skipped := bob.beginSkip()
	w.within(5*time.Second, "the failed commit", func() bool { return !errors.Is(*skipped, errRunning) && failures > 0 })
	w.within(500*time.Millisecond, "his own message", func() bool { return bob.Had(own) })
	bob.phone.Wake(w.now)
	w.reaches(10*time.Second, last, bob)
	entries := must(bob.Read(bob.First(), make([]store.Entry, 0, 1000)))
	if at := slices.IndexFunc(entries, func(e store.Entry) bool { return e.Message.ID == own }); at != 0 {
		t.Errorf("his own message is entry %d of %d", at, len(entries))
	}
}
