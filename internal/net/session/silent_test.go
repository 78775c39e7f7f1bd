package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link/linktest"
)

func TestASilentServerIsReportedWithinAShortWake(t *testing.T) {
	l, reports := newLine(1, linktest.Unsigned{}), 0
	l.loss, l.ends[phone].config.Silent = 1, func(Server) { reports++ }
	l.ends[phone].trip = 250 * time.Millisecond
	l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Done: func(mono.Time, []byte) {}})
	if l.run(2*time.Second, nil); reports != 1 {
		t.Errorf("%d reports in two seconds", reports)
	}
}
