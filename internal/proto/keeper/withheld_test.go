package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// gapAtBob leaves Bob with a neighbour, and with a parked message whose predecessor no phone has. The keepers have that, if kept.
func gapAtBob(t *testing.T, kept bool, fault func(keepers []*node)) (w ownedWorld, bob member, gap wire.ID) {
	w = newOwnedWorld(t)
	bob, cay := w.sleeper(), w.sleeper()
	bob.phone.Wake(w.now)
	cay.phone.Wake(w.now)
	w.run(time.Minute)
	bob.phone.Sleep(w.now)
	cay.phone.Sleep(w.now)
	if !kept {
		w.mod.phone.Sleep(w.now)
	}
	gap = w.mod.send("first")
	second := w.mod.send("second")
	w.run(2 * time.Second)
	sequel := w.mod.Bundle(second)
	w.mod.phone.Node = nil
	fault(w.keepers)
	w.run(5 * time.Second)
	bob.phone.Wake(w.now)
	cay.phone.Wake(w.now)
	bob.TakeFromSibling(cay.phone.Key(), [][]byte{sequel.Raw})
	return w, bob, gap
}

func falseAlarm(keepers []*node) {
	keepers[0].start()
	keepers[1].start()
	keepers[2].wipe()
}

func (m member) misses(id wire.ID) func() bool {
	return func() bool { return slices.Contains(m.Status().Missing, id) }
}

func TestWhatAKeeperWithholdsIsNotMissing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func([]*node){
		"a false alarm":    falseAlarm,
		"two lost folders": func(k []*node) { k[0].start(); k[1].wipe(); k[2].wipe() },
		"two are down":     func(k []*node) { k[1].Node, k[2].Node = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, bob, gap := gapAtBob(t, true, fault)
			if w.run(5 * time.Minute); bob.Had(gap) || bob.misses(gap)() {
				t.Fatalf("he has it: %v; he misses it: %v", bob.Had(gap), bob.misses(gap)())
			}
			for _, k := range w.keepers {
				if k.Node == nil {
					k.start()
				}
				k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
			}
			w.within(20*time.Second, "the message", func() bool { return bob.Had(gap) })
		})
	}
}

func TestStuckKeepersDelayNoReportOfWhatTheyLack(t *testing.T) {
	t.Parallel()
	w, bob, gap := gapAtBob(t, false, falseAlarm)
	w.within(50*time.Second, "the report", bob.misses(gap))
}

func TestAWithheldMessageIsMissingOnceItsKeepersHaveGone(t *testing.T) {
	t.Parallel()
	w, bob, gap := gapAtBob(t, true, falseAlarm)
	w.run(2 * time.Minute)
	for _, k := range w.keepers {
		k.Node = nil
	}
	w.within(time.Minute, "the report", bob.misses(gap))
}

func TestAMessageThatIsWithheldForGoodIsReportedInTheEnd(t *testing.T) {
	t.Parallel()
	w, bob, gap := gapAtBob(t, true, falseAlarm)
	w.within(11*time.Minute, "the report", bob.misses(gap))
}
