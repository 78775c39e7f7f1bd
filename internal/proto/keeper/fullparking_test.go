package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// countReceived returns where the bytes are counted that the member gets from now on.
func (m member) countReceived() *int {
	var bytes int
	m.phone.w.hold = func(p packet) bool {
		if p.to == m.phone.addr {
			bytes += len(p.data)
		}
		return false
	}
	return &bytes
}

// All that the keepers hold waits for what they have trimmed, and is more than Bob can park.
func TestABacklogThatCannotBeParkedIsNotDownloadedAgainAndAgain(t *testing.T) {
	t.Parallel()
	const retained = 24 << 20
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = retained })
	ann, bob, cy := w.attached(1), w.attached(1), w.attached(1)
	first := ann.keep("welcome")
	w.reaches(5*time.Second, first, bob, cy)
	ann.phone.Node = nil
	bob.phone.Sleep(w.now)
	cy.phone.Sleep(w.now)
	author, last := w.newNode(), first
	for range 440 {
		last = w.giveKeepers(wire.NewSolo(ann.ID(), author.key, wire.Nonce{1}, []wire.ID{last}, []byte(strings.Repeat("x", 60<<10)))).ID
	}
	w.within(time.Minute, "the trimming", func() bool { return w.holders(1, first) == 0 })
	got := bob.countReceived()
	bob.phone.Wake(w.now)
	w.within(time.Minute, "the report", func() bool { return len(bob.Status().Missing) > 0 })
	waiting := *got
	w.run(30 * time.Second)
	bob.phone.Sleep(w.now)
	w.run(time.Minute)
	bob.phone.Wake(w.now)
	if w.run(30 * time.Second); waiting > retained*3/2 || *got-waiting > 1<<20 {
		t.Errorf("he has got %d bytes until the report, and %d since", waiting, *got-waiting)
	}

	independent := cy.send("this follows only the welcome")
	cy.phone.Wake(w.now)
	w.within(10*time.Second, "the keeping", func() bool { return cy.Kept(independent) })
	cy.phone.Node = nil
	w.reaches(10*time.Second, independent, bob)
	must(0, bob.GiveUp(w.now))
	if w.reaches(30*time.Second, last, bob); *got > 3*retained {
		t.Errorf("he has got %d bytes in all", *got)
	}
}
