package session

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
)

const phone, server = 0, 1

var addrs = [...]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:2")}

func keyOf(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)) }

type flying struct {
	at   mono.Time
	to   int
	data []byte
}

// line joins a phone to a server that echoes. It has a round trip of 90 ms, and queues 200 ms each way.
type line struct {
	now    mono.Time
	rand   *rand.Rand
	suite  link.Suite
	ends   [2]*Endpoint
	jobs   offload.Queue
	air    []flying
	loss   float64
	mbit   float64
	freeAt [2]mono.Time
	sent   [2][][]byte
	heard  []Request
	// extra is added to the delay each way.
	extra time.Duration
	// dropped is the number of one packet of the phone that is lost, from 1.
	dropped int
}

func newLine(seed uint64, suite link.Suite) *line {
	l := &line{now: 1, rand: rand.New(rand.NewPCG(seed, 0)), suite: suite, mbit: 30}
	l.start(phone)
	l.start(server)
	return l
}

func (l *line) start(end int) {
	send := func(_ netip.AddrPort, packet []byte) {
		l.sent[end] = append(l.sent[end], slices.Clone(packet))
		if l.freeAt[end].Sub(l.now) > 200*time.Millisecond || end == phone && len(l.sent[end]) == l.dropped {
			return
		}
		l.freeAt[end] = max(l.freeAt[end], l.now).Add(mono.Seconds(float64(len(packet)) * 8e-6 / l.mbit))
		if l.rand.Float64() >= l.loss {
			f := flying{l.freeAt[end].Add(l.extra + 40*time.Millisecond + time.Duration(l.rand.IntN(1e7))), 1 - end, slices.Clone(packet)}
			at, _ := slices.BinarySearchFunc(l.air, f.at, func(f flying, at mono.Time) int { return int(f.at - at) })
			l.air = slices.Insert(l.air, at, f)
		}
	}
	l.ends[end] = New(Config{Key: keyOf(byte(end)), Suite: l.suite, Entropy: rand.NewChaCha8([32]byte{byte(l.rand.Uint32()), byte(end)}), Jobs: &l.jobs, Send: send})
	if end == server {
		l.ends[end].Handler = func(_ mono.Time, r Request) {
			l.heard = append(l.heard, r)
			r.Answer(r.Body)
		}
	}
}

func (l *line) settle() {
	for _, job := range l.jobs.Take() {
		job.Run()
		job.Done(l.now)
	}
	l.ends[phone].Flush(l.now)
	l.ends[server].Flush(l.now)
}

// run plays until done is true, or for at most a time.
func (l *line) run(limit time.Duration, done func() bool) {
	end := l.now.Add(limit)
	for l.settle(); done == nil || !done(); l.settle() {
		next := min(l.ends[phone].Deadline(), l.ends[server].Deadline())
		if len(l.air) > 0 {
			next = min(next, l.air[0].at)
		}
		if l.now = min(max(l.now, next), end); next > end {
			return
		}
		if len(l.air) > 0 && l.air[0].at <= l.now {
			f := l.air[0]
			l.air = l.air[1:]
			l.ends[f.to].Receive(l.now, addrs[1-f.to], f.data)
		}
	}
}

// call makes calls at once, checks that each is echoed once, and returns how long that took.
func (l *line) call(t *testing.T, early int, sizes ...int) time.Duration {
	t.Helper()
	began, left := l.now, len(sizes)
	for _, size := range sizes {
		request, answered := make([]byte, size), false
		for i := range request {
			request[i] = byte(l.rand.Uint32())
		}
		l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Request: request, Early: early, Done: func(_ mono.Time, answer []byte) {
			if answered || !bytes.Equal(answer, request) {
				t.Errorf("the call of %d bytes got %d, answered before: %v", size, len(answer), answered)
			}
			answered, left = true, left-1
		}})
	}
	if l.run(5*time.Minute, func() bool { return left == 0 }); left > 0 {
		t.Fatalf("%d calls have no answer", left)
	}
	return l.now.Sub(began)
}

func TestEarlyCallsTakeOneRoundTripAndTwoPacketsEachWay(t *testing.T) {
	l := newLine(1, link.Secure{})
	if took := l.call(t, 33, slices.Repeat([]int{33}, 15)...); took > 105*time.Millisecond {
		t.Errorf("it took %v", took)
	}
	l.ends[phone].HangUp(l.now)
	l.run(time.Minute, nil)
	if len(l.sent[phone]) != 2 || len(l.sent[server]) != 2 {
		t.Errorf("the phone sent %d packets, and the server %d", len(l.sent[phone]), len(l.sent[server]))
	}
	if len(l.heard) != 15 || !l.heard[0].Early || l.heard[0].From() != wire.KeyOf(keyOf(phone)) {
		t.Errorf("the server heard %v", l.heard)
	}
	if l.heard[0].Open() || l.ends[server].Guests()+len(l.ends[phone].callers)+len(l.ends[phone].dialled)+l.ends[server].held != 0 {
		t.Error("the session is remembered")
	}
}

func TestAReplayedHelloAmplifiesNothing(t *testing.T) {
	l := newLine(1, link.Secure{})
	l.call(t, 1, 1)
	hello := l.sent[phone][0]
	l.start(phone)
	l.start(server)
	l.air, l.sent[server] = nil, nil
	l.ends[server].Handler = func(_ mono.Time, r Request) { r.Answer(make([]byte, 50_000)) }
	for _, from := range []int{phone, phone, server} {
		l.ends[server].Receive(l.now, addrs[from], slices.Clone(hello))
		l.settle()
	}
	l.run(time.Minute, nil)
	if sent := l.sent[server]; len(sent) != 2 || len(sent[0]) > len(hello) || len(sent[1]) > len(hello) {
		t.Errorf("two hellos of %d bytes, and one from elsewhere, got %d packets of %d", len(hello), len(sent), len(sent[0]))
	}
}

func TestOnlyEarlyCallsGoInAHello(t *testing.T) {
	l := newLine(1, link.Secure{})
	if l.call(t, 0, 10); l.heard[0].Early {
		t.Error("it could have been replayed")
	}
}

func TestBothKeysAreProved(t *testing.T) {
	for _, c := range []struct {
		to, claims byte
		ok         bool
	}{{server, phone, true}, {server, 7, false}, {7, phone, false}} {
		claimed := wire.KeyOf(keyOf(c.claims))
		_, hello, _ := identify(link.Secure{}, keyOf(phone)).dial(rand.NewChaCha8([32]byte{1}), wire.KeyOf(keyOf(c.to)), claimed[:])
		var g greeting
		if g.answer(identify(link.Secure{}, keyOf(server)), rand.NewChaCha8([32]byte{}), hello); (g.reply != nil) != c.ok {
			t.Errorf("%+v: the reply is %x", c, g.reply)
		}
	}
}

func TestCallsOfAllSizesSurviveLossAndRestarts(t *testing.T) {
	for seed := range uint64(60) {
		l := newLine(seed, linktest.Unsigned{})
		l.loss, l.mbit = 0.3*l.rand.Float64(), 0.3+10*l.rand.Float64()
		for range 6 {
			l.call(t, l.rand.IntN(2)*40, 0, 1, l.rand.IntN(100), 900+l.rand.IntN(200), l.rand.IntN(5000), l.rand.IntN(200_000))
			if l.run(time.Duration(l.rand.IntN(40))*time.Second, nil); l.rand.IntN(3) == 0 {
				l.start(server)
			}
		}
		for _, packet := range slices.Concat(l.sent[:]...) {
			if len(packet) > link.UsualPacket {
				t.Fatalf("a packet has %d bytes", len(packet))
			}
		}
	}
}

func TestACallThatWaitsOutlastsItsServer(t *testing.T) {
	l := newLine(1, link.Secure{})
	l.ends[server].Handler = func(mono.Time, Request) {}
	to, answered := Server{wire.KeyOf(keyOf(server)), addrs[server]}, false
	l.ends[phone].Call(l.now, &Call{To: to, Done: func(mono.Time, []byte) { answered = true }})
	if l.run(time.Minute, nil); l.ends[phone].Failing(to) {
		t.Error("a server that lives is failing")
	}
	l.loss = 1
	if l.run(4*time.Second, nil); !l.ends[phone].Failing(to) {
		t.Error("a server that is gone is not failing")
	}
	l.loss = 0
	l.start(server)
	if l.run(rarestHello, nil); !answered {
		t.Error("the call was not repeated")
	}
}

func TestLossCostsLittleTime(t *testing.T) {
	for _, c := range []struct {
		early, size int
		p50, p99    time.Duration
	}{{40, 40, 100, 450}, {0, 300, 200, 600}, {0, 3000, 210, 750}, {0, MaxMessage, 5000, 7000}} {
		var took []time.Duration
		for seed := range uint64(min(1000, 20*MaxMessage/c.size)) {
			l := newLine(seed, linktest.Unsigned{})
			l.loss = 0.15
			took = append(took, l.call(t, c.early, c.size))
		}
		slices.Sort(took)
		p50, p99 := took[len(took)/2], took[len(took)*99/100]
		if t.Logf("%d bytes each way: p50 %v, p99 %v", c.size, p50, p99); p50 > c.p50*time.Millisecond || p99 > c.p99*time.Millisecond {
			t.Errorf("that is over %d or %d ms", c.p50, c.p99)
		}
	}
}

func TestOneLossInAShortBurstCostsNoTime(t *testing.T) {
	for lost := range 6 {
		l := newLine(1, linktest.Unsigned{})
		l.call(t, 0, 10)
		l.run(time.Second, nil)
		l.dropped = len(l.sent[phone]) + lost + 1
		if took := l.call(t, 0, 4500); took > 110*time.Millisecond {
			t.Errorf("without packet %d it took %v", lost, took)
		}
	}
}

func TestLittleIsSentInVain(t *testing.T) {
	l, sent := newLine(1, linktest.Unsigned{}), 0
	l.loss = 0.15
	l.call(t, 0, MaxMessage)
	for _, packet := range slices.Concat(l.sent[:]...) {
		sent += len(packet)
	}
	if arrived := float64(sent) * (1 - l.loss) / (2 * MaxMessage); arrived > 1.12 {
		t.Errorf("%.2f bytes arrived for each", arrived)
	}
}

func TestAPhoneThatServesTakesNoLongRequest(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	l.ends[server].Invite(l.now, addrs[phone], 1e6)
	l.call(t, 0, 10_000)
	l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Request: make([]byte, 2*invitedBytes)})
	if l.run(time.Minute, nil); len(l.heard) != 1 {
		t.Errorf("it heard %d requests", len(l.heard))
	}
}

func TestASilentServerIsGreetedRarelyUntilACallIsUrgent(t *testing.T) {
	l, to := newLine(1, linktest.Unsigned{}), Server{wire.KeyOf(keyOf(server)), addrs[server]}
	l.loss = 1
	for range 60 {
		l.ends[phone].Call(l.now, &Call{To: to, Done: func(mono.Time, []byte) {}})
		l.run(2*time.Second, nil)
	}
	if len(l.sent[phone]) > 20 {
		t.Errorf("%d hellos in two minutes", len(l.sent[phone]))
	}
	answered := false
	l.ends[phone].Call(l.now, &Call{To: to, Urgent: true, Done: func(mono.Time, []byte) { answered = true }})
	l.loss = 0
	if l.run(1500*time.Millisecond, nil); !answered {
		t.Error("the urgent call waits too")
	}
}

func TestAnUrgentCallEndsSoonAfterItsServerHasRoom(t *testing.T) {
	for seed := range uint64(20) {
		l, answered := newLine(seed, linktest.Unsigned{}), false
		l.loss = 1
		l.ends[phone].Call(l.now, &Call{To: Server{wire.KeyOf(keyOf(server)), addrs[server]}, Urgent: true, Done: func(mono.Time, []byte) { answered = true }})
		l.run(7*time.Second, nil)
		l.loss = 0
		if l.run(time.Second, nil); !answered {
			t.Errorf("seed %d: it still waits a second later", seed)
		}
	}
}

func TestAWelcomeThatTakesSecondsStillCounts(t *testing.T) {
	l := newLine(1, linktest.Unsigned{})
	l.extra = 2 * time.Second
	if took := l.call(t, 40, 40); took > 4200*time.Millisecond || l.ends[server].Guests() != 1 {
		t.Errorf("it took %v, and %d handshakes", took, l.ends[server].Guests())
	}
}

func TestCallsEndOnALineThatHasBecomeSlow(t *testing.T) {
	for _, trip := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond, 5 * time.Second} {
		for _, serves := range []bool{false, true} {
			l := newLine(1, linktest.Unsigned{})
			if serves {
				l.ends[phone].Handler = func(mono.Time, Request) {}
			}
			l.call(t, 0, 40)
			l.extra, l.loss = trip/2, 0.1
			for _, size := range []int{40, 20_000, 40} {
				if took := l.call(t, 0, size); took > 12*trip {
					t.Errorf("at a round trip of %v, %d bytes took %v", trip, size, took)
				}
			}
		}
	}
}

// FuzzContent gives a server packets that a caller has sealed, whatever they hold.
func FuzzContent(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 9, 3, 200, 1, 199, 1, 2, 7, 7})
	f.Add([]byte{9, 9, 9, 0, 1, 255, 9, 3, 1, 50, 2, 7, 7})
	f.Fuzz(func(t *testing.T, content []byte) {
		l := newLine(1, linktest.Unsigned{})
		l.call(t, 0, 10)
		for _, c := range l.ends[phone].callers {
			c.stream.send(func(b []byte) []byte { return append(b, content...) })
		}
		l.run(time.Minute, nil)
		l.call(t, 0, 10)
	})
}

func BenchmarkServerHandshake(b *testing.B) {
	self, key, entropy := identify(link.Secure{}, keyOf(server)), wire.KeyOf(keyOf(phone)), rand.NewChaCha8([32]byte{})
	_, hello, _ := identify(link.Secure{}, keyOf(phone)).dial(entropy, self.key, key[:])
	for b.Loop() {
		new(greeting).answer(self, entropy, hello)
	}
}
