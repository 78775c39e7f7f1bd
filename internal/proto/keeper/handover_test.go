package keeper_test

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// loses returns a hold that spoils the node's packets of sessions, or all its others.
func (n *node) loses(sessions bool) func(packet) bool {
	return func(p packet) bool {
		if p.from == n.addr && session.Owns(p.data) == sessions {
			clear(p.data)
		}
		return false
	}
}

func TestAFormerKeeperHandsOnThoughTheRetentionChanges(t *testing.T) {
	t.Parallel()
	for _, ages := range [][2]time.Duration{{0, 10 * time.Second}, {40 * time.Second, 40 * time.Second}, {0, time.Hour}, {time.Hour, 0}} {
		for _, when := range []string{"while it is down", "while it leaves", "first at the leaver"} {
			t.Run(fmt.Sprint(ages, when), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				former, fourth := w.keepers[2], w.newKeeper()
				fourth.start()
				w.change(func(l *fleet.List) { l.Policy.RetainAge = ages[0] })
				ann := w.attached(1)
				ann.keep("hello")
				w.run(2 * time.Second)
				ann.phone.Node = nil
				w.hold = former.loses(false)
				w.change(func(l *fleet.List) { l.Add(fourth.listed()) })
				if w.run(5 * time.Second); when == "while it is down" {
					former.Node = nil
				}
				w.change(func(l *fleet.List) { must(0, l.Drain(former.listed().Key)) })
				if w.run(10 * time.Second); when == "first at the leaver" {
					w.hold = former.loses(true)
					next := w.list.Next()
					next.Policy.RetainAge = ages[1]
					must(0, next.Sign(operator))
					former.keeper.Serve(w.now, next.Fleet, replica.PublishRequest(next))
					w.run(time.Minute)
				}
				w.change(func(l *fleet.List) { l.Policy.RetainAge = ages[1] })
				if w.run(time.Minute); former.Node == nil {
					former.start()
				}
				w.hold = nil
				w.within(2*time.Minute, "the handing on", func() bool { return len(former.Channels()) == 0 })
			})
		}
	}
}

func TestAFormerKeeperLetsGoOfWhatTheOthersHaveTrimmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	former, fourth := w.keepers[2], w.newKeeper()
	fourth.start()
	ann := w.attached(1)
	id := ann.keep("hello")
	w.run(2 * time.Second)
	ann.phone.Node, former.Node = nil, nil
	w.run(10 * time.Second)
	w.change(func(l *fleet.List) { must(0, l.Replace(former.listed().Key, fourth.listed())) })
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Second })
	w.within(time.Minute, "the expiry", func() bool { return w.holders(1, id) == 0 })
	w.change(func(l *fleet.List) { l.Policy.RetainAge = time.Hour })
	former.start()
	w.within(time.Minute, "the handing on", func() bool { return len(former.Channels()) == 0 })
}

// The hole lies under the former keeper's head, and above more expired history than one successor query names.
func TestAFormerKeeperHandsOnTheLastCopyOfAHole(t *testing.T) {
	t.Parallel()
	for _, expired := range []int{1, 100} {
		t.Run(fmt.Sprint(expired), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			former, fourth := w.keepers[2], w.newKeeper()
			fourth.start()
			cat := w.attached(1)
			for range expired {
				cat.send("older news")
			}
			old := cat.keep("old news")
			w.run(time.Minute)
			ann := w.newNode()
			photo, album := cat.Bundle(old), [][]byte{}
			for range 100 {
				photo = wire.NewSolo(cat.ID(), ann.key, wire.Nonce{1}, []wire.ID{photo.ID}, make([]byte, 20_000))
				album = append(album, photo.Raw)
			}
			caption := wire.NewSolo(cat.ID(), ann.key, wire.Nonce{1}, []wire.ID{photo.ID}, []byte("caption"))
			former.cutOff = true
			former.Channel(cat.ID()).TakeFromSibling(wire.Key{}, append(album, caption.Raw))
			w.run(10 * time.Second)
			former.Node, former.cutOff = nil, false
			w.change(func(l *fleet.List) { must(0, l.Replace(former.listed().Key, fourth.listed())) })
			w.within(time.Minute, "the refill", fourth.ready)
			w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Second })
			w.within(time.Minute, "the expiry", func() bool { return w.holders(1, old) == 0 })
			w.change(func(l *fleet.List) { l.Policy.RetainAge = time.Hour })
			for _, k := range w.keepers[:2] {
				k.Channel(cat.ID()).TakeFromSibling(wire.Key{}, [][]byte{caption.Raw})
			}
			cat.TakeFromSibling(wire.Key{}, [][]byte{caption.Raw})
			cat.giveUp(photo.ID)
			cat.Sync(w.now)
			w.within(2*time.Minute, "the passing", func() bool { return w.holders(1, caption.ID) == 3 })
			cat.phone.Node = nil
			w.run(10 * time.Minute)
			former.start()
			w.within(2*time.Minute, "the handing on", func() bool { return len(former.Channels()) == 0 })
			if w.run(time.Minute); w.holders(1, photo.ID) == 0 {
				t.Error("it has deleted the last copy")
			}
		})
	}
}
