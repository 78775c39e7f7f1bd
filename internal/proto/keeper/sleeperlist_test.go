package keeper_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"
)

func TestASleeperFindsSuccessorsAtItsKeepersAddresses(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	w.run(time.Second)
	bob.phone.Sleep(w.now)
	for i, k := range w.keepers {
		old := k.listed()
		k.key = ed25519.NewKeyFromSeed(slices.Repeat([]byte{100 + byte(i)}, 32))
		w.succeed(old, k)
	}
	ann.keep("news")
	bob.wantSummary(1)
}
