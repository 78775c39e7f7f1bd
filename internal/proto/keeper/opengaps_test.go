package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

// Bob has given the question up, and all that the keepers pack follows his line. Cy unpacks the messages, and logs no bundle.
func TestAMemberBehindAMissingMessageDownloadsLaterTrafficOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy := w.attached(1), w.attached(1), w.attached(1)
	ann.keep("welcome")
	w.run(time.Minute)
	question, _ := ann.halfSend()
	bob.giveUp(question)
	head := bob.send("what?")
	bob.blinkUntilKept(head)
	bob.phone.Node = nil
	const bundles, size = 20, 40_000
	var last wire.ID
	for range bundles {
		packed := w.packOnKeepers(w.newNode(), string(make([]byte, size)), head)
		head, last = packed.ID, packed.Messages[0].ID
	}
	w.reaches(time.Minute, last, cy)
	got := cy.countReceived()
	cy.restart()
	w.run(time.Minute)
	unmet.Bound(t, *got < bundles*size/2, "a start takes %d bytes, after %d of traffic", *got, bundles*size)
}

// Cy cannot tell this from a leaver that sleeps, for which a recovery must wait.
func TestARecoveryDoesNotWaitForALeaverWhoseGoodbyeWasLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob, cy, backup, question := onlyBobHolds(w)
	w.drop(func(p packet) bool { return p.to == cy.phone.addr && len(p.data) > 600 })
	cy = cy.restart()
	w.within(time.Minute, "the link", cy.linked)
	bob.Depart(w.now)
	w.run(3 * time.Second)
	bob.phone.Node, w.hold = nil, nil
	ann.phone.disk = backup
	ann = ann.restart()
	w.run(3 * time.Minute)
	unmet.Bound(t, ann.Recovering() == "", "the recovery still waits; it reports the message missing: %v", slices.Contains(ann.Status().Missing, question))
}
