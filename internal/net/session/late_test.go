package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// A server that is short of CPU answers late. Repeating each call to it would make it later still.
func TestCallsToAServerThatHasBecomeSlowAreSoonNoLongerRepeated(t *testing.T) {
	l := newLine(1, link.Secure{})
	packetsOfCalls := func() int {
		before := len(l.sent[phone])
		for range 10 {
			l.call(t, 0, 100)
		}
		return len(l.sent[phone]) - before
	}
	quick := packetsOfCalls()
	l.extra = 300 * time.Millisecond
	packetsOfCalls()
	if slow := packetsOfCalls(); slow > 2*quick {
		t.Errorf("ten calls take %d packets, and took %d while the server was quick", slow, quick)
	}
}
