package seat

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
