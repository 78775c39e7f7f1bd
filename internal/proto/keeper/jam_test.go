package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/session"
)

func TestAKeeperCatchesUpThoughItsLinksBringNoBundles(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	w.within(30*time.Second, "Ann's links to the keepers", func() bool { return len(ann.Status().Neighbours) > 0 })
	last := w.keepers[slices.IndexFunc(w.keepers, func(k *node) bool { return k.Key() == ann.Status().Neighbours[0].Key })]
	isolated := true
	w.hold = func(p packet) bool {
		return p.to == last.addr && len(p.data) > 600 && (isolated || p.from == ann.phone.addr || !session.Owns(p.data))
	}
	for range 100 {
		ann.send(strings.Repeat("long ", 400))
	}
	id := ann.keep("the last")
	isolated = false
	w.within(5*time.Second, "the third copy", func() bool { return last.Channel(ann.ID()).Had(id) })
}

func TestDepositsWaitForNoPackingWhileNoPhoneIsLinked(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	w.run(30 * time.Second)
	ann.phone.Sleep(w.now)
	w.run(time.Minute)
	ann.phone.Wake(w.now)
	ann.keep("the first")
	for i := range 200 {
		id := ann.send("more")
		if w.run(30 * time.Millisecond); !ann.Kept(id) {
			t.Fatalf("message %d is not kept after 30 ms, with %d links", i, len(ann.Status().Neighbours))
		}
	}
}
