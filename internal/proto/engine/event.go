package engine

import (
	"errors"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxEphemeral is the largest payload of an ephemeral message, in bytes.
	MaxEphemeral = frame.MaxEphemeral
	// MaxKey is the longest idempotency key, in bytes.
	MaxKey = 128
)

var (
	// ErrFull means that the outbox or the disk has no room. Nothing was saved.
	ErrFull = errors.New("no room for the message")
	// ErrBusy means that the channel takes no more for now. It matches ErrFull too.
	ErrBusy error = busyError{}
	// ErrTooLarge means that a payload or a key is over its limit.
	ErrTooLarge = errors.New("too large")
	// ErrUnknownAnswer means that a message was to answer one that this member does not have. Nothing was saved.
	ErrUnknownAnswer = errors.New("the message answers one that this node does not have")
	// ErrLeft means that the node has left the channel, or is closed.
	ErrLeft = errors.New("the node has left the channel")
)

// busyError leaves out the text of ErrFull, since calls that send nothing fail with it too.
type busyError struct{}

func (busyError) Error() string { return "the channel is busy" }
func (busyError) Unwrap() error { return ErrFull }

// EventKind says what an Event reports, and which of its fields are set.
type EventKind uint8

const (
	// Saved means that the message ID is on disk, so its Send may return.
	Saved EventKind = iota + 1
	// SendFailed means that the message ID was not saved, because of Err.
	SendFailed
	// Confirmed means that other members have the message ID on disk.
	Confirmed
	// Readable means that Read has more to give.
	Readable
	// Missing means that messages wait for ID, and no connected member holds it.
	Missing
	// Found withdraws Missing for ID.
	Found
	// Published means that this node has made Bundle public.
	Published
	// Repaired means that the bundle ID was lost on its way here, and fetched from the neighbour From.
	Repaired
	// Ephemeral carries an ephemeral message: its author From and its Payload.
	Ephemeral
	// StatusChanged means that the neighbours, the carrier, the catch-up or the floor have changed.
	StatusChanged
	// Skipped means that ID is no longer waited for, nor is whatever it follows that the log lacks.
	Skipped
	// OtherVersion means that Status.OtherVersions has a new entry, which Err describes.
	OtherVersion
	// DiskChanged means that the channel cannot write to its disk because of Err, or can again if that is nil.
	DiskChanged
	// RecoveryChanged means that the channel refuses new messages because of Err, or takes them again if that is nil.
	RecoveryChanged
	// Left means that the node has closed the channel, and is deleting it.
	Left
	// Rejudged means that the records of an owned channel may have changed roles or verdicts.
	Rejudged
	// Kept means that two keepers have the message ID. Channel.Kept may now be true for earlier ones too.
	Kept
)

// Event is something that happened in a channel.
type Event struct {
	Kind    EventKind
	Channel wire.ChannelID
	ID      wire.ID
	Err     error
	Bundle  *wire.Bundle
	From    wire.Key
	Payload []byte
}
