package keeper_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/store"
)

// Bob makes himself a moderator with the owner's key, and writes under that grant. His message reaches the packer of a busy
// channel before the grant does.
func TestThePackerLogsNoMessageWithoutItsAuthorsPass(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, seats := w.sleeper(), w.list.Seats(w.mod.ID())
	seat := func(i int) *node {
		return w.keepers[slices.IndexFunc(w.keepers, func(k *node) bool { return k.listed() == seats[i] })]
	}
	bob.visit()
	w.stream(2*time.Second, []member{bob}, nil)

	bob.phone.cutOff = true
	appoint := func(s policy.Signer) ([]record.Draft, error) {
		return s.SetRole(bob.phone.Key(), record.Moderator, nil)
	}
	bob.Moderate(w.now, ed25519.NewKeyFromSeed(slices.Repeat([]byte{200}, 32)), appoint, func(err error) { must(0, err) })
	w.run(500 * time.Millisecond)
	id := bob.send("under the new grant")
	w.run(100 * time.Millisecond)
	seat(1).Call(rpc.ForwardCall(w.ownership.Secret().Link(), seats[1].Key, seats[0], []*wire.Bundle{bob.InOutbox(id).Alone()}))
	w.run(time.Second)
	log := seat(0).Channel(w.mod.ID())
	if _, err := log.Read(store.Position{}, make([]store.Entry, 0, 256)); err != nil || log.Holds(id) {
		t.Errorf("without the grant, the packer holds the message: %v; reading its log gives: %v", log.Holds(id), err)
	}
	if parked := log.Status().Parked; parked != 1 {
		t.Errorf("the packer has parked %d messages", parked)
	}

	bob.phone.cutOff = false
	w.within(10*time.Second, "keeping the message", func() bool { return log.Holds(id) && bob.Kept(id) })
}
