// Package seal encrypts payloads end to end, with AES-SIV (RFC 5297) under a key that only readers can derive.
//
// The mode is deterministic, so a retry has the same bytes as its first try, and is the same post. A salt keeps an
// author's equal texts apart.
package seal

import (
	"bytes"
	"slices"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"kestrel.example/skein/internal/format/wire"
)

// Box seals and opens the payloads of one channel. If that is not sealed, it passes them as they are.
// It is safe for concurrent use.
type Box struct {
	channel wire.ChannelID
	sealed  bool
	cipher  *subtle.AESSIV // nil unless the channel is sealed and the secret can read it
}

// New returns the Box of a secret's channel.
func New(secret wire.Secret) Box {
	b := Box{channel: secret.Channel(), sealed: secret.Traits()&wire.Sealed != 0}
	if b.sealed && secret.Traits()&wire.Blind == 0 {
		b.cipher = must(subtle.NewAESSIV(secret.Expand("skein/5 content", subtle.AESSIVKeySize)))
	}
	return b
}

// Blind reports whether the Box lacks the key. It then opens nothing, and must not be asked to seal.
func (b Box) Blind() bool { return b.sealed && b.cipher == nil }

// TextSize returns the length of the text in a payload.
func (b Box) TextSize(payload []byte) int {
	if b.sealed {
		return max(0, len(payload)-wire.SealSize)
	}
	return len(payload)
}

// Seal returns the payload of a message whose nonce ends with salt.
func (b Box) Seal(author wire.Key, salt wire.Salt, text []byte) []byte {
	if !b.sealed {
		return text
	}
	return must(b.cipher.EncryptDeterministically(text, b.context(ofMessage, author, salt)))
}

// Open returns the caller's own copy of a message's text, or false if it does not decrypt.
func (b Box) Open(m *wire.Message) (text []byte, ok bool) {
	if !b.sealed {
		return bytes.Clone(m.Payload), true
	}
	return b.open(m.Payload, b.context(ofMessage, m.Author, m.Nonce.Salt()))
}

// SealEphemeral is Seal for an ephemeral message, whose payload begins with its salt.
func (b Box) SealEphemeral(author wire.Key, salt wire.Salt, text []byte) []byte {
	if !b.sealed {
		return text
	}
	return append(salt[:], must(b.cipher.EncryptDeterministically(text, b.context(ofEphemeral, author, salt)))...)
}

// OpenEphemeral is Open for an ephemeral message.
func (b Box) OpenEphemeral(author wire.Key, payload []byte) (text []byte, ok bool) {
	if !b.sealed {
		return bytes.Clone(payload), true
	}
	var salt wire.Salt
	payload = payload[copy(salt[:], payload):]
	return b.open(payload, b.context(ofEphemeral, author, salt))
}

func (b Box) open(payload, context []byte) (text []byte, ok bool) {
	if b.Blind() {
		return nil, false
	}
	text, err := b.cipher.DecryptDeterministically(payload, context)
	return text, err == nil
}

type kind byte

const (
	ofMessage kind = iota
	ofEphemeral
)

// context returns the associated data. With the author in it, nobody can post another's payload as their own.
func (b Box) context(of kind, author wire.Key, salt wire.Salt) []byte {
	return slices.Concat([]byte{byte(of)}, b.channel[:], author[:], salt[:])
}

// must is for calls that fail only on a key or a text of an impossible size.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
