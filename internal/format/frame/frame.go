// Package frame defines what members say to each other inside a packet.
//
// A packet holds frames one after another. Each starts with its Kind, and its layout is drawn on its
// type. Numbers are varints unless a width is given. A receiver stops at a kind that it does not know,
// so a later version puts new kinds last in a packet.
package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// Kind is the first byte of a frame.
type Kind byte

// The kinds of frame. Their values are part of the wire format.
const (
	KindPiece     Kind = 1
	KindPush      Kind = 2
	KindHave      Kind = 3
	KindWant      Kind = 4
	KindSummary   Kind = 5
	KindList      Kind = 6
	KindListing   Kind = 7
	KindQuery     Kind = 8
	KindReceipt   Kind = 9
	KindSearch    Kind = 10
	KindEphemeral Kind = 11
	KindStripe    Kind = 12
	KindOrder     Kind = 13
	KindNotice    Kind = 14
	KindHand      Kind = 15
	KindBeat      Kind = 16
	KindInside    Kind = 17
)

// Hop counts the members that relayed something before its sender did.
type Hop uint8

// FarHop is where counting stops. It also stands for "not known".
const FarHop Hop = 15

// Next returns the count after one more relay.
func (h Hop) Next() Hop { return min(h+1, FarHop) }

func readHop(r *wire.Reader) Hop { return Hop(r.Count(int(FarHop))) }

// Piece is one piece of a bundle, sent on request.
//
//	ref | size*2 + striped | index[1] | data
type Piece struct {
	Ref   wire.Ref
	Shape piece.Shape
	Index int
	Data  []byte
}

// Cut returns one piece of b.
func Cut(cutter *piece.Cutter, b *wire.Bundle, striped bool, index int) Piece {
	return Piece{b.ID.Ref(), piece.Shape{Size: len(b.Raw), Striped: striped}, index, cutter.Piece(b.Raw, striped, index)}
}

// Append appends the frame.
func (p Piece) Append(b []byte) []byte { return p.appendFields(append(b, byte(KindPiece))) }

func (p Piece) appendFields(b []byte) []byte {
	b = binary.AppendUvarint(wire.AppendRef(b, p.Ref), uint64(p.Shape.Size)<<1|bit(p.Shape.Striped))
	return append(append(b, byte(p.Index)), p.Data...)
}

// ReadPiece reads the frame after its kind.
func ReadPiece(r *wire.Reader) Piece {
	p := Piece{Ref: r.Ref()}
	size := r.Count(2*wire.MaxBundle + 1)
	p.Shape, p.Index = piece.Shape{Size: size >> 1, Striped: size&1 != 0}, int(r.Byte())
	if !p.Shape.Valid() || p.Index >= p.Shape.N() {
		r.Fail()
		return Piece{}
	}
	p.Data = r.Bytes(p.Shape.Len())
	return p
}

// Push is a piece of a new bundle that its sender holds whole, sent unasked.
//
//	hop | piece
type Push struct {
	Hop   Hop
	Piece Piece
}

// Append appends the frame.
func (p Push) Append(b []byte) []byte {
	return p.Piece.appendFields(append(b, byte(KindPush), byte(p.Hop)))
}

// ReadPush reads the frame after its kind.
func ReadPush(r *wire.Reader) Push { return Push{readHop(r), ReadPiece(r)} }

// Have says that its sender holds a bundle and will serve it.
//
//	hop | ref
type Have struct {
	Hop Hop
	Ref wire.Ref
}

// Append appends the frame.
func (h Have) Append(b []byte) []byte {
	return wire.AppendRef(append(b, byte(KindHave), byte(h.Hop)), h.Ref)
}

// ReadHave reads the frame after its kind.
func ReadHave(r *wire.Reader) Have { return Have{readHop(r), r.Ref()} }

// MaxEphemeral is the largest payload of an ephemeral message in bytes: what fits one packet.
const MaxEphemeral = 1024

// Ephemeral is a signed message that is not stored, ordered or repaired.
//
//	hop | author[32] | nonce[8] | length, payload | signature[64]
type Ephemeral struct {
	Hop       Hop
	Author    wire.Key
	Nonce     uint64
	Payload   []byte
	Signature wire.Signature
}

// AppendSigned appends the bytes that the author signs.
func (e *Ephemeral) AppendSigned(b []byte, channel wire.ChannelID) []byte {
	b = append(append(b, "skein/1 ephemeral "...), channel[:]...)
	return append(binary.BigEndian.AppendUint64(b, e.Nonce), e.Payload...)
}

// Append appends the frame.
func (e *Ephemeral) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(append(b, byte(KindEphemeral), byte(e.Hop)), e.Author[:]...), e.Nonce)
	b = append(binary.AppendUvarint(b, uint64(len(e.Payload))), e.Payload...)
	return append(b, e.Signature[:]...)
}

// ReadEphemeral reads the frame after its kind.
func ReadEphemeral(r *wire.Reader) Ephemeral {
	e := Ephemeral{Hop: readHop(r)}
	r.Fill(e.Author[:])
	e.Nonce = r.Uint64()
	e.Payload = r.Bytes(r.Count(MaxEphemeral))
	r.Fill(e.Signature[:])
	return e
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
