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
