package store

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/past"
)

// The types of its parts that a Store's methods take or return.
type (
	// Position names an entry of the log.
	Position = logfile.Position
	// SkipMarker is one step by which a member stops waiting for history.
	SkipMarker = past.SkipMarker
	// KeyForms is all that one idempotency key may be filed under.
	KeyForms = keyring.KeyForms
	// Keyed is the message that was sent under a key.
	Keyed = keyring.Keyed
	// KeptKeys holds the last keys of a store that is deleted.
	KeptKeys = keyring.KeptKeys
)

// MaxOutboxBytes is the most that can be unconfirmed.
const MaxOutboxBytes = outfile.MaxOutboxBytes

// ErrKeyReused means that an idempotency key came again with another payload.
var ErrKeyReused = keyring.ErrKeyReused

// ParsePosition is the inverse of a Position's String.
func ParsePosition(text string) (Position, error) { return logfile.ParsePosition(text) }

// TagKey returns what Save takes for a message with a tag.
func TagKey(tag wire.Tag) string { return keyring.TagKey(tag) }
