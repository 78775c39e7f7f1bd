package keeper_test

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/seat"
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
	for _, ages := range [][2]time.Duration{{0, 10 * time.Second}, {40 * time.Second, 40 * time.Second}, {0, time.Hour}, {time.Hour, 0}} {
		for _, when := range []string{"while it is down", "while it leaves", "first at the leaver"} {
			t.Run(fmt.Sprint(ages, when), func(t *testing.T) {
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
					former.keeper.Serve(w.now, next.Fleet, seat.PublishRequest(next))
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
