package replica

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestTwoBusyKeepersRestartInTurnBesideADeadOne(t *testing.T) {
	w, a, b, dead := trio(t)
	height := message.Height
	busy := func(d time.Duration, done func() bool) bool { // each always has news for the other
		for end := w.now.Add(d); !done() && w.now < end; w.run(10 * time.Millisecond) {
			for _, k := range []*keeper{a, b} {
				height++
				k.store(room, wire.ID{Height: height})
			}
			w.retainFrom = int(height) - 400
		}
		return done()
	}
	dead.seats = nil
	busy(8*time.Second, func() bool { return false })
	for turn, k := range []*keeper{a, b, a, b} {
		k.start()
		if !busy(10*time.Second, func() bool { status := k.seats.Status(w.now); return status.Ready == status.Seats }) {
			t.Fatalf("in turn %d: %+v", turn, k.seats.Status(w.now))
		}
	}
}
