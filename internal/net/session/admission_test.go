package session

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link/linktest"
)

// playOut wakes a crowd within 10 s, and plays until all its looks have ended.
func (c *crowd) playOut(t *testing.T) {
	t.Helper()
	for c.runFor(10*time.Second, 11*time.Second); c.looked < crowdSize; c.step() {
		if time.Duration(c.now) > 45*time.Second {
			t.Fatalf("%d looks have ended", c.looked)
		}
	}
}

func medianOf(waits []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(waits))[len(waits)/2]
}

func TestABusyServerAdmitsTheOldestCallersFirst(t *testing.T) {
	t.Parallel()
	c := newCrowd(1)
	c.playOut(t)
	ends := c.waits
	for i := range ends {
		ends[i] += 10 * time.Second * time.Duration(i) / crowdSize
	}
	// With no order, both would end at the same time.
	if early, late := medianOf(ends[300:500]), medianOf(ends[800:]); late-early < 5*time.Second {
		t.Errorf("those that woke 4 s in ended at %v, and those that woke 9 s in at %v", early, late)
	}
}

func TestSendsAndSyncsPassACrowdThatWaits(t *testing.T) {
	t.Parallel()
	c := newCrowd(1)
	c.priority = func(phone int) Priority { return [20]Priority{Awaited, Sending}[phone%20] }
	c.playOut(t)
	var waits [priorities][]time.Duration
	for i := crowdSize / 2; i < crowdSize; i++ {
		waits[c.priority(i)] = append(waits[c.priority(i)], c.waits[i])
	}
	if routine, syncs, sends := medianOf(waits[Routine]), medianOf(waits[Awaited]), medianOf(waits[Sending]); routine < 5*time.Second || max(syncs, sends) > time.Second {
		t.Errorf("wakes took %v, syncs %v and sends %v", routine, syncs, sends)
	}
}

// busyLine has a server whose bucket is empty, and whose line is long.
func busyLine() (*line, Server) {
	l := newLine(1, linktest.Unsigned{})
	l.ends[server].admission = admission{rate: 1e-3, cutAt: mono.Time(time.Hour), bookedUntil: [priorities]mono.Time{mono.Time(time.Hour)}}
	return l, Server{l.ends[server].self.key, addrs[server]}
}

func TestACallerThatIsToldToWaitIsSilentAndTakesItsServerForAlive(t *testing.T) {
	l, to := busyLine()
	l.ends[phone].Call(l.now, &Call{To: to, Urgent: true, Done: func(mono.Time, []byte) {}})
	if l.run(firstPause/2, nil); len(l.sent[phone]) != 2 || !l.ends[phone].Queued(l.now, to) || l.ends[phone].Failing(to) {
		t.Errorf("it has sent %d packets, and is queued: %v", len(l.sent[phone]), l.ends[phone].Queued(l.now, to))
	}
	l.ends[phone].Call(l.now, &Call{To: to, Priority: Sending, Done: func(mono.Time, []byte) {}})
	if l.run(10*time.Millisecond, nil); len(l.sent[phone]) != 4 {
		t.Errorf("a send has made that %d packets", len(l.sent[phone]))
	}
}

func TestACallerThatWaitsInLineFindsOutThatItsServerHasDied(t *testing.T) {
	for priority, limit := range map[Priority]time.Duration{Sending: time.Second, Routine: firstPause + busyMemory + longestPause + time.Second} {
		l, to := busyLine()
		l.ends[phone].Call(l.now, &Call{To: to, Priority: priority, Done: func(mono.Time, []byte) {}})
		l.run(100*time.Millisecond, nil)
		l.loss = 1
		if l.run(limit, nil); l.ends[phone].Queued(l.now, to) || !l.ends[phone].Failing(to) {
			t.Errorf("a call of priority %d still waits", priority)
		}
	}
}

func TestOneBusyServerMakesACallerPatientWithTheOthers(t *testing.T) {
	l, to := busyLine()
	silent := Server{l.ends[phone].self.key, addrs[server]}
	l.ends[phone].config.Silent = func(Server) { t.Error("it asks who has replaced the server") }
	for _, server := range []Server{to, silent} {
		l.ends[phone].Call(l.now, &Call{To: server, Urgent: true, Done: func(mono.Time, []byte) {}})
	}
	if l.run(firstPause/2, nil); len(l.sent[phone]) > 7 || l.ends[phone].Failing(silent) {
		t.Errorf("it has sent %d packets, and the other fails: %v", len(l.sent[phone]), l.ends[phone].Failing(silent))
	}
}

func TestABusyServerSaysNothingToAStranger(t *testing.T) {
	l, to := busyLine()
	to.Key = l.ends[phone].self.key
	l.ends[phone].Call(l.now, &Call{To: to, Done: func(mono.Time, []byte) {}})
	if l.run(5*time.Second, nil); len(l.sent[server]) > 0 {
		t.Errorf("it has sent %d packets", len(l.sent[server]))
	}
}

func TestACallerIgnoresABusyAnswerThatIsDamaged(t *testing.T) {
	l, to := busyLine()
	send := l.ends[server].config.Send
	l.ends[server].config.Send = func(to netip.AddrPort, packet []byte) {
		packet[idEnd]++
		send(to, packet)
		send(to, packet[:idEnd+1])
	}
	l.ends[phone].Call(l.now, &Call{To: to, Done: func(mono.Time, []byte) {}})
	if l.run(time.Second, nil); len(l.sent[server]) == 0 || l.ends[phone].Queued(l.now, to) {
		t.Error("it is queued, or was never answered")
	}
}

// The server may also have been replaced by an older one while its caller waited.
func TestACallerReachesAServerThatDropsKnocks(t *testing.T) {
	for _, queued := range []bool{false, true} {
		l, to := busyLine()
		answered, limit := false, 105*time.Millisecond
		l.ends[phone].Call(l.now, &Call{To: to, Early: 1, Urgent: true, Done: func(mono.Time, []byte) { answered = true }})
		if queued {
			l.run(time.Second, nil)
			limit = longestPause
		}
		l.start(server)
		send := l.ends[phone].config.Send
		l.ends[phone].config.Send = func(to netip.AddrPort, packet []byte) {
			if packet[0] != kindKnock {
				send(to, packet)
			}
		}
		if l.run(limit, nil); !answered {
			t.Errorf("queued: %v; it has no answer", queued)
		}
	}
}

// strain plays while the server reads its packets late.
func (l *line) strain(duration time.Duration) {
	for range duration / (period / 2) {
		l.ends[server].Waited(l.now, 2*standingDelay)
		l.run(period/2, nil)
	}
}

func TestBothEndsRepeatLittleWhileTheServerIsStrained(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	to := Server{l.ends[server].self.key, addrs[server]}
	ask := func() { l.ends[phone].Call(l.now, &Call{To: to, Request: []byte{1}, Done: func(mono.Time, []byte) {}}) }
	l.call(t, 0, 10)
	l.strain(time.Second)
	ask()
	l.strain(time.Second / 2)
	ask()
	l.sent = [2][][]byte{}
	l.run(time.Millisecond, nil)
	l.loss = 1
	if l.strain(3 * time.Second); len(l.sent[phone]) > 5 || len(l.sent[server]) > 5 || l.ends[phone].Failing(to) || !l.ends[phone].Queued(l.now, to) {
		t.Errorf("they have sent %d and %d packets, and the server fails: %v", len(l.sent[phone]), len(l.sent[server]), l.ends[phone].Failing(to))
	}
}

func TestAPauseOfTheServerIsNoStrain(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	l.strain(2 * period)
	l.run(5*time.Second, nil)
	if l.strain(2 * period); l.ends[server].admission.strained {
		t.Error("it is strained")
	}
}

func TestTicketsPassTheLimitOnlyWhileSessionsEndWithTheirWelcome(t *testing.T) {
	for further, passes := range map[int]bool{0: true, 1: false} {
		l := resumable(t, linktest.Unsigned{})
		for range 20 {
			l.call(t, 33, 33)
			for range further {
				l.call(t, 0, 10)
			}
			l.ends[phone].HangUp(l.now)
		}
		a := &l.ends[server].admission
		a.rate, a.level, a.cutAt = 1e-3, 0, l.now.Add(time.Hour)
		answered := false
		l.ends[phone].Call(l.now, &Call{To: Server{l.ends[server].self.key, addrs[server]}, Early: 1, Done: func(mono.Time, []byte) { answered = true }})
		if l.run(200*time.Millisecond, nil); answered != passes {
			t.Errorf("with %d further calls a session, answered: %v", further, answered)
		}
	}
}
