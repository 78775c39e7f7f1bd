package session

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link/linktest"
)

func TestAShortAnswerPassesWhereNoFullPacketDoes(t *testing.T) {
	for _, pause := range []time.Duration{0, 500 * time.Millisecond} {
		l := newLine(1, linktest.Unsigned{})
		l.call(t, 0, 10)
		send := l.ends[server].config.Send
		l.ends[server].config.Send = func(to netip.AddrPort, packet []byte) {
			if len(packet) < 600 {
				send(to, packet)
			}
		}
		l.ends[server].Handler = func(_ mono.Time, r Request) {
			if len(r.Body) == 1 {
				r.Body = make([]byte, 100_000)
			}
			r.Answer(r.Body)
		}
		l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Request: []byte{1}, Done: func(mono.Time, []byte) {}})
		l.run(pause, nil)
		for range 3 {
			if took := l.call(t, 0, 40); took > 200*time.Millisecond {
				t.Fatalf("%v after a long one, it took %v", pause, took)
			}
		}
	}
}
