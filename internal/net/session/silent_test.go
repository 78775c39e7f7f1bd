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

func TestATunnelCarriesOneHelloAndOneWelcome(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	l.extra = 150 * time.Millisecond
	l.ends[phone].SetStall(500 * time.Millisecond)
	if l.call(t, 10, 10); len(l.sent[phone]) != 1 || len(l.sent[server]) != 1 {
		t.Errorf("the phone sent %d packets, and the server %d", len(l.sent[phone]), len(l.sent[server]))
	}
}

func TestASilentServerIsReportedWithinAShortWakeInATunnel(t *testing.T) {
	l, reports := newLine(1, linktest.Unsigned{}), 0
	l.loss, l.ends[phone].config.Silent = 1, func(Server) { reports++ }
	l.ends[phone].SetStall(500 * time.Millisecond)
	l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Done: func(mono.Time, []byte) {}})
	if l.run(1500*time.Millisecond, nil); reports != 1 {
		t.Errorf("%d reports in a second and a half", reports)
	}
}
