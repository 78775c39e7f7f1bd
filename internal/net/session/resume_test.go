package session

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
)

// resumable returns a line whose phone has woken once, and so holds a ticket.
func resumable(t *testing.T, suite link.Suite) *line {
	t.Helper()
	l := newLine(1, suite)
	l.ends[server].Tickets = new(TicketKeys)
	l.wake(t, 15)
	return l
}

// wake makes so many early calls in a new session, and checks that they take one round trip. It returns the hello, and whether the server resumed.
func (l *line) wake(t *testing.T, calls int) (hello []byte, resumed bool) {
	t.Helper()
	before := l.ends[server].Load()
	l.sent, l.heard = [2][][]byte{}, nil
	if took := l.call(t, 33, slices.Repeat([]int{33}, calls)...); took > 105*time.Millisecond {
		t.Errorf("the wake took %v", took)
	}
	if len(l.heard) != calls || !l.heard[0].Early || l.heard[0].From() != wire.KeyOf(keyOf(phone)) {
		t.Errorf("the server heard %v", l.heard)
	}
	if hello = l.sent[phone][0]; len(l.sent[server][0]) > len(hello) || len(hello) > link.UsualPacket {
		t.Errorf("a hello of %d bytes got a welcome of %d", len(hello), len(l.sent[server][0]))
	}
	l.ends[phone].HangUp(l.now)
	l.run(time.Minute, nil)
	return hello, l.ends[server].Load().Resumed > before.Resumed
}

func TestEachLaterWakeResumesWithANewTicket(t *testing.T) {
	l, shown := resumable(t, link.Secure{}), map[string]bool{}
	for range 5 {
		hello, resumed := l.wake(t, 15)
		ticket := string(hello[ticketAt:sealedCallsAt])
		if !resumed || shown[ticket] {
			t.Fatalf("resumed: %v; the ticket was shown before: %v", resumed, shown[ticket])
		}
		shown[ticket] = true
	}
	if l.call(t, 0, 5000); l.heard[len(l.heard)-1].Early || l.ends[server].Load().Resumed != 6 {
		t.Error("a resumed session does not carry ordinary calls")
	}
}

func TestARestartedServerTakesAnOldTicketWithoutAnotherRoundTrip(t *testing.T) {
	for _, tickets := range []*TicketKeys{new(TicketKeys), nil} {
		l := resumable(t, link.Secure{})
		l.start(server)
		l.ends[server].Tickets = tickets
		if hello, resumed := l.wake(t, 15); hello[0] != kindResume || resumed {
			t.Errorf("a hello of the kind %x was resumed: %v", hello[0], resumed)
		}
		if _, resumed := l.wake(t, 15); resumed != (tickets != nil) {
			t.Errorf("the next wake was resumed: %v", resumed)
		}
	}
}

func TestResumingDoesNotExtendATicketsLife(t *testing.T) {
	l := resumable(t, linktest.Unsigned{})
	var fullAt []int
	for hour := 1; hour <= 40; hour++ { // the ticket key changes three times meanwhile
		l.run(time.Hour, nil)
		if _, resumed := l.wake(t, 1); !resumed {
			fullAt = append(fullAt, hour)
		}
	}
	if !slices.Equal(fullAt, []int{12, 24, 36}) {
		t.Errorf("full handshakes after %v hours", fullAt)
	}
}

func TestATicketKeyIsForgottenAfterTwoRotations(t *testing.T) {
	keys, entropy := new(TicketKeys), rand.NewChaCha8([32]byte{})
	ticket := keys.seal(1, entropy, ticketContent{expiresAt: mono.Time(100 * ticketLife)})
	for rotations, want := range []bool{true, true, false} {
		if _, opens := keys.open(1+mono.Time(rotations)*mono.Time(ticketLife), entropy, ticket); opens != want {
			t.Errorf("after %d rotations it opens: %v", rotations, opens)
		}
	}
}

func TestATicketNeverCostsAWakeARoundTrip(t *testing.T) {
	l := resumable(t, linktest.Unsigned{})
	for calls := 1; calls <= 26; calls++ { // a welcome holds that many answers
		l.wake(t, calls)
	}
}

func TestACallerGetsTheTicketThatItsAnswersLeftNoRoomFor(t *testing.T) {
	for size := 50; size < 400; size += 10 {
		l := resumable(t, linktest.Unsigned{})
		echo := l.ends[server].Handler
		l.ends[server].Handler = func(_ mono.Time, r Request) { r.Answer(make([]byte, size)) }
		l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Request: []byte{1}, Early: 33, Done: func(mono.Time, []byte) {}})
		l.run(time.Second, nil)
		l.ends[server].Handler = echo
		l.ends[phone].HangUp(l.now)
		l.run(time.Minute, nil)
		if _, resumed := l.wake(t, 1); !resumed {
			t.Errorf("after an answer of %d bytes, the next wake made a full handshake", size)
		}
	}
}

func TestAResumingHelloWithAnyByteChangedGetsNoAnswer(t *testing.T) {
	l := resumable(t, link.Secure{})
	hello, _ := l.wake(t, 1)
	l.sent, l.heard = [2][][]byte{}, nil
	for i := range hello {
		changed := slices.Clone(hello)
		changed[i] ^= kindResume ^ kindHello
		l.ends[server].Receive(l.now, addrs[phone], changed)
		if cut := slices.Clone(hello[:i]); Owns(cut) {
			l.ends[server].Receive(l.now, addrs[phone], cut)
		}
		l.settle()
	}
	l.ends[server].Receive(l.now, addrs[phone], slices.Concat([]byte{kindHello}, hello[1:ticketAt]))
	if l.settle(); len(l.sent[server])+len(l.heard) > 0 {
		t.Errorf("the server heard %d calls, and sent %d packets", len(l.heard), len(l.sent[server]))
	}
}

func TestAReplayedResumedSessionRepeatsOnlyItsEarlyCalls(t *testing.T) {
	l := resumable(t, link.Secure{})
	l.sent = [2][][]byte{}
	l.call(t, 33, 33)
	l.call(t, 0, 10)
	recorded := l.sent
	l.run(time.Minute, nil)
	l.sent, l.heard = [2][][]byte{}, nil
	for _, packet := range recorded[phone] {
		l.ends[server].Receive(l.now, addrs[phone], slices.Clone(packet))
		l.settle()
	}
	if len(l.heard) != 1 || !l.heard[0].Early {
		t.Errorf("the server heard %v", l.heard)
	}
	if reply := recorded[server][0][idEnd : idEnd+replySize]; bytes.Contains(l.sent[server][0], reply) {
		t.Error("the replay has the same keys")
	}
}

func TestAServerThatIgnoresResumingHellosIsStillReached(t *testing.T) {
	l := resumable(t, linktest.Unsigned{})
	send := l.ends[phone].config.Send
	l.ends[phone].config.Send = func(to netip.AddrPort, packet []byte) {
		if packet[0] != kindResume { // as after a return to an earlier release
			send(to, packet)
		}
	}
	if took := l.call(t, 33, 33); took > helloLife+rarestIdleHello {
		t.Errorf("it took %v", took)
	}
}

func TestResumedCallsSurviveLoss(t *testing.T) {
	l := resumable(t, linktest.Unsigned{})
	l.loss = 0.25
	for range 200 {
		l.call(t, 40, 40, 40)
		l.ends[phone].HangUp(l.now)
	}
	if load := l.ends[server].Load(); load.Resumed < 195 {
		t.Errorf("%+v", load)
	}
}

func TestAFullServerReplacesTheOldestSessionThatHasSentOnlyAHello(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	caller, e := l.ends[phone], l.ends[server]
	e.config.Shares = MaxGreetings
	l.call(t, 0, 10)
	for range 2 * maxGuests / e.config.Shares {
		_, hello, _ := caller.self.dial(caller.config.Entropy, e.self.key, appendChunk(caller.self.key[:], 1, nil, 0, 0))
		e.Receive(l.now, addrs[phone], hello)
		l.settle()
	}
	proved, oldest, newest := l.heard[0], l.heard[1], l.heard[len(l.heard)-1]
	if load := e.Load(); load.Sessions != maxGuests/e.config.Shares || load.TurnedAway > 0 || !proved.Open() || oldest.Open() || !newest.Open() {
		t.Errorf("%+v; open: %v, %v, %v", load, proved.Open(), oldest.Open(), newest.Open())
	}
}

func TestAWelcomeWaitsBrieflyForARemoteHandler(t *testing.T) {
	for delay, longest := range map[time.Duration]time.Duration{20 * time.Millisecond: 125 * time.Millisecond, time.Second: 1100 * time.Millisecond} {
		l, answered := newLine(1, linktest.Unsigned{}), false
		var remote Request
		l.ends[server].Handler = func(_ mono.Time, r Request) { remote = r.Remote(func(f func(mono.Time)) { f(l.now) }) }
		to, began := Server{wire.KeyOf(keyOf(server)), addrs[server]}, l.now
		l.ends[phone].Call(l.now, &Call{To: to, Early: 10, Done: func(mono.Time, []byte) { answered = true }})
		l.run(time.Second, func() bool { return remote.Early })
		if l.run(delay, nil); (len(l.sent[server]) > 0) != (delay > longestHold) {
			t.Errorf("after %v the server has sent %d packets", delay, len(l.sent[server]))
		}
		remote.Answer(nil)
		if l.run(time.Minute, func() bool { return answered }); l.now.Sub(began) > longest {
			t.Errorf("with a delay of %v it took %v", delay, l.now.Sub(began))
		}
	}
}

func BenchmarkServerResumption(b *testing.B) {
	keys, caller, entropy := new(TicketKeys), identify(link.Secure{}, keyOf(phone)), rand.NewChaCha8([32]byte{})
	content := ticketContent{caller: caller.key, expiresAt: mono.Time(ticketLife)}
	_, hello, _ := caller.dialWithTicket(entropy, wire.KeyOf(keyOf(server)), heldTicket{sealed: keys.seal(1, entropy, content)}, make([]byte, 500))
	for b.Loop() {
		if !new(greeting).resume(1, keys, entropy, hello) {
			b.Fatal("the ticket was refused")
		}
		keys.seal(1, entropy, content)
	}
}
