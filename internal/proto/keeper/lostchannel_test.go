package keeper_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// Only a neighbour names the head, so no look waits for it.
func TestBriefWakesAddUpToASearchForAHeadThatKeepersCannotTake(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]func(*world){
		"quota": func(w *world) { w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 1 }) },
		"loss":  (*world).loseAll,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ann := w.attached(1)
			ann.configure(func(s *engine.Settings) { s.RetainAge = time.Second })
			bob, cay := fleetClientOf(ann, engine.Settings{}), fleetClientOf(ann, engine.Settings{RetainAge: time.Second})
			ann.keep("welcome")
			w.run(time.Second)
			w.sleep(bob)
			refuse(w)
			for _, k := range w.keepers {
				k.cutOff = true
			}
			head := cay.send("soon trimmed")
			w.run(2 * time.Minute)
			for _, k := range w.keepers {
				k.cutOff = false
			}
			w.run(3 * time.Minute)
			for wakes := 0; !slices.Contains(bob.Status().Missing, head); wakes++ {
				if bob.wakeFor(briefWake, true); wakes == 40 {
					t.Fatal("nothing is reported")
				}
			}
		})
	}
}

func TestClientsAreToldOfATrimmedHeadUnderTheKeepersFloor(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	short := engine.Settings{RetainAge: time.Second}
	bob, cay := fleetClientOf(ann, short), fleetClientOf(ann, short)
	apart := func(n netip.AddrPort) bool { return n == bob.phone.addr || n == cay.phone.addr }
	w.drop(func(p packet) bool { return apart(p.from) != apart(p.to) })
	head := cay.send("soon trimmed")
	for range 5 {
		ann.keep("news")
	}
	w.run(2 * time.Minute)
	w.sleep(ann, bob, cay)
	w.hold = nil
	w.expire()
	bob.wakeUp(false)
	w.run(3 * time.Minute)
	w.sleep(bob)
	for wakes := 0; !slices.Contains(ann.Status().Missing, head); wakes++ {
		if ann.wakeFor(briefWake, true); wakes == 40 {
			t.Fatal("nothing is reported")
		}
	}
}

func TestAHeadIsGivenAgainAfterALoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	w.run(time.Minute)
	w.sleep(ann, bob)
	head := wire.NewSolo(ann.ID(), w.newNode().key, wire.Nonce{1}, nil, nil)
	bob.TakeFromSibling(wire.Key{}, [][]byte{head.Raw})
	bob.wakeFor(briefWake, false)
	bob.wakeFor(briefWake, false)
	w.loseAll()
	w.run(3 * time.Second)
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	if bob.wakeFor(briefWake, false); w.holders(1, head.ID) < 2 {
		t.Error("the keepers go without it")
	}
}

func (w *world) loseAll() {
	for _, k := range w.keepers {
		k.wipe()
	}
	w.run(8 * time.Second)
	for _, k := range w.keepers {
		k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
	}
}
