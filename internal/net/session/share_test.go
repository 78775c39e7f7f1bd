package session

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link/linktest"
)

// A session needs no pass, and any key will do.
func TestOneAddressLeavesSessionsForOthers(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	e, to := l.ends[server], Server{wire.KeyOf(keyOf(server)), addrs[server]}
	e.config.Shares = MaxGreetings
	entropy := rand.NewChaCha8([32]byte{})
	// answers has a new run of the phone call the server from an address.
	answers := func(from netip.AddrPort) (answered bool) {
		l.start(phone)
		l.ends[phone].config.Entropy = entropy
		l.ends[phone].Call(l.now, &Call{To: to, Request: []byte{1}, Done: func(mono.Time, []byte) { answered = true }})
		for end := l.now.Add(20 * time.Millisecond); l.now < end; l.now = l.now.Add(time.Millisecond) {
			for l.settle(); len(l.air) > 0; l.air = l.air[1:] {
				f := l.air[0]
				l.ends[f.to].Receive(l.now, [...]netip.AddrPort{phone: addrs[server], server: from}[f.to], f.data)
			}
		}
		return answered
	}
	for range maxGuests/MaxGreetings + 1 {
		answers(addrs[phone])
	}
	if !answers(netip.MustParseAddrPort("198.51.100.1:1")) {
		t.Errorf("beside %d sessions, a caller at another address gets no answer", e.Guests())
	}
	if l.run(guestIdle+time.Second, nil); !answers(addrs[phone]) {
		t.Error("the first address gets no answer once its sessions have ended")
	}
}
