package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

const ageLimit = 2 * time.Minute

// refill has a keeper lose its folder, and copy all again.
func (w *world) refill(k *node) {
	w.t.Helper()
	k.wipe()
	w.within(20*time.Second, "the refill", k.ready)
}

func (w *world) stillServing(m member, id wire.ID) (count int) {
	for _, k := range w.keepers {
		if k.Channel(m.ID()).Bundle(id) != nil {
			count++
		}
	}
	return count
}

func TestARefillDoesNotRenewAMessagesAge(t *testing.T) {
	t.Parallel()
	for refills := 1; refills < fleet.Seats; refills++ {
		w := newWorld(t)
		w.change(func(l *fleet.List) { l.Policy.RetainAge = ageLimit })
		ann, bob := w.attached(1), w.attached(1)
		old, keptAt := ann.keep("old"), w.now
		w.within(5*time.Second, "the message", func() bool { return bob.Had(old) })
		w.sleep(bob)
		bob.phone.cutOff = true
		low := bob.send("written offline")
		ann.keep("a sequel")
		ann.keep("a higher one")
		w.sleep(ann)
		w.run(ageLimit * 3 / 4)
		bob.phone.cutOff = false
		bob.phone.Wake(w.now)
		w.within(5*time.Second, "the keeping", func() bool { return bob.Kept(low) })
		w.sleep(bob)
		for _, k := range w.keepers[:refills] {
			w.refill(k)
		}
		w.run(5 * time.Second)
		w.keepers[0].start()
		if w.run(keptAt.Add(ageLimit * 3 / 2).Sub(w.now)); w.stillServing(ann, low) != fleet.Seats || w.stillServing(ann, old) > 0 {
			t.Errorf("after %d refills, %d keepers have the old message, and %d the young one", refills, w.stillServing(ann, old), w.stillServing(ann, low))
		}
	}
}

func TestOneSiblingsWrongClockExpiresNoCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = ageLimit })
	ann := w.attached(1)
	id := ann.keep("young")
	w.sleep(ann)
	w.refill(w.keepers[0])
	w.keepers[1].skew = time.Hour
	w.keepers[1].start()
	if w.run(ageLimit * 3 / 4); w.keepers[1].Channel(ann.ID()).Bundle(id) != nil || w.stillServing(ann, id) != 2 {
		t.Errorf("%d keepers have it, want all but the one with the wrong clock", w.stillServing(ann, id))
	}
}

func TestAMessageExpiresThoughAllThreeKeepersHaveRefilled(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = ageLimit })
	ann := w.attached(1)
	id, keptAt := ann.keep("old"), w.now
	w.sleep(ann)
	w.run(ageLimit * 3 / 4)
	for _, k := range w.keepers {
		w.refill(k)
	}
	w.run(keptAt.Add(ageLimit * 3 / 2).Sub(w.now))
	unmet.Bound(t, w.stillServing(ann, id) == 0, "a message should be gone at one and a half times the age limit, and %d keepers have it", w.stillServing(ann, id))
}

func TestARefilledKeeperExpiresCopiesThatAreNotInTheOrderOfTheirIDs(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = ageLimit })
	ann, bob := w.attached(1), w.attached(1)
	w.sleep(bob)
	bob.phone.cutOff = true
	low := bob.send("written offline")
	old, keptAt := ann.keep("old"), w.now
	ann.keep("a higher one")
	w.sleep(ann)
	w.run(ageLimit * 3 / 4)
	w.refill(w.keepers[0])
	bob.phone.cutOff = false
	bob.phone.Wake(w.now)
	w.within(5*time.Second, "the keeping", func() bool { return bob.Kept(low) })
	w.sleep(bob)
	if w.run(keptAt.Add(ageLimit * 3 / 2).Sub(w.now)); w.stillServing(ann, old) > 0 || w.stillServing(ann, low) != fleet.Seats {
		t.Errorf("%d keepers have the old message, and %d the young one", w.stillServing(ann, old), w.stillServing(ann, low))
	}
}
