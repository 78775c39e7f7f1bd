package wire

import (
	"crypto/hkdf"
	"crypto/sha256"
)

// Secret is what an invite carries. Whoever has it is a member.
//
//	random[24] | traitMark[7] | traits[1]
//
// It states the channel's traits itself, since apps store the secret alone and rebuild an invite from it. One that
// lacks the mark is random throughout, and has no traits.
type Secret [32]byte

// Traits is what a secret says of its channel and of its holder.
type Traits uint8

const (
	// Sealed means that payloads are encrypted.
	Sealed Traits = 1 << iota
	// Blind marks the result of [Secret.Link] in a sealed channel. Its holder can neither read nor post.
	Blind
	// Owned means that signed records say who may read and post.
	Owned
)

const (
	traitMark    = "\x9d\x52\xe7\x0b\xc4\x38\x6a"
	secretRandom = len(Secret{}) - len(traitMark) - 1
)

// With returns a secret of those traits, made of the first 24 bytes of s.
func (s Secret) With(traits Traits) Secret {
	copy(s[secretRandom:], traitMark)
	s[len(s)-1] = byte(traits)
	return s
}

// Traits returns the traits that s states.
func (s Secret) Traits() Traits {
	if string(s[secretRandom:len(s)-1]) != traitMark {
		return 0
	}
	return Traits(s[len(s)-1])
}

// Link returns the secret that lets a node link to the channel's members and hold its bundles, and no more.
// In a channel that is not sealed, that is s.
func (s Secret) Link() Secret {
	if s.Traits()&(Sealed|Blind) != Sealed {
		return s
	}
	return Secret(s.Expand("skein/5 link", len(s))).With(s.Traits() | Blind)
}

// Expand derives a key for one purpose, by HKDF-SHA-256.
func (s Secret) Expand(purpose string, size int) []byte {
	key, err := hkdf.Key(sha256.New, s[:], nil, purpose, size)
	if err != nil {
		panic(err) // size is a constant, far under the limit
	}
	return key
}

// Channel returns the ID of the channel that s opens.
func (s Secret) Channel() ChannelID {
	link := s.Link()
	sum := sha256.Sum256(append([]byte("skein/1 channel "), link[:]...))
	return ChannelID(sum[:])
}
