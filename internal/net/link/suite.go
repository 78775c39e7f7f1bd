package link

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"io"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/format/wire"
)

// Suite is the costly arithmetic of links. It is an interface so that a large simulation can leave it out.
type Suite interface {
	// Exchange returns the Diffie-Hellman function for one handshake.
	Exchange() noise.DHFunc
	// Static returns the one for the handshakes of sessions.
	Static() StaticExchange
	// Hash returns the one for all handshakes.
	Hash() noise.HashFunc
	// Cipher returns the cipher for one direction of a link.
	Cipher(key [32]byte) cipher.AEAD
	// Sign and Verify prove a member's key in a handshake.
	Sign(key ed25519.PrivateKey, message []byte) wire.Signature
	Verify(key wire.Key, message []byte, signature wire.Signature) bool
}

// Secure is the Suite of every real node: X25519, ChaCha20-Poly1305 and Ed25519.
type Secure struct{}

// Exchange implements Suite.
func (Secure) Exchange() noise.DHFunc { return &ephemeral{} }

// Hash implements Suite.
func (Secure) Hash() noise.HashFunc { return noise.HashSHA256 }

// Cipher implements Suite.
func (Secure) Cipher(key [32]byte) cipher.AEAD { return must(chacha20poly1305.New(key[:])) }

// Sign implements Suite.
func (Secure) Sign(key ed25519.PrivateKey, message []byte) wire.Signature {
	return wire.Sign(key, message)
}

// Verify implements Suite.
func (Secure) Verify(key wire.Key, message []byte, signature wire.Signature) bool {
	return wire.Direct{}.VerifySignature(key, message, signature)
}

// ephemeral is X25519 for one handshake. Unlike the library's, it derives each public key once,
// which saves a third of the multiplications, and it does not fail on a weak key, after which the library would not
// roll back. The Noise specification allows that; the shared secret still guards the exchange.
type ephemeral struct{ private *ecdh.PrivateKey }

func (e *ephemeral) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	seed := make([]byte, e.DHLen())
	must(io.ReadFull(entropy, seed))
	e.private = must(ecdh.X25519().NewPrivateKey(seed))
	return noise.DHKey{Private: seed, Public: e.private.PublicKey().Bytes()}, nil
}

func (e *ephemeral) DH(_, public []byte) ([]byte, error) {
	if shared, err := e.private.ECDH(must(ecdh.X25519().NewPublicKey(public))); err == nil {
		return shared, nil
	}
	return make([]byte, e.DHLen()), nil
}

func (*ephemeral) DHLen() int     { return noise.DH25519.DHLen() }
func (*ephemeral) DHName() string { return noise.DH25519.DHName() }
