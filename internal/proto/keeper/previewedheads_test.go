package keeper_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/store"
)

// These tests are about which previewed heads a member's next message cites.

// trimmingKeepers returns an author and a sleeper whose keepers hold 100 KB.
func trimmingKeepers(w *world) (author, sleeper member) {
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = 100_000 })
	author, sleeper = w.attached(1), w.attached(1)
	w.run(time.Second)
	sleeper.phone.Sleep(w.now)
	w.onlyCallKeepers()
	return author, sleeper
}

// pushOut has an author write until the keepers have trimmed a message.
func (m member) pushOut(id wire.ID) {
	w := m.phone.w
	w.t.Helper()
	for range 4 {
		m.keep(strings.Repeat("x", 50_000))
	}
	w.within(10*time.Second, "the trimming", func() bool { return w.holders(1, id) == 0 })
}

// outlastMemory has the channel go on until keepers of 100 KB have forgotten the ID of its newest message.
func (m member) outlastMemory(newest wire.ID) {
	w := m.phone.w
	author, last, head := w.newNode().key, newest, newest
	for range 44 {
		messages := make([]*wire.Message, wire.MaxMessages)
		for i := range messages {
			messages[i] = &wire.NewSolo(m.ID(), author, wire.Nonce{1}, []wire.ID{last}, nil).Messages[0]
			last = messages[i].ID
		}
		head = w.giveKeepers(wire.NewPacked(m.ID(), author, []wire.ID{head}, messages)).ID
		w.reaches(5*time.Second, head, m)
		w.run(time.Second)
	}
	w.run(5 * time.Second)
}

// summarise returns the head that a summary has shown.
func (m member) summarise() wire.ID {
	m.phone.w.t.Helper()
	return m.page(preview.Request{Span: preview.Summary, Limit: 1, Bytes: 1}).Heads[0]
}

// cites sends a message while the member sleeps, and returns it with its deps.
func (m member) cites(text string) (wire.ID, []wire.ID) {
	m.phone.w.t.Helper()
	id, _, err := m.Send(m.phone.w.now, "", []byte(text))
	if err != nil {
		m.phone.w.t.Fatal(err)
	}
	m.phone.w.run(100 * time.Millisecond)
	pending := m.Pending(wire.ID{}, 1000)
	return id, pending[len(pending)-1].Deps
}

func TestAMessageAfterASyncCitesNoPreviewedHeadThatWasTrimmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := trimmingKeepers(w)
	ann.keep("old")
	old := bob.summarise()
	ann.pushOut(old)
	last := ann.keep("news")
	bob.skip()
	bob.glance()
	w.run(time.Second)
	bob = bob.restart()
	bob.phone.Sleep(w.now)
	if _, deps := bob.cites("hello"); slices.Contains(deps, old) || !slices.Contains(deps, last) {
		t.Errorf("it cites %v, where %v is trimmed and %v is the newest", deps, old, last)
	}
}

func TestSummariesOfTrimmedHeadsDoNotPileUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := trimmingKeepers(w)
	ann.keep("first")
	for range 4 {
		ann.pushOut(bob.summarise())
	}
	last := bob.summarise()
	bob = bob.restart()
	bob.phone.Sleep(w.now)
	if _, deps := bob.cites("hello"); !slices.Equal(deps, []wire.ID{last}) {
		t.Errorf("it cites %v, and not just %v", deps, last)
	}
}

// Release 0fe3b940 kept each head until the next send. The keepers have forgotten these.
func TestASyncMendsAFolderWithHundredsOfStaleHeads(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := trimmingKeepers(w)
	ann.outlastMemory(ann.keep("old"))
	ids := ann.backlog()
	settings := bob.Settings()
	for i := range 300 {
		settings.Previewed = append(settings.Previewed, wire.ID{Height: 3, Hash: [wire.HashSize]byte{byte(i >> 8), byte(i)}})
	}
	must(0, folder.SaveSettings(bob.phone.disk, settings))
	bob = bob.restart()
	bob.skip()
	bob.pause(false)
	bob.glance()
	if _, deps := bob.cites("hello"); deps[0].Height == 3 || !slices.Contains(deps, ids[len(ids)-1]) {
		t.Errorf("it cites %v", deps)
	}
}

// Only its author still has the question, so nothing that the keepers name follows it.
func TestAPreviewedHeadThatTheKeepersHaveLostIsStillCited(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := trimmingKeepers(w)
	question := ann.keep("question")
	bob.previewID(question)
	ann.phone.Node = nil
	w.loseAll()
	w.run(3 * time.Second)
	cy := w.attached(1)
	for range 3 {
		cy.keep("higher than the question")
	}
	bob.glance()
	if _, deps := bob.cites("answer"); !slices.Contains(deps, question) {
		t.Errorf("it cites %v, without %v", deps, question)
	}
}

func TestAPreviewedHeadThatTheKeepersHaveLostIsStillCitedAfterASkip(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := trimmingKeepers(w)
	question := ann.keep("question")
	bob.previewID(question)
	ann.phone.Node = nil
	w.loseAll()
	w.run(3 * time.Second)
	w.attached(1).backlog()
	bob = bob.restart()
	bob.phone.Sleep(w.now)
	bob.skip()
	bob.glance()
	if _, deps := bob.cites("answer"); !slices.Contains(deps, question) {
		t.Errorf("it cites %v, without %v", deps, question)
	}
}

func TestAPreviewThatCoversPushedMessagesLetsTheMemberAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	bob.openPush(ann, ids[10])
	bob.openPush(ann, ids[20])
	if _, _, err := bob.Send(w.now, "", []byte("too soon")); err == nil {
		t.Fatal("a message does not follow the pushes")
	}
	bob.previewID(ids[20])
	bob.openPush(ann, ids[20]) // as when a push comes twice
	w.run(100 * time.Millisecond)
	bob = bob.restart()
	if _, deps := bob.cites("answer"); !slices.Contains(deps, ids[len(ids)-1]) {
		t.Errorf("it cites %v", deps)
	}
}

// openPush has a member open the push of an author's message.
func (m member) openPush(author member, id wire.ID) {
	must(0, m.NotePushed(must(author.Get(id)).Message))
}

func TestAMessageAfterARejoinFollowsAPushFromBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, ids := w.sleeperWithBacklog()
	bob.openPush(ann, ids[20])
	bob.throwAway()
	bob.phone.cutOff = true
	bob = bob.phone.join(1)
	w.run(time.Minute)
	if _, _, err := bob.Send(w.now, "", []byte("reply")); !errors.Is(err, engine.ErrBusy) {
		t.Errorf("a reply that does not follow the push gets %v", err)
	}
}

// outrunMemory has an author write more messages than a node with a small limit remembers the IDs of.
func (m member) outrunMemory(reader member) {
	w := m.phone.w
	for range 15 {
		for range 1000 {
			m.send("a")
		}
		last := m.keep("b")
		w.within(time.Minute, "the news", func() bool { return reader.Holds(last) })
		w.run(3 * time.Second)
	}
}

// One keeper never gets Cy's question, which is lower than all that it remembers. Dan's summary is as low, and is truly forgotten.
func TestOnlyAnOldPreviewedHeadPassesForForgotten(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, cy := trimmingKeepers(w)
	dan := w.attached(1)
	w.sleep(dan)
	ann.keep("old")
	old := dan.summarise()
	ann.outrunMemory(ann)
	dan.summarise()
	if _, deps := dan.cites("hello"); slices.Contains(deps, old) {
		t.Error("a forgotten head is still cited")
	}

	bob := w.attached(1)
	bob.skip()
	bob.glance()
	w.sleep(ann)
	lone, others := w.keepers[0], w.hold
	entry := must(lone.Channel(bob.ID()).ReadBefore(lone.Channel(bob.ID()).End(), make([]store.Entry, 0, 100)))[0]
	w.drop(func(p packet) bool {
		return others(p) || lone.withSibling(p) || p.from == cy.phone.addr && p.to == lone.addr
	})
	question := cy.send("question")
	cy.phone.Wake(w.now)
	w.within(time.Second, "the keeping", func() bool { return cy.Kept(question) })
	w.sleep(cy)
	bob.previewID(question)
	if page := bob.page(preview.Request{Span: preview.Before, Position: entry.Position, Limit: 10, Bytes: 10_000}); slices.Contains(page.Heads, question) {
		t.Fatal("the page is not that of the keeper which is cut off")
	}
	if _, deps := bob.cites("answer"); !slices.Contains(deps, question) {
		t.Errorf("the answer cites %v, without %v", deps, question)
	}
}

// Cy's question is lower than all that Bob remembers, and yet new.
func TestAReplyWaitsForAPushedMessageThatWasWrittenFarBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy := w.attached(1), w.attached(1), w.attached(1)
	bob.configure(func(s *engine.Settings) { s.RetainBytes = 50_000 })
	w.sleep(cy)
	w.onlyCallKeepers()
	old := ann.keep("old")
	ann.outrunMemory(bob)
	w.sleep(bob)
	bob.openPush(ann, old)
	bob.send("he has had that")
	question := cy.send("question")
	cy.blinkUntilKept(question)
	bob.openPush(cy, question)
	if _, _, err := bob.Send(w.now, "", []byte("reply")); !errors.Is(err, engine.ErrBusy) {
		t.Fatalf("a reply that does not follow the push gets %v", err)
	}
	bob.glance()
	if bob.send("reply"); !bob.Holds(question) {
		t.Error("the reply does not follow the question")
	}
}

func TestAReplyFollowsAPushedMessageThatASkipHasGivenUp(t *testing.T) {
	t.Parallel()
	for _, syncs := range []bool{false, true} {
		w := newWorld(t)
		ann, bob, ids := w.sleeperWithBacklog()
		question := ids[3]
		bob.openPush(ann, question)
		ann.bulk()
		ann.backlog()
		if bob.skip(); syncs {
			bob.pause(false)
			bob.glance()
		}
		_, deps := bob.cites("reply")
		if followed := len(deps) > 0 && deps[len(deps)-1].Height >= question.Height; !followed || syncs && slices.Contains(deps, question) {
			t.Errorf("after a sync: %v, the reply to %v cites %v", syncs, question, deps)
		}
	}
}

func TestAReplyFollowsAPushThatIsOpenedAfterASkip(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, _ := w.sleeperWithBacklog()
	bob.skip()
	question := bob.Status().Gaps[0]
	bob.openPush(ann, question)
	if _, deps := bob.cites("reply"); !slices.Contains(deps, question) {
		t.Errorf("the reply to %v cites %v", question, deps)
	}
}

func TestAMessageThatCitesAForgottenHeadIsKeptAtOnce(t *testing.T) {
	t.Parallel()
	for _, skips := range []bool{true, false} {
		w := newWorld(t)
		ann, bob := trimmingKeepers(w)
		w.hold = nil
		ann.configure(func(s *engine.Settings) { s.RetainBytes = 100_000 })
		carl := w.attached(1)
		w.run(time.Second)
		carl.pause(true)
		ann.keep("old")
		ann.outlastMemory(bob.summarise())
		last := ann.keep("last")
		carl.skip()
		carl.pause(false)
		w.reaches(10*time.Second, last, carl)
		hello, _ := bob.cites("hello")
		if skips {
			bob.skip()
		}
		bob.phone.Wake(w.now)
		w.within(8*time.Second, "the keeping", func() bool { return bob.Kept(hello) })
		w.reaches(6*time.Second, hello, ann, carl)
	}
}
