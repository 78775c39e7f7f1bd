package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/session"
)

// starve lets a phone run for only one step in each period, as on a machine that is short of CPU. Its packets wait in its socket.
// It returns once done is true, or false after so many periods.
func (n *node) starve(period time.Duration, periods int, done func() bool) bool {
	w, running, others := n.w, n.Node, n.w.hold
	defer func() { w.hold = others }()
	w.hold = func(p packet) bool { return p.to == n.addr && n.Node == nil || others != nil && others(p) }
	for range periods {
		n.Node = nil
		w.run(period)
		n.Node = running
		running.NoticeSleep(w.now)
		running.TimerWaited(w.now, period)
		running.Tick(w.now) // its timer may come before its packets
		if w.run(step); done() {
			return true
		}
	}
	return false
}

func TestAPhoneThatIsAlwaysSecondsLateStillGetsItsMessages(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{3 * time.Second, 12 * time.Second} {
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		w.sleep(bob)
		news := ann.keep("news")
		w.sleep(ann)
		hellos := map[string]bool{}
		w.hold = func(p packet) bool {
			if p.from == bob.phone.addr && session.IsHello(p.data) {
				hellos[string(p.data[1:9])] = true
			}
			return false
		}
		bob.phone.Wake(w.now)
		if has := bob.phone.starve(late, 15, func() bool { return bob.Had(news) }); !has || len(hellos) > 9 {
			t.Errorf("%v late, it has the message: %v, and has begun %d handshakes with three keepers", late, has, len(hellos))
		}
	}
}
