package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

// halfAttached returns a member whose attach has reached only the first keeper. It knows that address, as from an introducer.
func halfAttached(w *world) member {
	w.keepers[1].cutOff, w.keepers[2].cutOff = true, true
	ann := w.join(1)
	stop := ann.AttachFleet(w.now, w.pass(fleet.Admission{Account: "app"}), func(err error) { w.t.Errorf("the attach has ended: %v", err) })
	w.run(2 * time.Second)
	stop()
	ann.configure(func(s *engine.Settings) { s.Members = append(s.Members, w.keepers[0].addr) })
	ann = ann.restart()
	w.run(20 * time.Second)
	return ann
}

func TestNoPhoneAdoptsAFleetOfWhichOneKeeperHasTheChannel(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := halfAttached(w)
	w.keepers[0].start()
	if w.run(time.Minute); ann.Fleet() != nil {
		t.Fatal("the app would not repeat its attach, which the loss of one folder undoes")
	}
	w.cutOffKeepers(false)
	w.run(15 * time.Second)
	ann = ann.restart()
	w.within(5*time.Second, "the adoption", func() bool { return ann.Fleet() != nil })
	w.keepers[0].wipe()
	ann.keep("hello")
}

func TestAKeeperThatRestartsAloneLinksInAChannelThatWasAttached(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	id := ann.keep("hello")
	w.run(time.Second)
	ann.phone.Node, w.keepers[1].Node, w.keepers[2].Node = nil, nil, nil
	w.keepers[0].start()
	bob := w.join(1)
	bob.configure(func(s *engine.Settings) { s.Members = append(s.Members, w.keepers[0].addr) })
	bob = bob.restart()
	w.within(5*time.Second, "the message and the fleet", func() bool { return bob.Holds(id) && bob.Fleet() != nil })
}
