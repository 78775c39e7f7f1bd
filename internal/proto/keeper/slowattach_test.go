package keeper_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
)

// withHistory returns two linked members of a channel with no fleet, who have 600 messages of 2 KB.
func withHistory(w pushWorld) (cat, dan member, last wire.ID) {
	cat, dan = w.join(2), member{phone: w.newNode()}
	dan.phone.start()
	dan.phone.Join(w.now, engine.Settings{Secret: secret(2), Members: []netip.AddrPort{cat.phone.addr}}, func(c *engine.Channel, err error) { dan.Channel = must(c, err) })
	w.run(15 * time.Second)
	for range 600 {
		last = cat.send(strings.Repeat("a", 2000))
		w.run(step)
	}
	w.within(time.Minute, "the history", func() bool { return dan.Had(last) })
	return cat, dan, last
}

func TestHistoryThatIsSlowToReachTheKeepersIsNotPushed(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	cat, dan, last := withHistory(w)
	must(0, dan.attach(w.pass(fleet.Admission{Account: "app"})))
	must(0, dan.subscribe("dan"))
	began, freeAt := w.now, w.now
	w.hold = func(p packet) bool { // the phones share an uplink of 25 KB/s for long packets, and lose what exceeds it
		if len(p.data) > 600 && (p.from == cat.phone.addr || p.from == dan.phone.addr) {
			if freeAt.Sub(w.now) > 500*time.Millisecond {
				clear(p.data)
			} else {
				freeAt = max(freeAt, w.now).Add(time.Duration(len(p.data)) * time.Second / 25_000)
			}
		}
		return false
	}
	w.within(20*time.Minute, "the copying", func() bool { return w.holders(2, last) == fleet.Seats })
	if w.now.Sub(began) < 30*time.Second {
		t.Fatalf("the copying took only %v", w.now.Sub(began))
	}
	w.hold = nil
	w.run(5 * time.Second)
	dan.phone.Sleep(w.now)
	id := cat.keep("news")
	if w.run(time.Second); !slices.Equal(w.taken["dan"], []wire.ID{id}) {
		t.Errorf("he gets %d pushes, want one", len(w.taken["dan"]))
	}
}

// Keepers pack deposits, so they can have heads that add no message.
func TestABundleOfOldMessagesIsNotPushedButConcurrentNewsIs(t *testing.T) {
	t.Parallel()
	for _, withNews := range []bool{false, true} {
		w := newPushWorld(t)
		cat, dan, last := withHistory(w)
		var history []*wire.Message
		for _, e := range must(dan.Read(dan.First(), make([]store.Entry, 0, 3))) {
			history = append(history, e.Message)
		}
		stranger := w.newNode()
		if withNews {
			history = append(history, &wire.NewSolo(dan.ID(), stranger.key, wire.Nonce{1}, []wire.ID{history[0].ID}, []byte("written offline")).Messages[0])
		}
		repacked := wire.NewPacked(dan.ID(), stranger.key, nil, history)
		must(0, dan.attach(w.pass(fleet.Admission{Account: "app"})))
		must(0, dan.subscribe("dan"))
		dan.phone.Node = nil
		for _, k := range w.keepers {
			if c := k.Channel(cat.ID()); c != nil {
				c.TakeFromSibling(wire.Key{}, [][]byte{repacked.Raw})
			}
		}
		w.within(time.Minute, "the copying", func() bool { return w.holders(2, last)+w.holders(2, repacked.ID) == 2*fleet.Seats })
		if w.run(10 * time.Second); len(w.taken["dan"]) > 0 != withNews {
			t.Errorf("with news: %v, he gets %d pushes", withNews, len(w.taken["dan"]))
		}
	}
}
