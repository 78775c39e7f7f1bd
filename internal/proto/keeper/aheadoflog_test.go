package keeper_test

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// These tests are about an author whose message follows a preview, and so is ahead of its log.

// stuckBehind returns a sleeper that has missed a backlog, and the author of that. Long packets reach the sleeper only
// while it previews, until the test lifts that with w.onlyCallKeepers.
func (w *world) stuckBehind() (author, sleeper member) {
	author, sleeper = w.attached(1), w.attached(1)
	w.run(time.Second)
	sleeper.phone.Sleep(w.now)
	w.onlyCallKeepers()
	for range 20 {
		author.keep(strings.Repeat("a", 5000))
	}
	sleeper.previewID(author.keep("question"))
	others := w.hold
	w.drop(func(p packet) bool { return others(p) || p.to == sleeper.phone.addr && len(p.data) > 600 })
	return author, sleeper
}

func (m member) page(asked preview.Request) (page *preview.Reply) {
	w := m.phone.w
	w.t.Helper()
	m.Preview(w.now, asked, func(reply *preview.Reply, err error) { page = must(reply, err) })
	w.within(5*time.Second, "the page", func() bool { return page != nil })
	return page
}

func (m member) previewID(id wire.ID) {
	m.phone.w.t.Helper()
	if page := m.page(preview.Request{Span: preview.ByID, ID: id, Limit: 1}); len(page.Entries) != 1 {
		m.phone.w.t.Fatalf("the preview of %v has %d entries", id, len(page.Entries))
	}
}

func TestTheKeyOfAConfirmedAnswerOutlastsADiscard(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, bob := w.stuckBehind()
	bob.phone.Wake(w.now)
	first := must(bob.Submit(w.now, "confirmed", []byte("answer"), nil)).ID
	w.within(time.Second, "the confirmation", func() bool { return bob.State(first) == engine.StateConfirmed })
	bob.phone.cutOff = true
	must(bob.Submit(w.now, "only saved", []byte("answer"), nil))
	w.run(time.Second)
	bob.phone.Leave(w.now, bob.ID(), func(err error) { must(0, err) })
	w.run(time.Second)
	bob = bob.phone.join(1)
	if retry, err := bob.Submit(w.now, "confirmed", []byte("answer"), nil); retry.ID != first || bob.State(first) != engine.StateConfirmed {
		t.Errorf("the retry gives %v and %v, and the first try is %v", retry.ID, err, bob.State(first))
	}
	if retry, _ := bob.Submit(w.now, "only saved", []byte("answer"), nil); retry.Already {
		t.Error("a message that has reached nobody counts as sent")
	}
}

// answer has a member that is stuck behind wake, and get a message confirmed.
func (m member) answer() (id wire.ID) {
	w := m.phone.w
	w.t.Helper()
	m.phone.Wake(w.now)
	id = m.send("answer")
	w.within(time.Second, "the confirmation", func() bool { return m.State(id) == engine.StateConfirmed })
	return id
}

// Bob's log grows by another branch, while he waits for the question that he has previewed.
func TestAnAnswerToAPreviewHoldsUpNoTrimming(t *testing.T) {
	t.Parallel()
	for _, keepersRun := range []bool{true, false} {
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		bob.configure(func(s *engine.Settings) { s.RetainBytes = 50_000 })
		cited := ann.keep("the head of Bob's log")
		cy := w.invited(1)
		w.within(time.Minute, "the links", func() bool { return bob.Holds(cited) && cy.Holds(cited) && cy.linked() })
		w.sleep(bob)
		cy.phone.cutOff = true
		bob.previewID(ann.keep(strings.Repeat("?", 5000)))
		ann.phone.Node, cy.phone.cutOff = nil, false
		fromKeeper := func(p packet) bool {
			return slices.ContainsFunc(w.keepers, func(k *node) bool { return k.addr == p.from })
		}
		w.drop(func(p packet) bool { return fromKeeper(p) && (p.to == cy.phone.addr || len(p.data) > 600) })
		w.cutOffKeepers(!keepersRun)
		bob.phone.Wake(w.now)
		id := bob.send("answer")
		for range 40 {
			cy.send(strings.Repeat("c", 5000))
		}
		w.within(2*time.Minute, "the trimming", func() bool { return bob.First().Index > 10 })
		if confirmed := bob.State(id) == engine.StateConfirmed; bob.Holds(id) || confirmed != keepersRun {
			t.Errorf("with keepers: %v, the answer is in the log: %v, and confirmed: %v", keepersRun, bob.Holds(id), confirmed)
		}
	}
}

func TestALeaverNeedsNoBacklogForItsConfirmedAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, bob := w.stuckBehind()
	bob.answer()
	bob.Depart(w.now)
	w.within(30*time.Second, "the departure", func() bool { return len(bob.phone.Channels()) == 0 })
}

func TestALeaverWhosePreviewHasExpiredLeaves(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := trimmingKeepers(w)
	ann.configure(func(s *engine.Settings) { s.RetainBytes = 100_000 })
	old := ann.keep("old")
	ann.pushOut(bob.summarise())
	w.within(time.Minute, "Ann's trimming", func() bool { return !ann.Holds(old) })
	w.run(time.Minute)
	bob.answer()
	w.hold = nil
	bob.Depart(w.now)
	w.within(20*time.Second, "the departure", func() bool { return len(bob.phone.Channels()) == 0 })
}

func TestALeaverHandsOnAConfirmedAnswerThatTheKeepersHaveLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.stuckBehind()
	w.sleep(ann)
	id := bob.answer()
	w.sleep(bob)
	w.loseAll()
	w.run(3 * time.Second)
	bob.blink()
	w.hold = nil
	ann.phone.Wake(w.now)
	bob.phone.Wake(w.now)
	bob.Depart(w.now)
	w.within(2*time.Minute, "the departure", func() bool { return len(bob.phone.Channels()) == 0 })
	if !ann.Holds(id) {
		t.Error("the last copy is gone")
	}
}

func TestALostOutboxCountsOnlyTheMessageAfterTheConfirmedAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, bob := w.stuckBehind()
	for range 3 {
		bob.answer()
	}
	bob.phone.cutOff = true
	bob.send("only saved")
	w.run(time.Second)
	bob = bob.restart() // which empties the journal
	dir := path.Join("log", bob.ID().String())
	must(0, errors.Join(bob.phone.disk.Remove(path.Join(dir, "outbox")), bob.phone.disk.Remove(path.Join(dir, "spare")), bob.phone.disk.SyncDir(dir)))
	if lost := bob.restart().Status().Counters.OutboxLost; lost != 1 {
		t.Errorf("%d messages count as lost", lost)
	}
}

// Bob's first round with a neighbour ends just as he falls asleep. The skip's cut then covers his later messages too.
func TestASkipTakesNoSoundNodeForAnOlderCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	bob = bob.restart()
	bob.send("first")
	bob.Stay(w.now)
	ticket := bob.Sync(w.now)
	w.within(time.Minute, "the round", func() bool { return bob.NeighboursAnswered(ticket) })
	w.sleep(bob)
	w.onlyCallKeepers()
	bob.send("second")
	bob.blinkUntilKept(bob.send("third"))
	ann.backlog()
	bob.skip()
	if w.run(time.Second); bob.Recovering() != "" {
		t.Errorf("it recovers, since %s", bob.Recovering())
	}
}
