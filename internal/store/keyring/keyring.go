// Package keyring finds messages by their idempotency keys: in memory, in tables on disk, and in what stays of a deleted store.
package keyring

import (
	"crypto/sha256"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/paged"
)

// MostKept is how many idempotency keys outlive the trimming of their messages. Limits.Beside may lower that to FewestKept.
const MostKept, FewestKept = 10_000, 256

// ErrKeyReused means that an idempotency key came again with another payload.
var ErrKeyReused = errors.New("the idempotency key was used for another payload")

// Key stands for an idempotency key of any length. Zero is no key.
type Key [wire.HashSize]byte

func HashKey(key string) Key {
	if key == "" {
		return Key{}
	}
	sum := sha256.Sum256([]byte(key))
	return Key(sum[:])
}

// PayloadHash is zero for a key of format 1, which did not keep one.
type PayloadHash [20]byte

func HashPayload(payload []byte) PayloadHash {
	sum := sha256.Sum256(payload)
	return PayloadHash(sum[:])
}

// PayloadOf is HashPayload for a message, which may be erased.
func PayloadOf(m *wire.Message) PayloadHash {
	sum := m.PayloadSum()
	return PayloadHash(sum[:])
}

// Use is the message that was saved under a key.
type Use struct {
	ID      wire.ID
	Payload PayloadHash
}

// RowSize is the length of key[20] | height[8] | hash[20] | payload hash[20].
const RowSize = len(Key{}) + paged.IDSize + len(PayloadHash{})

func (u Use) AppendRow(b []byte, key Key) []byte {
	return append(paged.AppendFixedID(append(b, key[:]...), &u.ID), u.Payload[:]...)
}

func ParseRow(row []byte) (Key, Use) {
	rest := row[len(Key{}):]
	return Key(row), Use{paged.FixedID(rest), PayloadHash(rest[paged.IDSize:])}
}

// Ring holds the keys that the outbox's file does: those of its messages, and of the last confirmed ones.
type Ring struct {
	Uses map[Key]Use
	// Retired holds the keys of confirmed messages, oldest first, until a table has them.
	Retired []Key
}

func (k *Ring) Remember(key Key, u Use) {
	if key == (Key{}) {
		return
	}
	if k.Uses == nil {
		k.Uses = make(map[Key]Use)
	}
	if _, known := k.Uses[key]; known { // a key that had expired, by confirmations that the file lacks
		k.Retired = slices.DeleteFunc(k.Retired, func(other Key) bool { return other == key })
	}
	k.Uses[key] = u
}

// DropUnusedKeys takes the keys that have left uses out of retired.
func (k *Ring) DropUnusedKeys() {
	k.Retired = slices.DeleteFunc(k.Retired, func(key Key) bool { _, kept := k.Uses[key]; return !kept })
}
