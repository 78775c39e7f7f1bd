package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// A keeper turns down backlogs while much waits to be sent, so bytes that will never leave must not count.
func TestAnIdleSessionHasNothingWaitingToBeSent(t *testing.T) {
	remembering := 0
	for seed := range uint64(40) {
		l := newLine(seed, link.Secure{})
		l.loss = 0.2
		l.call(t, 0, 10)
		l.call(t, 0, 3000)
		l.loss = 0
		l.run(2*time.Second, nil)
		if waiting := l.ends[server].Held(); waiting != 0 {
			t.Errorf("seed %d: %d bytes count as waiting to be sent", seed, waiting)
		}
		remembering += min(l.ends[server].held, 1)
	}
	if remembering == 0 {
		t.Error("on no seed has the server kept segments for a lost parity, so this test shows nothing")
	}
}
