package keeper_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestAKeeperThatHasASubscriptionFromASiblingPushesNoOldHistory(t *testing.T) {
	t.Parallel()
	for seat := range fleet.Seats {
		w := newPushWorld(t)
		cat, dan := w.join(2), member{phone: w.newNode()}
		dan.phone.start()
		dan.phone.Join(w.now, engine.Settings{Secret: secret(2), Members: []netip.AddrPort{cat.phone.addr}}, func(c *engine.Channel, err error) { dan.Channel = must(c, err) })
		w.run(15 * time.Second)
		for range 200 {
			cat.send("old")
			w.run(100 * time.Millisecond)
		}
		w.run(time.Minute)
		must(0, dan.attach(w.pass(fleet.Admission{Account: "app"})))
		unreached := w.list.Seats(dan.ID())[seat].Addr
		w.hold = func(p packet) bool { return p.from == dan.phone.addr && p.to == unreached }
		must(0, dan.subscribe("dan"))
		w.hold, w.held = nil, nil
		w.run(time.Minute)
		dan.phone.Sleep(w.now)
		id := cat.keep("news")
		if w.run(time.Second); !slices.Equal(w.taken["dan"], []wire.ID{id}) {
			t.Errorf("without seat %d, the pushes are %v", seat, w.taken)
		}
	}
}
