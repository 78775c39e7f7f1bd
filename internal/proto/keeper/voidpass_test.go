package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
)

// Keepers copy only the records that stand, and a silent introducer leaves them with no links to ask for others on.
func TestAKeeperWithNoLinksCopiesAMessageWhosePassIsVoid(t *testing.T) {
	t.Parallel()
	w := newUnattachedWorld(t)
	silent := w.newNode()
	w.mod.Amend(func(s *engine.Settings) { s.Introducers = append(s.Introducers, silent.addr) }, func(error) {})
	w.attach()
	w.mod.phone.cutOff = true
	cat := w.enter(w.newNode())
	id := cat.keep("before the revocation")
	w.run(2 * time.Second)
	revoke := func(s policy.Signer) ([]record.Draft, error) { return s.Revoke(w.ownership.Key(), nil) }
	w.mod.Moderate(w.now, nil, revoke, func(err error) { must(0, err) })
	w.run(time.Second)
	w.mod.phone.cutOff = false
	w.run(time.Minute)
	w.mod.phone.Node, cat.phone.Node = nil, nil
	fourth := w.newKeeper()
	fourth.start()
	w.keepers[2].Node = nil
	w.change(func(l *fleet.List) { must(0, l.Replace(w.keepers[2].listed().Key, fourth.listed())) })
	w.within(time.Minute, "the copying", func() bool { return fourth.ready() && fourth.Channel(cat.ID()).Had(id) })
}
