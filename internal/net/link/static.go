package link

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"io"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"kestrel.example/skein/internal/format/wire"
)

// StaticExchange is a Diffie-Hellman function in which a node's own key can take part. It is safe for concurrent use.
type StaticExchange interface {
	noise.DHFunc
	// Private and Public return the form that a node's key has in the exchange.
	Private(key ed25519.PrivateKey) []byte
	Public(key wire.Key) (_ []byte, ok bool)
}

// Static implements Suite.
func (Secure) Static() StaticExchange { return montgomery{noise.DH25519} }

// montgomery is X25519, with Ed25519 keys mapped to it as in RFC 7748.
type montgomery struct{ noise.DHFunc }

func (montgomery) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	public, private, err := x25519.GenerateKey(entropy)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

// DH answers a weak key with a secret that the peer cannot know. The message then fails to open, after which the Noise library
// rolls back, as it would not after an error here.
func (montgomery) DH(private, public []byte) ([]byte, error) {
	if shared, err := x25519.X25519(private, public); err == nil {
		return shared, nil
	}
	return hkdf.Key(sha256.New, private, nil, "skein/5 weak key", sha256.Size)
}

func (montgomery) Private(key ed25519.PrivateKey) []byte {
	return x25519.EdPrivateKeyToX25519([]byte(key))
}

func (montgomery) Public(key wire.Key) ([]byte, bool) { return x25519.EdPublicKeyToX25519(key[:]) }
