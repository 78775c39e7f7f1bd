package frame

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/census"
)

// CrewSize is a carrier and its standbys.
const CrewSize = 3

// Roster says who carries a channel. Members keep the greatest that they have heard of.
//
//	term | count + 4*choked, addresses
type Roster struct {
	// Term rises with every change.
	Term uint64
	// Crew holds the carrier's address, then the standbys'. The rest are zero.
	Crew [CrewSize]netip.AddrPort
	// Choked asks authors for half the copies, since the carrier's downlink does not take them all.
	Choked bool
}

const chokedBit = 4

func (r *Roster) head() int {
	if r.Choked {
		return r.Len() + chokedBit
	}
	return r.Len()
}

// Len returns how many members r names.
func (r *Roster) Len() int {
	n := 0
	for n < CrewSize && r.Crew[n].IsValid() {
		n++
	}
	return n
}

// Compare orders rosters by term. Of two that were issued at once, any fixed rule picks one.
func (r *Roster) Compare(other *Roster) int {
	order := cmp.Compare(r.Term, other.Term)
	for i := 0; order == 0 && i < CrewSize; i++ {
		order = r.Crew[i].Compare(other.Crew[i])
	}
	return cmp.Or(order, cmp.Compare(r.head(), other.head()))
}

// Notice is what all members of a channel come to agree on, apart from its history.
//
//	census[16] | roster
type Notice struct {
	Census census.Sketch
	Roster Roster
}

// Append appends the frame.
func (n *Notice) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(append(b, byte(KindNotice)), n.Census[:]...), n.Roster.Term)
	b = append(b, byte(n.Roster.head()))
	for _, addr := range n.Roster.Crew[:n.Roster.Len()] {
		b = wire.AppendAddr(b, addr)
	}
	return b
}

// ReadNotice reads the frame after its kind.
func ReadNotice(r *wire.Reader) Notice {
	var n Notice
	r.Fill(n.Census[:])
	n.Roster.Term = r.Height()
	head := r.Count(CrewSize + chokedBit)
	n.Roster.Choked = head >= chokedBit
	for i := range head % chokedBit {
		n.Roster.Crew[i] = r.Addr()
	}
	return n
}

// Role is what an author takes the receiver of a Hand for.
type Role uint8

const (
	// RoleCarrier is to publish the message.
	RoleCarrier Role = iota
	// RoleStandby is to see that the carrier does.
	RoleStandby
	// RoleOnlooker is the carrier, told of a message that its author has published itself.
	RoleOnlooker
)

// Hand gives a piece of an author's message to a carrier or a standby. It travels in a letter.
//
//	role | piece
type Hand struct {
	Role  Role
	Piece Piece
}

// Append appends the frame.
func (h Hand) Append(b []byte) []byte {
	return h.Piece.appendFields(append(b, byte(KindHand), byte(h.Role)))
}

// ReadHand reads the frame after its kind.
func ReadHand(r *wire.Reader) Hand { return Hand{Role(r.Count(int(RoleOnlooker))), ReadPiece(r)} }

// MaxBeatMarks is the most marks in one Beat.
const MaxBeatMarks = 256

// Mark stands for a message in a Beat. Two messages with one mark cost a standby's help, nothing more.
type Mark uint32

// MarkOf returns the mark of the message that ref names.
func MarkOf(ref wire.Ref) Mark { return Mark(ref.Prefix >> 32) }

// Beat tells the rest of a crew that its sender works, and what it has just published. It travels in a letter.
//
//	lag in ms | count, marks[4]
type Beat struct {
	// Lag is the mean of the sender's least round trips in milliseconds, or 0 if it is not ready to take over.
	Lag   int
	Marks []Mark
}

// Append appends the frame.
func (t Beat) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(KindBeat)), uint64(t.Lag)), uint64(len(t.Marks)))
	for _, mark := range t.Marks {
		b = binary.BigEndian.AppendUint32(b, uint32(mark))
	}
	return b
}

// ReadBeat reads the frame after its kind. It appends the marks to marks.
func ReadBeat(r *wire.Reader, marks []Mark) Beat {
	lag := int(min(r.Uvarint(), 1<<20))
	for range r.Count(MaxBeatMarks) {
		marks = append(marks, Mark(r.Uint32()))
	}
	return Beat{lag, marks}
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
