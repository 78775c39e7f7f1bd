package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
)

func TestWhatOnlyABannedFleetHoldsComesOnceItIsAttachedAgain(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.enter(w.newNode())
	w.mod.phone.Sleep(w.now)
	id := bob.keep("last words")
	bob.phone.Node = nil
	w.setRole(w.list.Fleet, record.None)
	w.mod.phone.Wake(w.now)
	if w.run(time.Minute); w.mod.Had(id) {
		t.Fatal("a member has fetched from a fleet that it has banned")
	}
	w.attach()
	w.within(10*time.Second, "the message", func() bool { return w.mod.Had(id) })
}
