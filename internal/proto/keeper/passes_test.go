package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

func TestAChannelHasTheRoomOfItsLargestPass(t *testing.T) {
	t.Parallel()
	for name, admissions := range map[string][]fleet.Admission{
		"a smaller one follows":       {{Account: "free", Bytes: 50_000}, {Account: "paid"}, {Account: "free", Bytes: 50_001}, {Account: "trial", Bytes: 40_000}},
		"the account has one channel": {{Account: "ann", Channels: 1, Bytes: 50_000}, {Account: "ann", Channels: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ann := w.join(1)
			for _, a := range admissions {
				must(0, ann.attach(w.pass(a)))
			}
			for _, k := range w.keepers {
				k.start()
			}
			for range 5 {
				ann.keep(strings.Repeat("a", 40_000))
			}
		})
	}
}

func TestEveryPassOutlastsAnAbsenceAndEveryDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	w.run(time.Second)
	w.keepers[0].Node = nil
	for _, account := range []string{"second", "third"} {
		must(0, ann.attach(w.pass(fleet.Admission{Account: account})))
	}
	w.keepers[0].start()
	for _, k := range w.keepers[1:] {
		w.within(5*time.Second, "the return", w.keepers[0].ready)
		k.wipe()
		w.within(5*time.Second, "the refill", k.ready)
	}
	for _, revoked := range [][]string{{"app", "second"}, {"app", "third"}, {"second", "third"}} {
		w.change(func(l *fleet.List) { l.Policy.Revoked = revoked })
		ann.keep("hello")
	}
}

func TestAWipedKeeperTakesTheOwnerFromItsSiblings(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	k := w.keepers[0]
	k.wipe()
	_ = k.keeper.AdmitTicket(fleet.Ticket{Secret: w.ownership.Secret(), Token: w.pass(fleet.Admission{Account: "app"}).Token, Owner: k.Key()})
	if w.run(5 * time.Second); k.Channel(w.mod.ID()).Settings().Owned.Owner != w.ownership.Owner {
		t.Error("a member has named the owner")
	}
}
