package session

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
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

func TestAServerThatReadsLateDoesNotRepeatItsAnswerMeanwhile(t *testing.T) {
	l := newLine(1, link.Secure{})
	l.call(t, 0, 100)
	l.run(time.Second, nil)
	l.ends[server].config.Lag = func() time.Duration { return time.Second }
	l.ends[server].Handler = func(_ mono.Time, r Request) {
		l.ends[phone].config.Send = func(netip.AddrPort, []byte) {} // the acknowledgement has yet to be read
		r.Answer(r.Body)
	}
	before := len(l.sent[server])
	l.call(t, 0, 100)
	if l.run(900*time.Millisecond, nil); len(l.sent[server])-before > 2 {
		t.Errorf("it has sent %d packets", len(l.sent[server])-before)
	}
}
