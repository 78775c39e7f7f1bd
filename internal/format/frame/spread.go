package frame

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// The frames that spread new bundles.
const (
	KindPush      Kind = 2
	KindEphemeral Kind = 11
	KindStripe    Kind = 12
	KindOrder     Kind = 13
)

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

// Stripe is a piece that its publisher has signed, so that it can be relayed before the bundle is whole.
//
//	hop | publisher[32] | signature[64] | piece
type Stripe struct {
	Hop       Hop
	Publisher wire.Key
	Signature wire.Signature
	Piece     Piece
}

// AppendSigned appends the bytes that the publisher signs.
func (s *Stripe) AppendSigned(b []byte, channel wire.ChannelID) []byte {
	return s.Piece.appendFields(append(append(b, "skein/1 stripe "...), channel[:]...))
}

// Append appends the frame.
func (s *Stripe) Append(b []byte) []byte {
	b = append(append(append(b, byte(KindStripe), byte(s.Hop)), s.Publisher[:]...), s.Signature[:]...)
	return s.Piece.appendFields(b)
}

// ReadStripe reads the frame after its kind.
func ReadStripe(r *wire.Reader) Stripe {
	s := Stripe{Hop: readHop(r)}
	r.Fill(s.Publisher[:])
	r.Fill(s.Signature[:])
	if s.Piece = ReadPiece(r); !s.Piece.Shape.Striped {
		r.Fail()
	}
	return s
}

// OrderFlags qualify an Order.
type OrderFlags uint8

const (
	// OrderStripes means that Stripes is set. Without it, a neighbour sends the stripe of its own colour.
	OrderStripes OrderFlags = 1 << iota
	// OrderHungry asks for announcements of striped bundles, since too few stripes reach the sender.
	OrderHungry
	// OrderSpent asks to be spared requests and orders, since the sender has no upload to spare.
	OrderSpent
	// The other five bits grade the sender's uplink: 0 is unknown, and each step up is a fourth root of two.
	orderGrade
)

// gradeBase is the bytes a second that the grades start from: 128 kbit/s. The highest is 27 Mbit/s.
const gradeBase, topGrade = 16_000, 31

// UplinkFlags returns the flags that tell of an uplink that carries at least so many bytes a second.
func UplinkFlags(rate float64) OrderFlags {
	return orderGrade * OrderFlags(min(topGrade, 4*math.Log2(max(1, rate/gradeBase))))
}

// Uplink returns the bytes a second that the sender's uplink carries at least, or 0.
func (f OrderFlags) Uplink() float64 {
	if f < orderGrade {
		return 0
	}
	return gradeBase * math.Exp2(float64(f/orderGrade)/4)
}

// Reach is a hop count in sixteenths. A member is sent what has come fewer hops than its reach, and at
// the fraction, that share of it. Zero leaves it to the sender.
type Reach uint8

// Order says what its sender wants to be sent unasked. It holds until the next one.
//
//	flags[1] | stripes[2] | reach for whole bundles[1] | reach for stripes[1] | depth[1]
type Order struct {
	Flags                   OrderFlags
	Stripes                 piece.Set
	WholeReach, StripeReach Reach
	// Depth is the mean hop count at which the sender gets its own stripe.
	Depth Reach
}

// Append appends the frame.
func (o Order) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(append(b, byte(KindOrder), byte(o.Flags)), uint16(o.Stripes))
	return append(b, byte(o.WholeReach), byte(o.StripeReach), byte(o.Depth))
}

// ReadOrder reads the frame after its kind.
func ReadOrder(r *wire.Reader) Order {
	return Order{OrderFlags(r.Byte()), piece.Set(r.Byte())<<8 | piece.Set(r.Byte()), Reach(r.Byte()), Reach(r.Byte()), Reach(r.Byte())}
}
