package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
)

func TestAMessageThatComesWhileItIsGivenUpIsMarkedLate(t *testing.T) {
	t.Parallel()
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

func TestASyncThatAGiveUpEndsCoversWhatThatReleases(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	ann.keep("welcome")
	w.run(time.Minute)
	w.sleep(bob)
	second := wire.NewSolo(ann.ID(), w.newNode().key, wire.Nonce{1}, []wire.ID{ann.keep("first")}, nil)
	ann.TakeFromSibling(wire.Key{}, [][]byte{second.Raw})
	ann.Sync(w.now)
	w.run(time.Second)
	ann.keep("third")
	w.sleep(ann)
	w.expire()
	bob.TakeFromSibling(wire.Key{}, [][]byte{second.Raw})
	bob.wakeUp(false)
	ticket := bob.Sync(w.now)
	w.within(2*time.Minute, "the reports", func() bool { return len(bob.Status().Missing) == 2 })
	must(0, bob.GiveUp(w.now))
	w.run(step)
	slow := bob.phone.BeginCommit(w.now)
	if w.run(time.Second); bob.SyncedByKeepers(ticket) {
		t.Fatal("the Sync ends before the second message can be read")
	}
	must(0, slow.Run())
	bob.phone.FinishCommit(w.now, slow)
	w.within(time.Second, "the Sync", func() bool { return bob.SyncedByKeepers(ticket) })
}
