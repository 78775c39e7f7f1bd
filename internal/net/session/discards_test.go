package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

func TestDiscardedBytesAreReported(t *testing.T) {
	const size = 200_000
	for name, c := range map[string]struct {
		// interrupt is called when about half of the answer has been sent.
		interrupt   func(l *line, call *Call)
		least, most int
	}{
		"an answer that is used": {func(*line, *Call) {}, 0, 0},
		"a cancelled call":       {func(l *line, call *Call) { l.ends[phone].Cancel(call) }, size, size},
		"a session that ends": {func(l *line, call *Call) {
			l.ends[phone].Cancel(call)
			l.ends[phone].HangUp(l.now)
		}, size / 2, size * 11 / 10}, // the server goes on until it hears the goodbye
	} {
		t.Run(name, func(t *testing.T) {
			l, discarded := newLine(1, link.Secure{}), 0
			l.ends[phone].OnDiscard(func(bytes int) { discarded += bytes })
			l.ends[server].Handler = func(_ mono.Time, r Request) { r.Answer(make([]byte, size)) }
			call := &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Request: []byte{1}, Done: func(mono.Time, []byte) {}}
			l.ends[phone].Call(l.now, call)
			l.run(time.Minute, func() bool { return len(l.sent[server]) > size*6/10/segmentSize })
			c.interrupt(l, call)
			if l.run(time.Minute, nil); discarded < c.least || discarded > c.most {
				t.Errorf("%d bytes were reported, want %d to %d", discarded, c.least, c.most)
			}
		})
	}
}

func TestTheRestOfACancelledStreamIsReportedAsDiscarded(t *testing.T) {
	n, discarded := newNetwork(t, 1, access{mbit: 8, trip: 100 * ms, queue: 200 * ms}, 1, 1), 0
	n.nodes[0].OnDiscard(func(bytes int) { discarded += bytes })
	s := n.read(0, 0, 10<<20)
	if n.run(time.Minute, func() bool { return s.got > 2<<20 }); discarded > 0 {
		t.Errorf("%d bytes were reported on a line that loses nothing", discarded)
	}
	n.nodes[0].Cancel(s.call)
	// The line carries 1 MB a second, and the server stops after about a round trip.
	if n.run(time.Minute, nil); discarded < 50_000 || discarded > 400_000 {
		t.Errorf("%d bytes were reported", discarded)
	}
}
