package session

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

func TestAWelcomeWithAWeakKeyDoesNotSpoilTheHandshake(t *testing.T) {
	l, answered := newLine(1, link.Secure{}), false
	l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Request: []byte{1}, Done: func(mono.Time, []byte) { answered = true }})
	l.run(time.Second, func() bool { return len(l.sent[server]) > 0 })
	weak := slices.Clone(l.sent[server][0])
	clear(weak[idEnd:])
	l.ends[phone].Receive(l.now, addrs[server], weak)
	if l.run(time.Second, func() bool { return answered }); !answered {
		t.Error("the call has no answer after a second")
	}
}
