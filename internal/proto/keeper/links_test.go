package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

func TestAKeeperRefillsAChannelThatHasBannedItsFleet(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	for range 30 { // more than a poll brings
		w.mod.keep(strings.Repeat("a", 5000))
	}
	w.setRole(w.list.Fleet, record.None)
	w.mod.phone.Node = nil
	w.run(5 * time.Second)
	w.keepers[0].wipe()
	w.within(time.Minute, "the refill", w.keepers[0].ready)
}

func TestAKeeperThatLinksForRecordsGivesABannedMemberNothing(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	spammer, k := w.sleeper(), w.keepers[0]
	k.cutOff = true
	w.setRole(spammer.phone.Key(), record.None)
	secret := w.mod.Bundle(w.mod.keep("secret"))
	w.mod.phone.Node = nil
	w.run(5 * time.Second)
	k.cutOff = false
	w.drop(func(p packet) bool { return k.withSibling(p) || p.from == spammer.phone.addr && p.to != k.addr })
	k.Channel(spammer.ID()).TakeFromSibling(wire.Key{}, [][]byte{secret.Raw})
	spammer.phone.Wake(w.now)
	for range 60 {
		k.keeper.PartialRecords(spammer.ID())
		w.run(time.Second)
	}
	if !k.Channel(spammer.ID()).Had(secret.ID) || spammer.Holds(secret.ID) {
		t.Errorf("the banned member has it: %v", spammer.Holds(secret.ID))
	}
}
