package replica

import (
	"testing"
	"time"
)

func TestTwoKeepersGoOnBesideOneThatCallsAndCannotBeCalled(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	w.cut[[2]*keeper{a, c}], w.cut[[2]*keeper{b, c}] = true, true
	w.run(7 * time.Second)
	if a.view(room).Agrees(c.view(room)) || len(a.seats.Status(w.now).Silent) != 1 || c.seats.Status(w.now).Ready > 0 {
		t.Errorf("it is not fenced, or calls itself ready: %+v", c.seats.Status(w.now))
	}
	b.start()
	w.run(2 * time.Second)
	wantAgreed(t, a, b)
	clear(w.cut)
	w.run(2 * time.Second)
	wantAgreed(t, a, b, c)
}

func TestOneSiblingThatCannotCallAKeeperDoesNotFenceIt(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	view := a.view(room)
	w.cut[[2]*keeper{a, c}] = true
	if w.run(20 * time.Second); a.view(room) != view {
		t.Error("the view has changed")
	}
	c.start()
	w.run(2 * time.Second)
	wantAgreed(t, a, b, c)
}

func TestAListThatGoesUnansweredIsSentAgain(t *testing.T) {
	w, a, b, _ := trio(t)
	w.run(time.Second)
	p := a.seats.peers[w.list.Index(b.Key)]
	p.pollAnew(w.now)
	before := len(w.pending)
	a.seats.publish(w.now, p)
	w.pending = w.pending[:before] // its session loses the call
	p.hurried = true
	if w.run(lease + time.Second); w.now.Sub(p.answeredAt) > time.Second {
		t.Error("the sibling is never polled again")
	}
}
