package keeper_test

import (
	"testing"
	"time"
)

func TestAMemberThatOnlyWakesBrieflyEndsAnothersRecovery(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("one")
	bob.keep("two")
	w.run(time.Minute)
	bob.phone.Sleep(w.now)
	older := ann.phone.disk.Clone()
	ann.keep("three")
	ann.phone.disk = older
	ann.phone.start()
	ann.Channel = ann.phone.Channel(secret(1).Channel())
	if w.run(time.Minute); ann.Recovering() == "" {
		t.Fatal("Ann does not wait for Bob")
	}
	nap := func() (neighbours int) {
		bob.phone.Wake(w.now)
		w.run(8 * time.Second)
		neighbours = len(bob.Status().Neighbours)
		bob.phone.Sleep(w.now)
		w.run(5 * time.Second)
		return neighbours
	}
	for range 3 {
		nap()
	}
	if ann.Recovering() != "" {
		t.Error("Ann still waits")
	}
	if nap() > 0 {
		t.Error("Bob is still summoned")
	}
}
