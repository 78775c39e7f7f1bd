package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/engine"
)

// onlyCallKeepers lets phones call the keepers, and drops the packets of any link between a phone and a keeper.
func (w *world) onlyCallKeepers() {
	keeps := func(n byte) bool { return slices.Contains(w.keepers, w.nodes[n-1]) }
	w.hold = func(p packet) bool {
		w.held = nil
		return keeps(p.from.Addr().As4()[3]) != keeps(p.to.Addr().As4()[3]) && !session.Owns(p.data)
	}
}

// Ann and Bob know each other from before the channel had keepers. Afterwards they are never awake together, and
// neither has a link to a keeper. Ann still needs no link to find out that Bob has the fleet.
func TestAClientLearnsFromTheKeepersThatAnotherHasTheFleet(t *testing.T) {
	t.Parallel()
	warmAndCold(t, func(t *testing.T, w *world, cold bool) {
		ann := w.join(1)
		bob := fleetClientOf(ann, engine.Settings{})
		w.sleep(ann, bob)
		w.onlyCallKeepers()
		must(0, bob.attach(w.pass(fleet.Admission{Account: "app"})))
		must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
		w.run(5 * time.Second)
		bob.wakeBriefly(cold)
		if b := ann.wakeBriefly(cold); b.linked || !b.synced || b.took > 100*time.Millisecond {
			t.Errorf("Ann's first wake is %+v", b)
		}
	})
}

// A registration carries no member ID. The keeper works the ID out from the caller's key, so Cat's leaves Bob untold.
func TestARegistrationSpeaksOnlyForTheCaller(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.join(1)
	bob, cat := fleetClientOf(ann, engine.Settings{}), fleetClientOf(ann, engine.Settings{})
	w.sleep(ann, bob, cat)
	w.onlyCallKeepers()
	must(0, cat.attach(w.pass(fleet.Admission{Account: "app"})))
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	cat.wakeBriefly(false)
	bob.wakeUp(false)
	if ann.wakeBriefly(false); bob.Fleet() == nil {
		t.Error("Ann has not told Bob of the fleet")
	}
}
