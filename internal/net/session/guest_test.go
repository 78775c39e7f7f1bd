package session

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

func TestAServerWithTooManyHellosAnswersThoseThatItTakesInTime(t *testing.T) {
	l := newLine(1, link.Secure{})
	caller, e := l.ends[phone], l.ends[server]
	var jobs []offload.Job
	var cameAt []mono.Time
	for i := range 600 { // twice as many as it can answer
		_, hello, _ := caller.self.dial(caller.config.Entropy, wire.KeyOf(keyOf(server)), caller.self.key[:])
		l.now = l.now.Add(5 * time.Millisecond)
		e.Receive(l.now, netip.AddrPortFrom(addrs[phone].Addr(), uint16(i)), hello)
		for _, job := range l.jobs.Take() {
			jobs, cameAt = append(jobs, job), append(cameAt, l.now)
		}
		if i%2 == 0 {
			continue
		}
		if waited := l.now.Sub(cameAt[0]); waited > helloLife/2 {
			t.Fatalf("a hello has waited for %v", waited)
		}
		jobs[0].Run()
		jobs[0].Done(l.now)
		jobs, cameAt = jobs[1:], cameAt[1:]
	}
	if load := e.Load(); load.Handshakes != 300 || load.Handshakes+load.TurnedAway+uint64(len(jobs)) != 600 {
		t.Errorf("%+v", load)
	}
}

func TestAnOverloadedServerAnswersItsSiblingsHelloAtOnce(t *testing.T) {
	l := newLine(1, link.Secure{})
	sibling, e := l.ends[phone], l.ends[server]
	greet := func(from netip.AddrPort) {
		_, hello, _ := sibling.self.dial(sibling.config.Entropy, wire.KeyOf(keyOf(server)), sibling.self.key[:])
		e.Receive(l.now, from, hello)
	}
	stranger := netip.AddrPortFrom(addrs[phone].Addr(), 9)
	e.Call(l.now, &Call{To: Server{sibling.self.key, addrs[phone]}})
	greet(stranger)
	l.now = l.now.Add(2 * longestQueue)
	for _, from := range []netip.AddrPort{stranger, addrs[phone], addrs[phone]} { // the last may be forged
		greet(from)
	}
	if load := e.Load(); load != (Load{Sessions: 1, Handshakes: 1, TurnedAway: 2}) {
		t.Errorf("%+v", load)
	}
}
