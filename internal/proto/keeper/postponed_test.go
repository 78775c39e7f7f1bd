package keeper_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
)

// overload has keepers postpone all the calls that they can, for a time.
func (w *world) overload(keepers []*node, d time.Duration) {
	until := w.now.Add(d)
	for _, k := range keepers {
		k.sheds = func([]byte) bool { return w.now < until }
	}
}

func TestAnOverloadedKeeperOfAnotherFleetIsNotTakenToHaveTheChannel(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.attached(1).phone.Sleep(w.now)
	other, _ := w.rival()
	bob, invite := member{phone: w.newNode()}, engine.Settings{Secret: secret(1), Invited: true, Keepers: w.list.Keepers}
	bob.phone.start()
	bob.phone.Sleep(w.now)
	bob.phone.Join(w.now, invite, func(c *engine.Channel, err error) { bob.Channel = must(c, err) })
	w.run(time.Second)
	w.overload(w.keepers[fleet.Seats:], time.Second)
	if err := bob.attach(other); !errors.Is(err, engine.ErrOtherFleet) || w.keepers[fleet.Seats].Channel(bob.ID()) != nil {
		t.Errorf("another fleet gets the channel, or the error is %v", err)
	}
}

func TestASyncHandsOverASecondJoinThoughTheKeepersPostponeIt(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	second := *w.ownership
	second.Seed = [32]byte{2}
	invite := wire.KeyOf(ed25519.NewKeyFromSeed(second.Seed[:]))
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.Invite(invite, record.Reader) }, func(err error) { must(0, err) })
	w.run(2 * time.Second)
	second.Grants = must(w.mod.Policy()).Grants(invite)
	readers := w
	readers.ownership = &second
	bob := readers.sleeper()
	bob.phone.Join(w.now, engine.Settings{Secret: w.ownership.Secret(), Owned: w.ownership}, func(c *engine.Channel, err error) { must(c, err) })
	w.run(time.Second)

	w.overload(w.keepers, 300*time.Millisecond)
	bob.phone.Wake(w.now)
	ticket := bob.Sync(w.now)
	w.within(time.Second, "the Sync", func() bool { return bob.SyncedByKeepers(ticket) })
	told := 0
	for _, k := range w.keepers {
		if role, _ := must(k.Channel(bob.ID()).Policy()).Role(bob.phone.Key()); role == record.Writer {
			told++
		}
	}
	if told < fleet.Quorum {
		t.Errorf("after Bob's Sync, %d keepers have his second join", told)
	}
}
