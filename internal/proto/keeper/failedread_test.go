package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A client takes a whole page without a message as the keeper's word that it has none.
func TestAKeeperDoesNotDenyWhatItFailsToRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, k := w.attached(1), w.keepers[0]
	id := ann.keep("first")
	for range 30 {
		ann.keep(strings.Repeat("x", 60_000))
	}
	k.start()
	w.run(5 * time.Second)
	fetch := func() (page []byte) {
		byName := slices.Concat(wire.AppendID(nil, wire.ID{}), []byte{0, 0}, wire.AppendIDs(nil, []wire.ID{id}), []byte{1})
		page = []byte("no answer")
		ann.phone.Call(rpc.FetchCall(secret(1).Link(), ann.phone.Key(), k.listed(), byName, func(answer []byte) { page = answer }))
		ann.phone.Tick(w.now)
		w.run(100 * time.Millisecond)
		return page
	}
	k.failReads(".log")
	if page := fetch(); len(page) > 0 {
		t.Errorf("it answers %q, and should refuse", page)
	}
	k.disk.SetHook(nil)
	if w.run(time.Minute); len(fetch()) < len(wire.Signature{}) {
		t.Error("it does not serve the message once its disk is well")
	}
}
