package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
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

func TestKeepersWithNoCrewPackWhatACrowdOfVisitorsWrites(t *testing.T) {
	w := newWorld(t)
	var crowd []member
	for range 60 {
		crowd = append(crowd, w.attached(1))
		w.run(4 * time.Second)
		crowd[len(crowd)-1].phone.Sleep(w.now)
	}
	var ids []wire.ID
	for _, m := range crowd {
		m.phone.Wake(w.now)
		ids = append(ids, m.send("all at once"))
	}
	w.run(time.Second)
	heads := w.keepers[0].Channel(secret(1).Channel()).Status().Heads
	for i, m := range crowd {
		if !m.Kept(ids[i]) || heads > len(crowd)/2 {
			t.Fatalf("message %d is kept: %v, and the log has %d heads", i, m.Kept(ids[i]), heads)
		}
	}
}

// The keepers have trimmed the message, so they have no gap for which to summon its holder.
func TestASearchReachesAHolderThatIsOnAVisit(t *testing.T) {
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 5 * time.Second })
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("one")
	w.run(time.Minute)
	ann.phone.Sleep(w.now)
	id := bob.keep("two")
	bob.phone.Sleep(w.now)
	w.run(2 * time.Minute)
	ann.phone.Wake(w.now)
	if w.run(25 * time.Second); ann.Holds(id) || len(ann.Status().Missing) > 0 {
		t.Fatal("Ann is not searching")
	}
	bob.phone.Wake(w.now)
	missed := false
	w.within(time.Minute, "the message", func() bool {
		missed = missed || len(ann.Status().Missing) > 0
		return ann.Holds(id)
	})
	if missed {
		t.Error("it was declared missing while its holder was awake on a visit")
	}
}
