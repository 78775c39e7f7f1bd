package keeper_test

import (
	"testing"
	"time"
)

func TestASleepersCallOutlastsASlowRadio(t *testing.T) {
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
