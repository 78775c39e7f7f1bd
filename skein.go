// Package skein is a peer-to-peer channel for group chat. Every member gets every message exactly
// once, and never before a message that its author had seen, through lost packets and restarts.
//
// [Open] a node on a folder. [Node.Create] a channel and pass its [Channel.Invite] to others, who
// [Node.Join] it. Then [Channel.Send], and range over [Channel.Messages].
//
// A channel is a log. Store each message's [Position] together with whatever you did with the
// message, and read on from it after a restart: that is what makes delivery exactly-once across your
// own crashes.
//
// All methods are safe for concurrent use.
package skein

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// MaxPayload is the largest message, in bytes.
	MaxPayload = wire.MaxPayload
	// MaxEphemeral is the largest ephemeral message, in bytes.
	MaxEphemeral = engine.MaxEphemeral
	// MaxKey is the longest idempotency key, in bytes.
	MaxKey = engine.MaxKey
)

// Test for these errors with [errors.Is].
var (
	// ErrFull means that a message was refused because the outbox or the disk is full.
	ErrFull = engine.ErrFull
	// ErrBusy means that a message was refused because the channel takes no more for
	// now. Try again shortly. It is also an ErrFull.
	ErrBusy = engine.ErrBusy
	// ErrTooLarge means that a payload or an idempotency key is over its limit.
	ErrTooLarge = engine.ErrTooLarge
	// ErrClosed means that the node was closed.
	ErrClosed = errors.New("closed")
	// ErrLeft means that the node has left the channel. It is also an ErrClosed.
	ErrLeft = fmt.Errorf("left the channel, so it is %w", ErrClosed)
	// ErrLocked means that another node has the folder open.
	ErrLocked = disk.ErrLocked
	// ErrBadInvite means that an invite is damaged, cut short or over a limit.
	ErrBadInvite = invite.ErrInvalid
	// ErrStalePosition means that a position is not of this log: it is from another node or channel, or
	// from before the folder was wiped or restored.
	ErrStalePosition = store.ErrStalePosition
	// ErrTrimmed means that retention has removed messages that follow a position. What is left follows
	// [Channel.Start].
	ErrTrimmed = store.ErrTrimmed
	// ErrDamaged means that a stored message fails its checksum. The node is fetching it again.
	ErrDamaged = store.ErrDamaged
	// ErrUnknownMessage means that the node does not hold a message.
	ErrUnknownMessage = errors.New("this node holds no such message")
)

type (
	// ID names a message, the same on every member.
	ID = wire.ID
	// Key is a member's Ed25519 public key.
	Key = wire.Key
	// ChannelID names a channel without revealing its secret.
	ChannelID = wire.ChannelID
	// Position is a place in one node's log of one channel. The zero Position precedes all messages.
	// Store its String, and read that back with [ParsePosition].
	Position = store.Position
	// Invite holds a channel's Secret, its Name, and the addresses of some Introducers and Members.
	// Whoever has it can read and write the channel. Its String is the text to pass on.
	Invite = invite.Invite
	// Status describes a channel as this node sees it: its Neighbours, whether it is CatchingUp and how
	// far Behind, which messages are Missing, how many wait in the Outbox, and what it will never get
	// (Floor, Skipped).
	Status = engine.Status
	// Neighbour is a member to which this node has a link.
	Neighbour = engine.Neighbour
)

// NewInvite returns an invite to a new channel, with a random secret.
func NewInvite(name string, introducers ...netip.AddrPort) Invite {
	return invite.New(name, introducers...)
}

// ParseInvite finds an invite in text as people paste it: in any case, with spaces, line breaks and
// other words. Its errors wrap [ErrBadInvite].
func ParseInvite(text string) (Invite, error) { return invite.Parse(text) }

// ParseID is the inverse of an ID's String method.
func ParseID(text string) (ID, error) { return wire.ParseID(strings.TrimSpace(text)) }

// ParseChannelID is the inverse of a ChannelID's String method.
func ParseChannelID(text string) (id ChannelID, err error) {
	raw, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(raw) != len(id) {
		return id, fmt.Errorf("%q is not a channel ID: want %d hex digits", text, 2*len(id))
	}
	return ChannelID(raw), nil
}

// ParsePosition is the inverse of a Position's String method. Like the others it ignores space around
// the text. Empty text is the zero Position.
func ParsePosition(text string) (Position, error) {
	if text = strings.TrimSpace(text); text == "" {
		return Position{}, nil
	}
	return store.ParsePosition(text)
}
