package keeper_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// onlyBobHolds returns three members with no keepers, of whom Ann and Cy are down. Ann has written a long question since her backup.
func onlyBobHolds(w *world) (ann, bob, cy member, backup *memdisk.Disk, question wire.ID) {
	w.t.Helper()
	ann = w.join(1)
	for _, m := range []*member{&bob, &cy} {
		m.phone = w.newNode()
		m.phone.start()
		settings := engine.Settings{Secret: secret(1), Invited: true, Members: []netip.AddrPort{ann.phone.addr}}
		m.phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	}
	w.run(time.Second)
	ann.send("hello")
	w.run(time.Minute)
	backup = ann.backUp(true)
	cy.phone.Node = nil
	question = ann.send(strings.Repeat("?", 5000))
	w.within(time.Minute, "the confirmation", func() bool { return ann.State(question) == engine.StateConfirmed })
	ann.phone.Node = nil
	return ann, bob, cy, backup, question
}

// waitsForBob restores Ann while Bob is down, and expects her to recover only once he is back with her question.
func waitsForBob(ann, bob member, backup *memdisk.Disk, question wire.ID) {
	w := ann.phone.w
	w.t.Helper()
	ann.phone.disk = backup
	ann = ann.restart()
	if w.run(90 * time.Second); ann.Recovering() == "" {
		w.t.Fatal("she could write ahead of her question")
	}
	bob.restart()
	w.within(3*time.Minute, "the recovery", func() bool { return ann.Recovering() == "" && ann.Holds(question) })
}

func TestARecoveryWaitsForWhatALeaverHasYetToHandOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy, backup, question := onlyBobHolds(w)
	w.drop(func(p packet) bool { return p.to == cy.phone.addr && len(p.data) > 600 })
	cy = cy.restart()
	w.within(time.Minute, "the link", cy.linked)
	bob.Depart(w.now)
	w.run(3 * time.Second)
	bob.phone.Node, w.hold = nil, nil
	cy.restart()
	waitsForBob(ann, bob, backup, question)
}

func TestARecoveryWaitsForAMemberWhoseAddressAnotherHasTaken(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy, backup, question := onlyBobHolds(w)
	bob.phone.Node = nil
	bob.phone.addr, cy.phone.addr = cy.phone.addr, bob.phone.addr
	last := len(w.nodes) - 1
	w.nodes[last-1], w.nodes[last] = cy.phone, bob.phone
	cy.restart()
	waitsForBob(ann, bob, backup, question)
}

// No third member is in reach, so neighbours' receipts would take ten seconds of one run.
func TestTwoKeepersConfirmAMessageThatHasReturned(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	w.run(time.Minute)
	backup := ann.backUp(true)
	ids := []wire.ID{ann.keep("one"), ann.keep("two")}
	bob.phone.Node, w.keepers[0].Node = nil, nil
	ann.phone.disk = backup
	ann = ann.restart()
	w.within(5*time.Second, "the confirmations", func() bool {
		return ann.State(ids[0]) == engine.StateConfirmed && ann.State(ids[1]) == engine.StateConfirmed
	})
}

func TestAMessageFromBeforeAJoinFromNowIsFoundToBeKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	id := must(ann.Submit(w.now, "key", []byte("pay 5"), nil)).ID
	w.run(time.Second)
	bob.keep("thanks")
	w.run(10 * time.Second)
	ann.discardAndJoin(engine.Settings{Invited: true, FromNow: true})
	w.within(time.Minute, "the recovery", func() bool { return ann.Recovering() == "" && ann.Visits() })
	if retry := must(ann.Submit(w.now, "key", []byte("pay 5"), nil)); retry.ID != id || ann.Holds(id) {
		t.Fatalf("the retry gives %v, and the log has the first try: %v", retry.ID, ann.Holds(id))
	}
	never := wire.ID{Height: 1}
	ann.AskKept(w.now, id)
	ann.AskKept(w.now, never)
	if w.run(time.Minute); !ann.Kept(id) || ann.Kept(never) {
		t.Errorf("it is kept: %v, and so is one that was never sent: %v", ann.Kept(id), ann.Kept(never))
	}
}

func TestARecoveryDoesNotWaitForWhatALeaverHasDiscarded(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy, backup, _ := onlyBobHolds(w)
	w.drop(func(p packet) bool { return p.to == cy.phone.addr && len(p.data) > 600 })
	cy = cy.restart()
	w.within(time.Minute, "the link", cy.linked)
	bob.Depart(w.now)
	w.run(3 * time.Second)
	bob.throwAway()
	w.run(time.Second)
	w.hold = nil
	cy.restart()
	ann.phone.disk = backup
	ann = ann.restart()
	w.within(90*time.Second, "the recovery", func() bool { return ann.Recovering() == "" })
}
