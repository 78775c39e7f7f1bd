package batch

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// ChainLog is what a Chain asks of the member's log.
type ChainLog interface {
	Log
	// Holds reports whether id is in the log now.
	Holds(id wire.ID) bool
	// Covered reports whether id is sure to be among the ancestors of Heads.
	Covered(id wire.ID) bool
}

// Chain signs a member's packed bundles, so that each follows the last or else begins a series.
type Chain struct {
	Channel wire.ChannelID
	Key     ed25519.PrivateKey
	Rand    *rand.Rand
	Log     ChainLog

	// Last is the member's last bundle since it started, which it signed At that time, or else LongAgo.
	Last wire.ID
	At   mono.Time

	series wire.Series
}

func (c *Chain) continues(now mono.Time) bool {
	return now.Sub(c.At) < chainMemory && c.Log.Holds(c.Last)
}

// Syncing reports whether the last bundle is not on disk yet. The next may not cite it until it is.
func (c *Chain) Syncing(now mono.Time) bool { return c.continues(now) && !c.Log.Citable(c.Last) }

// Pack signs a bundle of solo messages.
func (c *Chain) Pack(now mono.Time, parents []wire.ID, solos []*wire.Bundle) *wire.Bundle {
	if c.continues(now) {
		parents = append(parents, c.Last)
	} else {
		heads := c.Log.Heads()
		parents = slices.Clone(heads[max(0, len(heads)-maxParents):])
		if len(parents) < len(heads) || !c.Log.Covered(c.Last) {
			binary.BigEndian.PutUint16(c.series[:], uint16(c.Rand.Uint32()))
		}
	}
	return c.series.Pack(c.Channel, c.Key, parents, MessagesOf(solos))
}

// MessagesOf returns the message of each solo bundle.
func MessagesOf(solos []*wire.Bundle) []*wire.Message {
	messages := make([]*wire.Message, len(solos))
	for i, b := range solos {
		messages[i] = &b.Messages[0]
	}
	return messages
}
