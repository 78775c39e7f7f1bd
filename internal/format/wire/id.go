package wire

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// ChannelID names a channel without revealing its secret.
type ChannelID [16]byte

func (c ChannelID) String() string { return hex.EncodeToString(c[:]) }

// Key is a member's Ed25519 public key.
type Key [ed25519.PublicKeySize]byte

// KeyOf returns the public half of private.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private[ed25519.SeedSize:]) }

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// HashSize is the length of the hash in an ID: SHA-256, cut to 160 bits.
const HashSize = 20

// ID names a message or a bundle. A message and the solo bundle that holds it have the same ID.
type ID struct {
	// Height is one more than the greatest height that the message or bundle cites or holds.
	Height uint64
	Hash   [HashSize]byte
}

// Compare orders IDs by height, then by hash.
func (id ID) Compare(other ID) int {
	if id.Height != other.Height {
		return cmp.Compare(id.Height, other.Height)
	}
	return bytes.Compare(id.Hash[:], other.Hash[:])
}

// Prefix returns the first 64 bits of the hash, for filters and quick scans. An author can make two IDs
// with one prefix, so a match is always confirmed on the whole ID.
func (id ID) Prefix() uint64 { return binary.BigEndian.Uint64(id.Hash[:]) }

// Next returns the least ID that follows id.
func (id ID) Next() ID {
	for i := HashSize - 1; i >= 0; i-- {
		if id.Hash[i]++; id.Hash[i] != 0 {
			return id
		}
	}
	id.Height++
	return id
}

// String returns the height in decimal, a hyphen and the hash in hex.
func (id ID) String() string {
	text := strconv.AppendUint(make([]byte, 0, 64), id.Height, 10)
	return string(hex.AppendEncode(append(text, '-'), id.Hash[:]))
}

// ParseID is the inverse of [ID.String].
func ParseID(text string) (ID, error) {
	heightText, hashText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	hash, hashErr := hex.DecodeString(hashText)
	if heightErr != nil || hashErr != nil || len(hash) != HashSize {
		return ID{}, fmt.Errorf("%q is not a message ID: want a height, a hyphen and %d hex digits", text, 2*HashSize)
	}
	if height > MaxHeight {
		return ID{}, fmt.Errorf("%q is not a message ID: no message is that high", text)
	}
	return ID{height, [HashSize]byte(hash)}, nil
}
