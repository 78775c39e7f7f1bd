package link

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

var (
	keys     = Derive(Secure{}, wire.Secret{1})
	ann, bob = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	dialler  = Greeting{
		Dialect: Dialect{5, 7, 0b011}, Key: wire.KeyOf(ann), Folder: 10, Device: 11, Port: 12, Instance: 2, Serial: 3, Link: 4,
		To: netip.MustParseAddrPort("192.0.2.1:7"), Purpose: Connect, Cold: true, Resume: 5,
	}
	answerer = Greeting{
		Dialect: Dialect{5, 6, 0b110}, Key: wire.KeyOf(bob), Instance: 7, Serial: 8, Link: 9,
		To: netip.MustParseAddrPort("[2001:db8::1]:7"), State: State{Demand: 3, Reach: Symmetric},
	}
)

func entropy(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

type exchange struct {
	hello, welcome []byte
	waiting        Handshake
	answerer       Session
}

func begin(t testing.TB) (e exchange) {
	t.Helper()
	e.waiting, e.hello = keys.Dial(entropy(1), ann, dialler)
	h, ok := keys.ReadHello(entropy(2), e.hello)
	proved, signed := h.Prove()
	if !ok || !signed || h.Greeting != dialler {
		t.Fatalf("the hello gave %+v", h.Greeting)
	}
	if e.answerer, e.welcome, ok = proved.Welcome(bob, answerer); !ok {
		t.Fatal("no welcome")
	}
	return e
}

func (e *exchange) finish(t testing.TB) Session {
	t.Helper()
	s, theirs, ok := e.waiting.ReadWelcome(e.welcome)
	if !ok || theirs != answerer {
		t.Fatalf("the welcome gave %+v", theirs)
	}
	return s
}

func TestFormatsAreFixed(t *testing.T) {
	e := begin(t)
	s := e.finish(t)
	for _, c := range []struct {
		name string
		got  []byte
		want string
	}{
		{"hello", e.hello, "11ee9ebadbc1d02ee02a92b7344e112cbbc2c1674b413a5a35399a978e14abc40dfd36b4affbe24264c12665a14cebcc9dbea6661b8d40228343ecefe0a33b4ea69e34e8ac75197b8e39ed4ad4233dc5e396c860b88d506cdbe2b16a8a9c1d36e7aaa3d3088393008c8f2e82c11994424ff029f4184949c162f416dc54688bf47b8e9ba74b28a5a8acec8634edcbf8718f302712bb114b2de237352dd234cfef73c5ef6ea5d183c1c391644177e706e7258b035ee42d0c0e45b7ab95b663b5209c36042692a8fc2ee2f613bd"},
		{"welcome", e.welcome, "12000004642d4a3ddb0d4b641a0b14446f1cec1791e1a504d791e694f3c1bc169714ab699fae3c4cee3adb0b0d6acf6252dc3bf28fe11c8ecd48b9d081c992ad3061b87c4eb971e85e5b09bbef5c7970fb3580d10e64c5f5c0e636a09ffc58bdfc3b5f17ccf817c80f160336e8338d9f664526b3d53f74c7625a955c10716bb628d5873c4c7a8d962130006db61facb2581f8f56e3be9c8b1ef5abb6f331de3cfbe8055cc1e9230855ea6b4e27baa48c0eade33f738fc14ad4cb4077b9adefe2464b48a8f2696d0fd4278364"},
		{"data", s.Seal(nil, Frame{State: State{Demand: 1, Reach: Public}, Stamp: 1<<32 | 2, Payload: []byte("hi")}), "a90000090000000153d38dcc5ecc10b147528cbc455880afcb40165a6d9bcba7e48a"},
		{"letter", keys.SealLetter(nil, KindLetter, entropy(3), []byte("hi")), "13ee9ebadbc1d02ee0c6c150a912520b1c7c69c20d48c464e39aad038be1ff290506367329a95075d1bea6134ca553d8a9856c"},
		{"contact", AppendContact(nil, Contact{keys.Member(wire.Key{1}, 0, 0), dialler.To, Public}), "bf48d428b14474c50104c00002010007"},
		{"member of format 4", AppendContact(nil, Contact{keys.Member(wire.Key{1}, 0, 3), dialler.To, Public})[:8], "1925f8556e304bc5"},
		{"member with a device", AppendContact(nil, Contact{keys.Member(wire.Key{1}, 2, 3), dialler.To, Public})[:8], "e87ea781a91ce251"},
		{"greeting", dialler.encode()[len(dialler.Key):], "0000000000000002" + "0000000000000003" + "000004000005" + "000201" + "04c00002010007" + "0507" + "00000003" + "000a000c000b"},
	} {
		if got := hex.EncodeToString(c.got); got != c.want {
			t.Errorf("%s is %s", c.name, got)
		}
	}
	if len(e.welcome) > len(e.hello) {
		t.Error("a welcome is longer than its hello")
	}
}

func TestAnotherSecretOpensNothing(t *testing.T) {
	other := Derive(Secure{}, wire.Secret{2})
	_, hello := other.ReadHello(entropy(1), begin(t).hello)
	_, letter := other.OpenLetter(keys.SealLetter(nil, KindLetter, entropy(1), nil))
	if hello || letter {
		t.Errorf("hello %v, letter %v", hello, letter)
	}
}

func TestEveryBitOfAPacketIsAuthenticated(t *testing.T) {
	e := begin(t)
	s := e.finish(t)
	data, letter := s.Seal(nil, Frame{Payload: []byte("hi")}), keys.SealLetter(nil, KindLetter, entropy(1), []byte("hi"))
	flip := func(packet []byte, bit int) []byte {
		packet = bytes.Clone(packet)
		packet[bit/8%len(packet)] ^= 1 << (bit % 8)
		return packet
	}
	for bit := range 8 * len(letter) {
		_, _, dataOpened := e.answerer.Open(flip(data, bit))
		if _, letterOpened := keys.OpenLetter(flip(letter, bit)); dataOpened || letterOpened {
			t.Fatalf("bit %d is not", bit)
		}
	}
	if f, _, ok := e.answerer.Open(data); !ok || string(f.Payload) != "hi" {
		t.Error("forgeries spoiled the real packet")
	}
}

func TestTheWindowAgreesWithASet(t *testing.T) {
	rng := rand.New(entropy(1))
	var w window
	seen := map[uint32]bool{0: true}
	var newest uint32
	for range 200_000 {
		counter := uint32(max(0, int(newest)+rng.IntN(2*windowSize)-3*windowSize/2))
		if rng.IntN(1000) == 0 {
			counter += 5 * windowSize
		}
		want := !seen[counter] && counter+windowSize > newest
		if w.fresh(counter) != want {
			t.Fatalf("counter %d after %d: want fresh %v", counter, newest, want)
		}
		if want {
			w.mark(counter)
			seen[counter], newest = true, max(newest, counter)
		}
	}
}

func TestTimingSurvivesOffsetAndWrappingClocks(t *testing.T) {
	var near, far Timing
	near.Guess(time.Millisecond)
	now := mono.Time(1<<32*Tick - time.Second)
	const offset, each = 1234 * time.Hour, 20 * time.Millisecond
	for round := range 40 {
		queue := time.Duration(round/39) * 70 * time.Millisecond
		sent := now
		far.Observe(now.Add(offset+each+queue), Frame{Stamp: near.Stamp(now, false), Arrived: 7})
		now = now.Add(each + queue + 33*time.Millisecond)
		got, ok := near.Observe(now.Add(each), Frame{Stamp: far.Stamp(now.Add(offset), false)})
		now = now.Add(each)
		if !ok || round > 0 && got != (Sample{Sent: sent, Queue: queue, Arrived: 1}) || near.MinRTT != 2*each {
			t.Fatalf("round %d: %+v, least round trip %v", round, got, near.MinRTT)
		}
	}
}

// FuzzPackets checks that no bytes cause a panic, or spoil a handshake for its real welcome.
func FuzzPackets(f *testing.F) {
	seed := begin(f)
	f.Add(seed.hello)
	f.Add(seed.welcome[:len(seed.welcome)-1])
	f.Add(append([]byte{byte(KindWelcome), 0, 0, 4}, make([]byte, 100)...)) // a weak key
	f.Add(dialler.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		e := begin(t)
		keys.ReadHello(entropy(1), data)
		if h, ok := keys.ReadHello(entropy(1), helloOf(data)); ok {
			if _, signed := h.Prove(); signed {
				t.Errorf("%x proves a key", data)
			}
		}
		keys.OpenLetter(bytes.Clone(data))
		e.answerer.Open(bytes.Clone(data))
		if g, ok := parseGreeting(data); ok {
			if again, _ := parseGreeting(g.encode()); again != g {
				t.Errorf("%+v became %+v", g, again)
			}
		}
		if _, _, ok := e.waiting.ReadWelcome(data); !ok {
			e.finish(t)
		}
	})
}

func BenchmarkHandshake(b *testing.B) {
	for b.Loop() {
		e := begin(b)
		e.finish(b)
	}
}

func BenchmarkPacket(b *testing.B) {
	e := begin(b)
	s := e.finish(b)
	f, buffer := Frame{Payload: make([]byte, 400)}, make([]byte, 0, MaxPacket)
	b.ReportAllocs()
	for b.Loop() {
		e.answerer.Open(s.Seal(buffer, f))
	}
}

func TestRoundTripIgnoresAPauseButFollowsALastingChange(t *testing.T) {
	var timing Timing
	now := mono.Time(time.Minute)
	observe := func(gap, trip time.Duration, count int) {
		for range count {
			now = now.Add(gap)
			timing.Observe(now, Frame{Stamp: Stamp(ticksAt(now.Add(-trip))&clockMask) << echoShift})
		}
	}
	observe(400*time.Millisecond, 90*time.Millisecond, 5)
	observe(time.Millisecond, 4*time.Second, 10) // they waited in the socket
	if observe(400*time.Millisecond, 90*time.Millisecond, 1); timing.RTT != 90*time.Millisecond {
		t.Errorf("after a pause the round trip is %v", timing.RTT)
	}
	if observe(400*time.Millisecond, time.Second, 12); timing.RTT < 900*time.Millisecond {
		t.Errorf("after a lasting change the round trip is %v", timing.RTT)
	}
}

func TestARevivalIsAuthenticAndEndsTheOldEpoch(t *testing.T) {
	e := begin(t)
	s := e.finish(t)
	old := s.Seal(nil, Frame{Payload: []byte("hi")})
	s.Begin(1)
	revival := s.Revival()
	for bit := range 8 * len(revival) {
		forged := slices.Clone(revival)
		forged[bit/8] ^= 1 << (bit % 8)
		if _, ok := e.answerer.ReadRevival(forged); ok {
			t.Fatalf("bit %d is not authenticated", bit)
		}
	}
	epoch, ok := e.answerer.ReadRevival(revival)
	e.answerer.Begin(epoch)
	_, _, oldOpens := e.answerer.Open(old)
	if _, _, newOpens := e.answerer.Open(s.Seal(nil, Frame{})); !ok || oldOpens || !newOpens {
		t.Errorf("the revival opens: %v, an old packet: %v, a new one: %v", ok, oldOpens, newOpens)
	}
}

// libraryExchange is Secure with the X25519 of package noise.
type libraryExchange struct{ Secure }

func (libraryExchange) Exchange() noise.DHFunc { return noise.DH25519 }

func BenchmarkHandshakeWithTheLibrarysX25519(b *testing.B) {
	defer func(own *Keys) { keys = own }(keys)
	keys = Derive(libraryExchange{}, wire.Secret{1})
	BenchmarkHandshake(b)
}
