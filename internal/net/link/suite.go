package link

import (
	"crypto/cipher"
	"crypto/ed25519"
	"io"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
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
func (Secure) Exchange() noise.DHFunc { return ephemeral{noise.DH25519} }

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

// ephemeral is X25519. Unlike the Noise library's, it derives a public key from a table, in a quarter of the time, and it
// does not fail on a weak key, after which that library would not roll back. The Noise specification allows that; the
// shared secret still guards the exchange.
type ephemeral struct{ noise.DHFunc }

func (ephemeral) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	var private x25519.PrivateKey
	must(io.ReadFull(entropy, private[:]))
	return noise.DHKey{Private: private[:], Public: private.Public()[:]}, nil
}

func (ephemeral) DH(private, public []byte) ([]byte, error) {
	return (*x25519.PrivateKey)(private).DiffieHellman((*x25519.PublicKey)(public))[:], nil
}
