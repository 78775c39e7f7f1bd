package keeper_test

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
)

// Bob changes his wish while the fleet is banned, and is off when it returns. So only what he has told it during the ban can count.
func TestAFleetThatReturnsPushesOnlyToThoseWhoStillWantIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(bob member)
		pushed bool
	}{
		"does nothing":         {func(member) {}, true},
		"subscribes alike":     {func(m member) { _ = m.subscribe("bob") }, true},
		"leaves":               {member.quit, false},
		"discards":             {func(m member) { m.throwAway(); m.tellKeepers() }, false},
		"unsubscribes":         {func(m member) { _ = m.subscribe("") }, false},
		"changes his endpoint": {func(m member) { _ = m.subscribe("new") }, false},
		"pauses":               {func(m member) { m.pause(true) }, false},
		"pauses offline, and restarts": {func(m member) {
			m.phone.cutOff = true
			m.pause(true)
			m.phone.cutOff = false
			m.restart()
		}, false},
		"discards offline, and restarts": {func(m member) {
			m.phone.cutOff = true
			m.throwAway()
			m.phone.cutOff = false
			m.phone.start()
		}, false},
	} {
		for _, replaced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with a second fleet: ", replaced), func(t *testing.T) {
				t.Parallel()
				w, bob, comeBack := banFleet(t, replaced)
				c.change(bob)
				w.run(15 * time.Second)
				bob.phone.Node = nil
				comeBack()
				w.mod.keep("news")
				w.run(30 * time.Second)
				if pushed := len(w.taken["bob"]) > 0; pushed != c.pushed {
					t.Errorf("pushed: %v", pushed)
				}
			})
		}
	}
}

func TestAMemberThatHasPausedAndResumedIsPushedByAFleetThatReturns(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		for _, offline := range []bool{false, true} {
			w, bob, comeBack := banFleet(t, replaced)
			bob.phone.cutOff = offline
			bob.pause(true)
			bob.pause(false)
			comeBack()
			bob.phone.cutOff = false
			w.run(time.Minute)
			bob.phone.Sleep(w.now)
			w.run(5 * time.Second)
			w.mod.keep("news")
			if w.run(10 * time.Second); len(w.taken["bob"]) != 1 {
				t.Errorf("with a second fleet: %v, and offline: %v, he gets %d pushes", replaced, offline, len(w.taken["bob"]))
			}
		}
	}
}

func TestUnsubscribeAllReachesAFleetThatMayReturn(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	lost := w.enter(w.newNode())
	must(0, lost.subscribe("bob"))
	lost.phone.Node = nil
	phone := w.newNode()
	phone.key, phone.boots = lost.phone.key, 100
	bob := w.enter(phone)
	w.setRole(w.list.Fleet, record.None)
	w.run(5 * time.Second)
	_ = bob.unsubscribeAll()
	w.run(15 * time.Second)
	bob.phone.Node = nil
	w.attach()
	w.mod.keep("news")
	if w.run(30 * time.Second); len(w.taken["bob"]) > 0 {
		t.Error("the lost phone is pushed")
	}
}

// banFleet has Bob subscribe, and then bans the fleet, and perhaps attaches another. ComeBack attaches the first again.
func banFleet(t *testing.T, replaced bool) (w ownedWorld, bob member, comeBack func()) {
	w = newOwnedWorld(t)
	bob = w.enter(w.newNode())
	must(0, bob.subscribe("bob"))
	w.setRole(w.list.Fleet, record.None)
	w.run(5 * time.Second)
	if !replaced {
		return w, bob, w.attach
	}
	second, _ := w.rival()
	must(0, w.mod.attach(second))
	w.within(time.Minute, "the move", func() bool { return bob.Fleet() != nil && bob.Fleet().Fleet == second.List.Fleet })
	w.run(5 * time.Second)
	if len(w.taken["bob"]) > 0 {
		t.Error("the second fleet has pushed history that Bob has long had")
	}
	return w, bob, func() {
		w.setRole(second.List.Fleet, record.None)
		w.run(5 * time.Second)
		w.attach()
	}
}
