package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestAMemberThatOnlyWakesBrieflyEndsAnothersRecovery(t *testing.T) {
	t.Parallel()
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

func TestKeepersWithNoCrewPackWhatACrowdOfClientsWrites(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// glance is a wake that lasts only for a Sync.
func (m member) glance() {
	w := m.phone.w
	w.t.Helper()
	m.phone.Wake(w.now)
	ticket := m.Sync(w.now)
	w.within(5*time.Second, "the Sync", func() bool { return m.SyncedByKeepers(ticket) })
	m.phone.Sleep(w.now)
}

// passOn has a message reach the holder and no keeper, and its author go for good.
func (w *world) passOn(author, holder member, count int) (last wire.ID) {
	holder.phone.Wake(w.now)
	w.run(time.Minute)
	for _, k := range w.keepers {
		k.Node = nil
	}
	for range count {
		last = author.send("the meeting is off")
		w.within(5*time.Second, "the message", func() bool { return holder.Had(last) })
	}
	author.phone.Node = nil
	holder.phone.Sleep(w.now)
	for _, k := range w.keepers {
		k.start()
	}
	w.run(5 * time.Second)
	return last
}

func TestAClientGivesTheKeepersWhatAnotherHasWritten(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 40} {
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		ann.keep("welcome")
		id := w.passOn(ann, bob, count)
		if bob.glance(); w.holders(1, id) < 2 {
			t.Errorf("%d keepers have the last of %d", w.holders(1, id), count)
		}
	}
}

func TestASyncWaitsUntilTheMembersOwnMessagesAreKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	w.run(15 * time.Second)
	ann.phone.Sleep(w.now)
	var last wire.ID
	for range 10 {
		last = ann.send(strings.Repeat("x", 20_000))
	}
	w.run(time.Second)
	if ann.glance(); !ann.Kept(last) {
		t.Error("the Sync has ended first")
	}
}
