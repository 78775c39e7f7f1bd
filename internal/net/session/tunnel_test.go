package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link/linktest"
)

func TestNeitherEndSendsSparesThroughATunnel(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	l.ends[phone].SetStall(500 * time.Millisecond)
	l.call(t, 10, 10)
	l.sent = [2][][]byte{}
	if l.call(t, 0, 100); len(l.sent[phone]) != 1 || len(l.sent[server]) != 1 {
		t.Errorf("the phone sent %d packets, and the server %d", len(l.sent[phone]), len(l.sent[server]))
	}
}

func TestAnAnswerThatIsLongerThanUsualTakesOneRoundTripInATunnel(t *testing.T) {
	l, began, answered := newLine(1, linktest.Unsigned{}), mono.Time(1), false
	l.ends[phone].SetStall(500 * time.Millisecond)
	l.ends[server].Handler = func(_ mono.Time, r Request) { r.Answer(make([]byte, 700)) }
	to := Server{wire.KeyOf(keyOf(server)), addrs[server]}
	l.ends[phone].Call(l.now, &Call{To: to, Request: []byte{1}, Early: 36, Done: func(mono.Time, []byte) { answered = true }})
	if l.run(time.Second, func() bool { return answered }); l.now.Sub(began) > 120*time.Millisecond {
		t.Errorf("it took %v, at a round trip of 90 ms", l.now.Sub(began))
	}
}
