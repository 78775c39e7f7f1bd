package keeper_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// Bob's ban is lifted, with the owner's key, while the keepers are stuck. They take no records then, and so go on refusing him.
func TestWhatKeepersHoldThatLackTheLiftingOfABanIsNotMissing(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, cay := w.sleeper(), w.sleeper()
	bob.phone.Wake(w.now)
	cay.phone.Wake(w.now)
	w.run(time.Minute)
	w.setRole(bob.phone.Key(), record.None)
	bob.phone.Sleep(w.now)
	cay.phone.Sleep(w.now)
	gap := w.mod.keep("first")
	sequel := w.mod.Bundle(w.mod.keep("second"))
	w.mod.phone.Node = nil
	falseAlarm(w.keepers)
	w.run(5 * time.Second)

	bob.phone.Wake(w.now)
	cay.phone.Wake(w.now)
	lift := func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(bob.phone.Key(), record.Writer, nil) }
	for _, m := range []member{bob, cay} {
		m.Moderate(w.now, ed25519.NewKeyFromSeed(slices.Repeat([]byte{200}, 32)), lift, func(err error) { must(0, err) })
	}
	w.within(time.Minute, "Bob's link to Cay", bob.linked)
	bob.TakeFromSibling(cay.phone.Key(), [][]byte{sequel.Raw})
	if w.run(3 * time.Minute); bob.Had(gap) || bob.misses(gap)() || bob.Status().Parked != 1 {
		t.Fatalf("he has it: %v; he misses it: %v; he has parked %d", bob.Had(gap), bob.misses(gap)(), bob.Status().Parked)
	}
	for _, k := range w.keepers {
		k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
	}
	w.within(time.Minute, "the message", func() bool { return bob.Had(gap) })
}
