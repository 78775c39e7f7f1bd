package skein

import (
	"encoding/hex"
	"fmt"
	"strings"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// ID names a message, the same on every member. It marshals as its String.
type ID struct {
	// Height is greater than that of every message that the author had sent or read.
	Height uint64
	Hash   [20]byte
}

// ParseID is the inverse of [ID.String]. Like the other parsers it ignores space around the text.
func ParseID(text string) (ID, error) {
	id, err := wire.ParseID(strings.TrimSpace(text))
	return ID(id), err
}

// String returns the height in decimal, a hyphen and the hash in hex.
func (id ID) String() string { return wire.ID(id).String() }

// Compare orders IDs by height and then by hash. All members agree on this order, and a message comes
// after all that its author had sent or read.
func (id ID) Compare(other ID) int { return wire.ID(id).Compare(wire.ID(other)) }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) error { return unmarshal(id, ParseID, text) }

// PostID names what one send has posted, however many tries that took. It is the same on every member, and
// marshals as its String.
type PostID [20]byte

// String returns the ID in hex.
func (p PostID) String() string { return hex.EncodeToString(p[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (p PostID) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *PostID) UnmarshalText(text []byte) error { return parseHex(p[:], "a post ID", string(text)) }

// Position is a place in one node's log of one channel. The zero Position precedes all messages. Store
// its String, and read that back with [ParsePosition]. It marshals as that text too.
type Position struct {
	// Index counts the messages up to here, so the difference of two counts those between.
	Index uint64
	// Hash tells this log from any other, and from itself before a wipe or a restore.
	Hash uint64
}

// ParsePosition is the inverse of [Position.String]. Empty text is the zero Position.
func ParsePosition(text string) (Position, error) {
	if text = strings.TrimSpace(text); text == "" {
		return Position{}, nil
	}
	p, err := store.ParsePosition(text)
	return Position(p), err
}

// String returns the index in decimal, a full stop and the hash in hex.
func (p Position) String() string { return store.Position(p).String() }

// MarshalText implements [encoding.TextMarshaler].
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Position) UnmarshalText(text []byte) error { return unmarshal(p, ParsePosition, text) }

// ChannelID names a channel without revealing its secret. It marshals as its String.
type ChannelID [16]byte

// ParseChannelID is the inverse of [ChannelID.String].
func ParseChannelID(text string) (id ChannelID, err error) {
	err = parseHex(id[:], "a channel ID", text)
	return id, err
}

// String returns the ID in hex.
func (id ChannelID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (id ChannelID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ChannelID) UnmarshalText(text []byte) error { return unmarshal(id, ParseChannelID, text) }

// Key is a member's Ed25519 public key. It marshals as its String.
type Key [32]byte

// String returns the key in hex.
func (k Key) String() string { return string(hex.AppendEncode(make([]byte, 0, 2*len(Key{})), k[:])) }

// MarshalText implements [encoding.TextMarshaler].
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Key) UnmarshalText(text []byte) error { return parseHex(k[:], "a key", string(text)) }

// parseHex fills into from text, which is to be what.
func parseHex(into []byte, what, text string) error {
	raw, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(raw) != len(into) {
		return fmt.Errorf("%.80q is not %s: want %d hex digits", text, what, 2*len(into))
	}
	copy(into, raw)
	return nil
}

func unmarshal[T any](into *T, parse func(string) (T, error), text []byte) error {
	value, err := parse(string(text))
	if err == nil {
		*into = value
	}
	return err
}

func publicID(id wire.ID) ID { return ID(id) }

func wireID(id ID) wire.ID { return wire.ID(id) }
