package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

func TestAnInviteLeadsOnFromKeepersThatHaveLostTheirSeats(t *testing.T) {
	t.Parallel()
	for _, owned := range []bool{false, true} {
		w := newOwnedWorld(t)
		ann, invite := w.mod, engine.Settings{Secret: w.ownership.Secret(), Owned: w.ownership}
		if !owned {
			ann, invite = w.attached(1), engine.Settings{Secret: secret(1)}
		}
		id := ann.keep("hello")
		ann.phone.Node, w.mod.phone.Node = nil, nil
		for _, old := range slices.Clone(w.keepers) {
			invite.Invited, invite.Keepers, invite.Members = true, append(invite.Keepers, old.listed()), append(invite.Members, old.addr)
			successor := w.newKeeper()
			successor.start()
			w.change(func(l *fleet.List) { l.Add(successor.listed()) })
			w.within(time.Minute, "the filling", successor.ready)
			w.change(func(l *fleet.List) { must(0, l.Drain(old.listed().Key)) })
			w.within(time.Minute, "the drain", func() bool { return len(old.Channels()) == 0 })
		}
		bob := member{phone: w.newNode()}
		bob.phone.start()
		bob.phone.Join(w.now, invite, func(c *engine.Channel, err error) { bob.Channel = must(c, err) })
		w.within(time.Second, "the join", func() bool { return bob.Channel != nil })
		if bob.blink(); !bob.Had(id) || bob.Fleet() == nil {
			t.Errorf("owned: %v; a short wake has not brought the message and the fleet", owned)
		}
	}
}
