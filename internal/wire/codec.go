package wire

import (
	"crypto/ed25519"

	"github.com/hdevalence/ed25519consensus"
)

// Codec parses and verifies. It is an interface so that nodes in one process can share the results.
type Codec interface {
	// Parse is [Parse]. The bundle may be shared with other callers.
	Parse(channel ChannelID, raw []byte) (*Bundle, error)
	// Verify reports whether every signature in b is good.
	Verify(b *Bundle) bool
	// VerifySignature reports whether key signed message.
	VerifySignature(key Key, message []byte, signature Signature) bool
}

// Direct is the Codec that does all the work each time. Single and batch checks both follow ZIP 215,
// so all members agree on every signature.
type Direct struct{}

// Parse implements Codec.
func (Direct) Parse(channel ChannelID, raw []byte) (*Bundle, error) { return Parse(channel, raw) }

// Verify implements Codec.
func (d Direct) Verify(b *Bundle) bool {
	if b.Solo() {
		m := &b.Messages[0]
		return d.VerifySignature(m.Author, m.sum[:], m.Signature)
	}
	batch := ed25519consensus.NewPreallocatedBatchVerifier(b.Signatures())
	batch.Add(b.Publisher[:], b.sum[:], b.Raw[len(b.Raw)-ed25519.SignatureSize:])
	for i := range b.Messages {
		m := &b.Messages[i]
		batch.Add(m.Author[:], m.sum[:], m.Signature[:])
	}
	return batch.Verify()
}

// VerifySignature implements Codec.
func (Direct) VerifySignature(key Key, message []byte, signature Signature) bool {
	return ed25519consensus.Verify(key[:], message, signature[:])
}
