package replica

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestAnOutageDuringARefillIsNoLoss(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	d := w.replace(c)
	slow := room
	slow[15] = 1
	b.store(slow, message)
	for !d.counts(wire.ChannelID{1, 15: 2}) {
		w.turn(time.Millisecond, 1)
	}
	b.logs[slow] = nil // so that the refill lasts
	w.run(time.Second)
	if d.seats.Status(w.now).Unfilled == 0 {
		t.Fatal("the refill has ended")
	}
	b.seats, d.seats = nil, nil
	w.run(6 * time.Second)
	b.logs[slow] = []wire.ID{message}
	b.start()
	d.start()
	w.run(5 * time.Second)
	wantAgreed(t, a, b, d)
}

func TestAReadyKeeperIsInformedByOneWholeSibling(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	b.seats, c.seats = nil, nil
	if w.run(6 * time.Second); a.seats.Informed(w.now, room) {
		t.Error("it is informed while it hears nobody")
	}
	b.start()
	if w.run(3 * time.Second); !a.seats.Informed(w.now, room) || b.seats.Informed(w.now, room) {
		t.Error("only the keeper that has run throughout should be informed")
	}
}

func TestARollbackBesideALaggingKeeperAndARefillIsReported(t *testing.T) {
	w, a, b, _ := trio(t)
	w.run(time.Second)
	snapshot, later := a.clone(), wire.ID{Height: 2}
	a.store(room, later)
	b.store(room, later)
	w.stalled = true
	w.run(2 * time.Second)
	b.disk = emptyDisk()
	b.start()
	w.run(2 * time.Second)
	a.disk = snapshot
	a.start()
	w.stalled = false
	if w.run(10 * time.Second); b.seats.Status(w.now).Stuck == 0 {
		t.Errorf("the loss is hidden: %+v", b.seats.Status(w.now))
	}
}

func TestAKeeperThatHasPaidOnlyAnOldDebtStillLags(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(2 * time.Second)
	w.stalled = true
	for _, id := range []wire.ID{{Height: 2}, {Height: 3}} {
		a.store(room, id)
		b.store(room, id)
		w.run(2 * time.Second)
	}
	b.disk = emptyDisk()
	b.start()
	w.run(2 * time.Second)
	c.store(room, wire.ID{Height: 2})
	w.run(2 * time.Second)
	a.logs[room], w.stalled = []wire.ID{message}, false
	a.start()
	if w.run(3 * time.Second); a.counts(room) || b.counts(room) {
		t.Error("a rollback beside a lost disk goes unreported")
	}
}

func TestAWitnessMayLoseTouchOnceTheEmptyKeeperHasHeardIt(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, a, b, c := trio(t)
		w.run(time.Second)
		a.seats, b.disk = nil, emptyDisk()
		b.start()
		if w.run(2 * time.Second); restarts {
			c.start()
		}
		c.seats.Slept(w.now, time.Hour) // as after a step of its clock
		w.run(2 * time.Second)
		w.stalled = true
		a.start()
		w.run(2 * time.Second)
		for _, k := range []*keeper{a, b} {
			if status := k.seats.Status(w.now); (status.Stuck > 0) != restarts {
				t.Fatalf("the witness has restarted: %v; %+v", restarts, status)
			}
		}
		if w.stalled = false; !restarts {
			w.run(3 * time.Second)
			wantAgreed(t, a, b, c)
		}
	}
}
