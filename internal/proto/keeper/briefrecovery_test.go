package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// backUp returns a copy of the member's disk. A marked one is known for a backup.
func (m member) backUp(marked bool) *memdisk.Disk {
	backup := m.phone.disk.Clone()
	settings := must(folder.PeekSettings(backup, m.ID()))
	settings.Restored = marked
	must(0, folder.SaveSettings(backup, settings))
	return backup
}

// restore leaves the member asleep.
func (m *member) restore(backup *memdisk.Disk) {
	m.phone.disk = backup
	m.wakeBriefly(true)
}

// turnsToRecover wakes the members one at a time, until the first has recovered or the turns are over. It returns their number.
func turnsToRecover(limit int, cold bool, members ...*member) (turns int) {
	for ; turns < limit && members[0].Recovering() != ""; turns++ {
		for _, m := range append(members[1:len(members):len(members)], members[0]) {
			m.wakeBriefly(cold)
		}
	}
	return turns
}

func TestARecoveryEndsAmongPhonesThatAreNeverAwakeTogether(t *testing.T) {
	t.Parallel()
	for marked, limit := range map[bool]int{false: 3, true: 35} {
		warmAndCold(t, func(t *testing.T, w *world, cold bool) {
			ann, bob := w.attached(1), w.attached(1)
			ann.keep("one")
			bob.keep("two")
			w.run(20 * time.Second)
			backup := ann.backUp(marked)
			last := ann.keep("three")
			w.sleep(ann, bob)
			if ann.restore(backup); ann.Recovering() == "" {
				t.Fatal("Ann does not recover")
			}
			turns := turnsToRecover(limit, cold, &ann, &bob)
			if turns == limit || !ann.Had(last) {
				t.Errorf("after %d turns: %+v", turns, ann.Settings().Recovery)
			}
		})
	}
}

// stay wakes the member for longer than a backup waits for members that it does not know.
func (m *member) stay() {
	m.wakeUp(false)
	m.phone.w.run(45 * time.Second)
	m.phone.w.sleep(*m)
}

func (w *world) cutOffKeepers(cut bool) {
	for _, k := range w.keepers {
		k.cutOff = cut
	}
}

func TestATestimonyCountsOnlyOnceItsHeadsHaveCome(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	bob.keep("one")
	w.run(20 * time.Second)
	backup := ann.backUp(true)
	w.cutOffKeepers(true)
	last := ann.send(strings.Repeat("only Bob gets this", 100))
	w.within(5*time.Second, "its arrival", func() bool { return bob.Had(last) })
	w.sleep(ann, bob)
	w.cutOffKeepers(false)
	ann.restore(backup)
	ann.stay()
	w.hold = func(p packet) bool { return p.from == bob.phone.addr && len(p.data) > 600 }
	if turnsToRecover(3, false, &ann, &bob) < 3 {
		t.Fatalf("the recovery has ended, and Ann has her message: %v", ann.Had(last))
	}
	w.hold = nil
	if turnsToRecover(5, false, &ann, &bob) == 5 || !ann.Had(last) {
		t.Errorf("Ann still waits: %+v", ann.Settings().Recovery)
	}
}

func TestATestimonyNamesMembersOfWhomKeepersKnowNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	bob.keep("one")
	w.run(20 * time.Second)
	backup := ann.backUp(true)
	w.cutOffKeepers(true)
	cay := fleetClientOf(bob, engine.Settings{})
	w.sleep(bob)
	last := ann.send("only Cay gets this")
	w.within(time.Minute, "its arrival", func() bool { return cay.Had(last) })
	w.sleep(ann, cay)
	w.cutOffKeepers(false)
	ann.restore(backup)
	if ann.stay(); turnsToRecover(5, true, &ann, &bob) < 5 {
		t.Fatal("Ann has not waited for Cay")
	}
	if turnsToRecover(5, true, &ann, &cay) == 5 || !ann.Had(last) {
		t.Errorf("Ann has her message: %v, and %+v", ann.Had(last), ann.Settings().Recovery)
	}
}

// The dead keeper is the only holder here, so to stop waiting for it would put Ann's next message first.
func TestARecoveryWaitsForADeadKeeperUntilItIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("one")
	w.run(20 * time.Second)
	backup, holder := ann.backUp(true), w.keepers[0]
	w.cutOffKeepers(true)
	holder.cutOff = false
	last := ann.send("only one keeper gets this")
	w.run(time.Second)
	ann.phone.Node, holder.Node = nil, nil
	w.run(time.Second)
	w.cutOffKeepers(false)
	ann.restore(backup)
	ann.wakeUp(false)
	if w.run(100 * time.Second); ann.Recovering() == "" {
		t.Fatal("Ann has not waited")
	}
	holder.start()
	w.within(time.Minute, "the recovery", func() bool { return ann.Recovering() == "" && ann.Had(last) })
}

func TestAnAlwaysOnMemberCarriesARecoverysQuestionAndItsAnswer(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		server := w.join(1)
		ann, bob := fleetClientOf(server, engine.Settings{}), fleetClientOf(server, engine.Settings{})
		ann.send("one")
		w.run(20 * time.Second)
		w.sleep(ann, bob)
		ann.restore(ann.backUp(true))
		ann.stay()
		if turns := turnsToRecover(10, cold, &ann, &bob); turns > 2 {
			t.Errorf("after %d turns: %+v", turns, ann.Settings().Recovery)
		}
	})
}

// Only Bob has Ann's last message, and only Bob knows of Cay.
func TestATestimonyThroughAMemberCountsOnlyOnceItsHeadsHaveCome(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	server := w.join(1)
	ann, bob := fleetClientOf(server, engine.Settings{}), fleetClientOf(server, engine.Settings{})
	ann.send("one")
	w.run(20 * time.Second)
	backup := ann.backUp(true)
	server.phone.cutOff = true
	cay := fleetClientOf(bob, engine.Settings{})
	w.run(10 * time.Second)
	w.sleep(cay)
	last := ann.send(strings.Repeat("only Bob gets this", 100))
	w.within(5*time.Second, "its arrival", func() bool { return bob.Had(last) })
	w.sleep(ann, bob)
	server.phone.cutOff = false
	ann.restore(backup)
	ann.stay()
	w.hold = func(p packet) bool { return p.from == bob.phone.addr && len(p.data) > 600 }
	answered := len(ann.Settings().Recovery.Compared)
	if turnsToRecover(3, false, &ann, &bob); len(ann.Settings().Recovery.Compared) > answered {
		t.Fatalf("Bob's answer counts, and Ann has her message: %v", ann.Had(last))
	}
	w.hold = nil
	if turnsToRecover(5, false, &ann, &bob) < 5 || !ann.Had(last) {
		t.Fatalf("Ann has not waited for Cay, or lacks her message: %+v", ann.Settings().Recovery)
	}
	bob.wakeUp(false) // Cay finds the server through him
	cay.stay()
	w.sleep(bob)
	if turnsToRecover(5, false, &ann, &cay) == 5 {
		t.Errorf("Ann still waits: %+v", ann.Settings().Recovery)
	}
}
