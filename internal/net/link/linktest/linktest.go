// Package linktest stands in for the signatures of a handshake, where many nodes run in one process.
package linktest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"slices"

	"github.com/flynn/noise"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Unsigned is link.Secure with signatures that anybody can make. They still fit only one key and message.
type Unsigned struct{ link.Secure }

// Sign implements link.Suite.
func (Unsigned) Sign(key ed25519.PrivateKey, message []byte) wire.Signature {
	return standIn(wire.KeyOf(key), message)
}

// Verify implements link.Suite.
func (Unsigned) Verify(key wire.Key, message []byte, signature wire.Signature) bool {
	return signature == standIn(key, message)
}

func standIn(key wire.Key, message []byte) (signature wire.Signature) {
	sum := sha256.Sum256(message)
	copy(signature[copy(signature[:], key[:]):], sum[:])
	return signature
}

// Private returns what Unsigned takes as the private half of any key.
func Private(key wire.Key) ed25519.PrivateKey {
	return slices.Concat(make([]byte, ed25519.SeedSize), key[:])
}

// Static implements link.Suite.
func (Unsigned) Static() link.StaticExchange { return open{noise.DH25519} }

// open is an exchange in which each private key equals its public one.
type open struct{ noise.DHFunc }

func (e open) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	key := make([]byte, e.DHLen())
	_, err := io.ReadFull(entropy, key)
	return noise.DHKey{Private: key, Public: key}, err
}

func (e open) DH(private, public []byte) ([]byte, error) {
	shared := make([]byte, e.DHLen())
	subtle.XORBytes(shared, private, public)
	return shared, nil
}

func (open) Private(key ed25519.PrivateKey) []byte { return key[ed25519.SeedSize:] }

func (open) Public(key wire.Key) ([]byte, bool) { return key[:], true }
