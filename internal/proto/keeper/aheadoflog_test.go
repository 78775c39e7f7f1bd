package keeper_test

import (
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
