package session

import (
	"bytes"
	"crypto/ed25519"
	"io"

	"github.com/flynn/noise"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// The handshake is Noise IK. The server's message has no payload: its first answers follow in the same packet, under
// the session's keys. So all its arithmetic is done before it looks at any state of its node.

const (
	macSize, ephemeralSize = 16, 32
	// helloOverhead is the kind, the ephemeral key, the sealed static key and the payload's tag.
	helloOverhead = 1 + ephemeralSize + 32 + 2*macSize
	// plainOverhead is all of a hello that has no ticket, but the chunks and the padding.
	plainOverhead = helloOverhead + len(wire.Key{})
	// replySize is the server's message: its ephemeral key and a tag.
	replySize = ephemeralSize + macSize
)

// identity is a node's key, in the form that the handshake takes.
type identity struct {
	suite  link.Suite
	key    wire.Key
	static noise.DHKey
}

func identify(suite link.Suite, private ed25519.PrivateKey) identity {
	key := wire.KeyOf(private)
	public, _ := suite.Static().Public(key) // a key with a private half is on the curve
	return identity{suite, key, noise.DHKey{Private: suite.Static().Private(private), Public: public}}
}

// handshake begins a caller's, or with no server a server's. Each kind of hello has its own prologue, so that nobody on the path can turn one into the other.
func (i identity) handshake(kind byte, entropy io.Reader, server []byte) (*noise.HandshakeState, error) {
	prologue := "skein/5 session"
	if kind == kindResume {
		prologue = "skein/5 resuming session"
	}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(i.suite.Static(), noise.CipherChaChaPoly, i.suite.Hash()),
		Random:      entropy, Pattern: noise.HandshakeIK, Prologue: []byte(prologue),
		Initiator: server != nil, StaticKeypair: i.static, PeerStatic: server,
	})
}

// dial returns a hello, or false if the server's key is no key.
func (i identity) dial(entropy io.Reader, server wire.Key, payload []byte) (_ *noise.HandshakeState, hello []byte, ok bool) {
	return i.begin(kindHello, entropy, server, payload)
}

// begin returns the kind of a hello and its Noise message.
func (i identity) begin(kind byte, entropy io.Reader, server wire.Key, payload []byte) (_ *noise.HandshakeState, hello []byte, ok bool) {
	public, ok := i.suite.Static().Public(server)
	if !ok {
		return nil, nil, false
	}
	state, err := i.handshake(kind, entropy, public)
	if err == nil {
		hello, _, _, err = state.WriteMessage([]byte{kind}, payload)
	}
	return state, hello, err == nil
}

// fingerprint tells the copies of one hello from any other.
type fingerprint struct {
	session id
	tag     [macSize]byte
	size    int
}

func fingerprintOf(hello []byte) (f fingerprint) {
	f.session, f.size = id(hello[1:]), len(hello)
	copy(f.tag[:], hello[max(0, len(hello)-macSize):])
	return f
}

// greeting is a server's handshake.
type greeting struct {
	fingerprint
	cameAt mono.Time
	// copies counts those of the hello that have come meanwhile.
	copies int
	// reply is nil if the hello is forged.
	reply    []byte
	from     wire.Key
	requests []byte
	keys     sessionKeys
	// expiresAt is when the caller must next make a full handshake.
	expiresAt mono.Time
}

// answer does all the arithmetic. It may run on any goroutine.
func (g *greeting) answer(self identity, entropy io.Reader, hello []byte) {
	message, resuming := hello[1:], hello[0] == kindResume
	if resuming && len(hello) < resumingOverhead {
		return
	} else if resuming {
		message = hello[1:ticketAt]
	}
	state, err := self.handshake(hello[0], entropy, nil)
	if err != nil {
		return
	}
	payload, _, _, err := state.ReadMessage(nil, message)
	if err != nil || len(payload) < len(g.from) {
		return
	}
	g.from, g.requests = wire.Key(payload), payload[len(g.from):]
	if claimed, ok := self.suite.Static().Public(g.from); !ok || !bytes.Equal(claimed, state.PeerStatic()) {
		return
	}
	if resuming { // the rest of the payload is the early key
		calls, ok := openEarlyCalls([32]byte(g.requests), hello)
		if g.requests = calls; !ok {
			return
		}
	}
	if reply, toServer, toCaller, err := state.WriteMessage(nil, nil); err == nil {
		g.reply, g.keys, g.expiresAt = reply, keysOfNoise(toServer, toCaller), g.cameAt.Add(ticketLife)
	}
}
