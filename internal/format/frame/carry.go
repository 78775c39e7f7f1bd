package frame

import (
	"cmp"
	"encoding/binary"
	"net/netip"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/census"
)

// The frames that get messages to a carrier.
const (
	KindNotice Kind = 14
	KindHand   Kind = 15
	KindBeat   Kind = 16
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
//	epoch | census[16] | roster
type Notice struct {
	Epoch  uint64
	Census census.Sketch
	Roster Roster
}

// Append appends the frame.
func (n *Notice) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(binary.AppendUvarint(append(b, byte(KindNotice)), n.Epoch), n.Census[:]...), n.Roster.Term)
	b = append(b, byte(n.Roster.head()))
	for _, addr := range n.Roster.Crew[:n.Roster.Len()] {
		b = wire.AppendAddr(b, addr)
	}
	return b
}

// ReadNotice reads the frame after its kind.
func ReadNotice(r *wire.Reader) Notice {
	n := Notice{Epoch: r.Height()}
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
const MaxBeatMarks = 250

// Mark stands for a message in a Beat. Two messages with one mark cost a standby's help, nothing more.
type Mark uint32

// MarkOf returns the mark of the message that ref names.
func MarkOf(ref wire.ID) Mark { return Mark(ref.Prefix() >> 32) }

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
