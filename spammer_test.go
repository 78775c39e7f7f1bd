package skein_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// deafCodec makes a node that ignores its ban, by taking a key's signatures for forged.
type deafCodec struct {
	wire.Direct
	to *atomic.Pointer[wire.Key]
}

func (d deafCodec) VerifySignature(key wire.Key, message []byte, signature wire.Signature) bool {
	ignored := d.to.Load()
	return (ignored == nil || key != *ignored) && d.Direct.VerifySignature(key, message, signature)
}

func TestASpammerThatIgnoresItsBanGetsNothingInOrOut(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	members := []*Member{mod, Join(t, mod.Invite()), Join(t, mod.Invite()), Join(t, mod.Invite())}
	deaf := deafCodec{to: new(atomic.Pointer[wire.Key])}
	node := Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Codec: deaf}))
	spammer := Must(node.Join(mod.Invite()))
	flooding, stop := context.WithCancel(ctx)
	var flood sync.WaitGroup
	var sent atomic.Int64
	var numbers sync.Map
	defer flood.Wait()
	defer stop()
	flood.Go(func() {
		for ; flooding.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if id, err := spammer.Send(flooding, "", []byte("spam")); err == nil {
				numbers.Store(id, sent.Add(1))
			}
		}
	})
	mod.Hear(300)
	deaf.to.Store(new(wire.Key(mod.Node.Key())))
	Check(mod.Admin().SetRole(ctx, node.Key(), skein.None, skein.Keep()))
	for _, m := range members {
		Check(m.Sync(ctx))
	}
	since := sent.Load() + 1 // one may be under way

	members[1].Restart()
	secret := members[1].Say("secret")
	Check(members[1].WaitConfirmed(ctx, secret))
	Eventually(t, "more spam", func() bool { return sent.Load() > since+500 })
	for i, m := range members {
		Check(m.Sync(ctx))
		for _, message := range Must(m.Latest(1000)) {
			if number, spam := numbers.Load(message.ID); spam && number.(int64) > since {
				t.Errorf("member %d has spam %d, though all knew of the ban by %d", i, number, since)
			}
		}
		s := m.Status()
		if s.Parked > 0 || slices.ContainsFunc(s.Neighbours, func(n skein.Neighbour) bool { return n.Key == node.Key() }) {
			t.Errorf("member %d parks spam, or has the spammer for a neighbour: %+v", i, s)
		}
	}
	for _, m := range slices.Repeat(members, 2) { // each gets what the others had let in
		Check(m.Sync(ctx))
	}
	for i, m := range members {
		if m.State(secret) == skein.Unknown || m.End().Index != mod.End().Index {
			t.Errorf("member %d lacks the last message, or has %d where the moderator has %d", i, m.End().Index, mod.End().Index)
		}
	}
	if s := spammer.Status(); s.Role != skein.Writer || spammer.State(secret) != skein.Unknown {
		t.Errorf("the spammer has heeded its ban, or was sent a message: %+v", s)
	}
}
