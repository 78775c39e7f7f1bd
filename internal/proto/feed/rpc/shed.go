package rpc

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Class sorts the requests to a keeper by what they cost it, and by who waits for them.
type Class int

const (
	// Light is any request that is cheap to answer, such as a look or a watch.
	Light Class = iota
	// Deposit brings messages, whose signatures must be checked.
	Deposit
	// Backlog asks for history.
	Backlog
)

// ClassOf returns that of a request.
func ClassOf(request []byte) Class {
	switch kindOf(request) {
	case kindDeposit, kindPart:
		return Deposit
	case kindFetch, kindRead, kindSplit:
		return Backlog
	default:
		return Light
	}
}

// IsLook reports whether a request asks for a channel's heads, as a phone does when it wakes.
func IsLook(request []byte) bool { return kindOf(request) == kindLook }

// AsksOnlyForReceipt reports whether a request is a deposit with no message. It waits while the message comes by another way.
func AsksOnlyForReceipt(request []byte) bool {
	r := wire.NewReader(request)
	k, _, _ := readHeading(&r)
	_, _, bundles := r.ID(), r.Uvarint(), r.Uvarint()
	return k == kindDeposit && bundles == 0 && r.Err() == nil
}

func kindOf(request []byte) kind {
	if len(request) == 0 {
		return 0
	}
	return kind(request[0])
}

// Postpone tells the caller of a keeper that is overloaded to ask again after a pause, as it does while a channel is being
// opened. It reports false for the few requests whose answers cannot say that. Any goroutine may call it.
func (b *Board) Postpone(request session.Request) bool {
	k, standings := kindOf(request.Body), b.standings.Load()
	if k == kindList || k == kindTicket || k >= FirstOtherKind || standings == nil {
		return false
	}
	// A newcomer takes that answer to a look as proof that the fleet has its channel, and then attaches the fleet.
	if k == kindLook && !b.hasChannelOf(request.Body) {
		return false
	}
	request.Answer(standing{refusal: fleet.Opening, list: standings.List}.append(nil))
	return true
}

func (b *Board) hasChannelOf(request []byte) bool {
	r := wire.NewReader(request)
	_, channel, _ := readHeading(&r)
	_, has := b.slots.Load(channel)
	return has
}

// Rank returns a number from 0 up to 1, by which an overloaded keeper chooses the requests to postpone: the lowest go first.
//
// All keepers must choose alike. A call needs two of them, and a keeper that has postponed a message cannot log the next
// one in that channel. So a deposit has the rank of its channel, and any other request that of its caller. The ranks change
// each second of the wall clock, so that nobody stays at the bottom.
func Rank(caller wire.Key, request []byte, wall time.Time) float64 {
	subject := binary.BigEndian.Uint32(caller[:])
	if r := wire.NewReader(request); ClassOf(request) == Deposit {
		_, channel, _ := readHeading(&r)
		subject = binary.BigEndian.Uint32(channel[:])
	}
	const goldenRatio = 0x9e3779b9 // of 2^32. Its multiples spread evenly, so each subject is soon near the top.
	return float64(subject+uint32(wall.Unix())*goldenRatio) / (1 << 32)
}
