package keeper_test

import (
	"testing"
	"time"
)

// wakesThatLink counts in how many of some wakes a member sends packets for links, if its tunnel takes a second to open.
func wakesThatLink(t *testing.T, wakes int, meanwhile func(member)) (linking int) {
	w := newWorld(t)
	bob := w.attached(1)
	bob.keep("hello")
	for range wakes {
		bob.phone.Sleep(w.now)
		w.run(10 * time.Second)
		bob.phone.cutOff = true
		bob.phone.Wake(w.now)
		w.run(1500 * time.Millisecond)
		meanwhile(bob)

		bob.phone.cutOff = false
		bob.phone.SetStall(500 * time.Millisecond)
		bob.phone.NetworkChanged(w.now)
		ticket := bob.Sync(w.now)
		w.run(500 * time.Millisecond)
		if !bob.SyncedByKeepers(ticket) {
			t.Fatal("his Sync has not ended")
		}
		if len(bob.Status().Neighbours) > 0 {
			linking++
		}
		bob.phone.Sleep(w.now)
		bob.phone.SetStall(0)
		bob.phone.NetworkChanged(w.now)
	}
	return linking
}

func TestAVisitGoesOnOnceASlowTunnelHasOpened(t *testing.T) {
	t.Parallel()
	const wakes = 40
	if linking := wakesThatLink(t, wakes, func(member) {}); linking == 0 || linking > wakes/2 {
		t.Errorf("he linked in %d of %d wakes, want about a quarter", linking, wakes)
	}
	if linking := wakesThatLink(t, wakes, func(m member) { m.Stay(m.phone.w.now) }); linking < wakes {
		t.Errorf("his app asked for links, and he had them in %d of %d wakes", linking, wakes)
	}
}
