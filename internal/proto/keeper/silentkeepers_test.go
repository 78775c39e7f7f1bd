package keeper_test

import (
	"testing"
	"time"
)

func TestASleepersCallOutlastsASlowRadio(t *testing.T) {
	t.Parallel()
	for _, act := range []func(member){member.throwAway, func(m member) { m.SetPaused(m.phone.w.now, true) }} {
		w := newPushWorld(t)
		w.bob.phone.cutOff = true
		act(w.bob)
		stop := w.bob.phone.TellKeepers(w.now, w.bob.ID(), func() {})
		w.run(900 * time.Millisecond)
		w.bob.phone.cutOff = false
		w.run(1100 * time.Millisecond)
		stop(w.now)
		w.ann.keep("news")
		w.expect()
	}
}

func TestALeaverSeldomCallsAFleetThatIsGone(t *testing.T) {
	t.Parallel()
	for _, subscribed := range []bool{true, false} {
		w := newPushWorld(t)
		leaver, packets := w.bob, 0
		if !subscribed {
			leaver = w.attached(1)
		}
		for _, k := range w.seats {
			k.Node = nil
		}
		leaver.throwAway()
		leaver.phone.skew = 24 * time.Hour
		leaver.phone.start()
		w.run(time.Minute)
		w.hold = func(p packet) bool {
			if p.from == leaver.phone.addr {
				packets++
			}
			return false
		}
		if w.run(5 * time.Minute); packets > 0 {
			t.Errorf("subscribed: %v, and a day later it sends %d packets in five minutes", subscribed, packets)
		}
		leaver.phone.Sleep(w.now)
		leaver.phone.Wake(w.now)
		if w.run(time.Second); packets > 0 != subscribed {
			t.Errorf("subscribed: %v, and after a wake it has sent %d packets", subscribed, packets)
		}
	}
}
