package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// freeze stops a phone for so long, and calls meanwhile halfway through. Its packets wait in its socket.
func (n *node) freeze(d time.Duration, meanwhile func()) {
	w, running := n.w, n.Node
	n.Node, w.hold = nil, func(p packet) bool { return p.to == n.addr }
	w.run(d / 2)
	meanwhile()
	w.run(d / 2)
	n.Node, w.hold = running, nil
	n.NoticeSleep(w.now)
}

// A phone keeps its sessions through a second freeze, so it then reads answers that are seconds old.
func TestAPhoneThatIsFrozenAgainTakesNoOldAnswerForNews(t *testing.T) {
	t.Parallel()
	for steps := range 12 {
		w := newWorld(t)
		ann, bob := w.attached(1), w.attached(1)
		w.sleep(bob)
		w.onlyCallKeepers()
		bob.phone.Wake(w.now)
		w.run(time.Second)
		bob.phone.freeze(5*time.Second, func() {})
		w.run(time.Duration(steps) * step)
		var news wire.ID
		bob.phone.freeze(5*time.Second, func() { news = ann.keep("news") })
		w.within(5*time.Second, "the status", func() bool { return bob.Status().Synced })
		if !bob.Had(news) {
			t.Errorf("frozen %d steps into a look, it says that it is synced, and lacks the message", steps)
		}
	}
}
