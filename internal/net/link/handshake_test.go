package link

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// unsigned returns the next message of h, with that body as it is.
func unsigned(h Handshake, header, body []byte) []byte {
	packet, _, _ := h.write(header, nil, body)
	return packet
}

func helloHeader() []byte { return append([]byte{byte(KindHello)}, keys.Tag[:]...) }

// helloOf returns a hello with any body, as any member can write.
func helloOf(body []byte) []byte {
	return unsigned(keys.newHandshake(entropy(9), true), helloHeader(), body)
}

// bodyOf returns the greeting and signature of a hello, as any member can read.
func bodyOf(hello []byte) []byte {
	body, _, _, err := keys.newHandshake(nil, false).state.ReadMessage(nil, hello[taggedHeader:])
	return must(body, err)
}

func proves(k *Keys, hello []byte) bool {
	h, ok := k.ReadHello(entropy(2), hello)
	if ok {
		_, ok = h.Prove()
	}
	return ok
}

func TestHelloIsSignedAsDocumented(t *testing.T) {
	name := sha256.Sum256([]byte("Noise_NNpsk0_25519_ChaChaPoly_SHA256"))
	hash := sha256.Sum256(append(name[:], "skein/1 link"...))
	hello := begin(t).hello
	greeting := append(dialler.encode(), make([]byte, 7)...)
	signature := ed25519.Sign(ann, slices.Concat([]byte("skein/5 link "), keys.Tag[:], hash[:], hello[9:41], greeting))
	if got := bodyOf(hello); !bytes.Equal(got, append(greeting, signature...)) {
		t.Errorf("the hello holds %x", got)
	}
}

func TestMemberCannotDialUnderAnothersKey(t *testing.T) {
	honest := begin(t).hello
	_, claimed := keys.Dial(entropy(9), bob, dialler)
	other := Derive(Secure{}, wire.Secret{2})
	altered := bodyOf(honest)
	altered[len(wire.Key{})]++
	for name, passes := range map[string]bool{
		"its own signature":                 proves(keys, claimed),
		"no signature":                      proves(keys, helloOf(dialler.encode())),
		"a signature of another ephemeral":  proves(keys, helloOf(bodyOf(honest))),
		"a signature from another channel":  proves(other, unsigned(other.newHandshake(entropy(1), true), helloHeader(), bodyOf(honest))),
		"a signature of another greeting":   proves(keys, unsigned(keys.newHandshake(entropy(1), true), helloHeader(), altered)),
		"the honest twin of those, refused": !proves(keys, unsigned(keys.newHandshake(entropy(1), true), helloHeader(), bodyOf(honest))),
	} {
		if passes {
			t.Error("a hello with", name)
		}
	}
}

func TestMemberCannotAnswerUnderAnothersKey(t *testing.T) {
	header := appendID([]byte{byte(KindWelcome)}, dialler.Link)
	// Bob's answer to an earlier hello, as its dialler reads it.
	earlier := begin(t)
	bobs, _, _, _ := earlier.waiting.state.ReadMessage(nil, earlier.welcome[welcomeHeader:])
	for name, c := range map[string]struct {
		answer func(Handshake) []byte
		passes bool
	}{
		"Bob's signature": {func(h Handshake) []byte { p, _, _ := h.write(header, bob, answerer.encode()); return p }, true},
		"Ann's signature": {func(h Handshake) []byte { p, _, _ := h.write(header, ann, answerer.encode()); return p }, false},
		"none":            {func(h Handshake) []byte { return unsigned(h, header, answerer.encode()) }, false},
		// Even the ephemeral key is the one that Bob signed.
		"an earlier one": {func(h Handshake) []byte { return unsigned(h, header, bobs) }, false},
	} {
		waiting, hello := keys.Dial(entropy(3), ann, dialler)
		h, _ := keys.ReadHello(entropy(2), hello)
		if _, _, ok := waiting.ReadWelcome(c.answer(h.handshake)); ok != c.passes {
			t.Errorf("a welcome with %s passes: %v", name, ok)
		}
	}
}

func TestBothEndsUseWhatBothHave(t *testing.T) {
	e := begin(t)
	s := e.finish(t)
	if d := s.Dialect(); d != (Dialect{5, 6, 0b010}) || e.answerer.Dialect() != d || !d.Has(0b010) || d.Has(0b011) {
		t.Errorf("the dialler has %+v, and the answerer %+v", d, e.answerer.Dialect())
	}
}

func TestGreetingOfALaterVersionIsRead(t *testing.T) {
	later := append(dialler.encode(), 0x80, 2, 'h', 'i')
	later[55], later[56] = 200, 0xff // a purpose and flags
	hello, _, _ := keys.newHandshake(entropy(1), true).write(helloHeader(), ann, later)
	want := dialler
	want.Purpose, want.HasFleet = Fill, true
	if h, ok := keys.ReadHello(entropy(2), hello); !ok || h.Greeting != want || !proves(keys, hello) {
		t.Errorf("it reads as %+v", h.Greeting)
	}
}

func TestWelcomeIsNeverLongerThanItsHello(t *testing.T) {
	unpadded, _, _ := keys.newHandshake(entropy(1), true).write(helloHeader(), ann, dialler.encode())
	h, _ := keys.ReadHello(entropy(2), unpadded)
	proved, _ := h.Prove()
	if _, welcome, ok := proved.Welcome(bob, answerer); ok {
		t.Errorf("%d bytes get %d", len(unpadded), len(welcome))
	}
}

func TestOlderVersionIsNamedButGetsNoSession(t *testing.T) {
	const helloOfVersion2 = "11ee9ebadbc1d02ee02a92b7344e112cbbc2c1674b413a5a35399a978e14abc40dfd36b4affbe24264fb4c421d825d68b0dc05cecba72f2ff026defa97bed90d00a4f4a00dfe40a1a739ed4ad4233dc5e396c860b88d506cdbe2b16a8a9c1d36e7aaa3d3088393008c882982c119974245f025f4134949c162f44cced54b5329c1926b7c9ce9f9f0c698"
	h, ok := keys.ReadHello(entropy(2), must(hex.DecodeString(helloOfVersion2)))
	if _, signed := h.Prove(); !ok || signed || h.Dialect != (Dialect{2, 2, 0}) {
		t.Errorf("the hello reads as %+v", h.Greeting)
	}
	for version, tail := range map[uint8][]byte{1: nil, 4: {4, 0, 0, 0, 0}} {
		waiting, hello := keys.Dial(entropy(1), ann, dialler)
		h, _ := keys.ReadHello(entropy(2), hello)
		old := answerer.encode()
		s, theirs, ok := waiting.ReadWelcome(unsigned(h.handshake, make([]byte, welcomeHeader), append(old[:len(old)-12], tail...)))
		if !ok || s != (Session{}) || theirs.Dialect != (Dialect{version, version, 0}) {
			t.Errorf("the welcome of version %d reads as %+v", version, theirs)
		}
	}
}
