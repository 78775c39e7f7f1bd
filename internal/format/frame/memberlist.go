package frame

import (
	"encoding/binary"
	"math"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// The frames by which members tell each other who is in the channel, and a leaver hands its log on.
const (
	KindMemberList     Kind = 60
	KindSuccessorQuery Kind = 61
	KindAccepted       Kind = 62
	// kindCeiling is sized, and read as part of the Accepted that it follows.
	kindCeiling Kind = 200
)

// Tenure is what a member list says of a member. Within one turn, the greater is the later.
type Tenure uint8

const (
	// Staying is a member that is not known to have left.
	Staying Tenure = iota
	// Replaced is one whose address or folder now answers under another ID. It is probably gone, but has not said so.
	Replaced
	// Left is one that has said that it is leaving.
	Left
)

// Name is one member on a member list. It is stored as JSON too.
type Name struct {
	ID link.MemberID `json:"id"`
	// Turn is raised only by the member itself, to overrule what others say of it.
	Turn   uint16 `json:"turn,omitempty"`
	Tenure Tenure `json:"tenure,omitempty"`
	// Seat, unless 0, says that it is a keeper: 3 times the number of the list that seated it, plus its place in the shard.
	Seat uint64 `json:"seat,omitempty"`
}

// Overrules reports whether n is later news of a member than old.
func (n Name) Overrules(old Name) bool {
	return n.Turn > old.Turn || n.Turn == old.Turn && n.Tenure > old.Tenure
}

// A member list has up to MaxNames members that have not left, and MaxLeft that have. Its frame has the addresses of MaxAbsent.
const (
	MaxNames, MaxLeft = 48, 24
	MaxAbsent         = 8
)

// MemberList lists the members that its sender knows of.
//
//	edition | seen | sending*4 + crowd*2 + asks | sender | count | names | contacts
//	name: ID[8] | turn*4 + tenure, or for a keeper that is staying (seat*8 + turn)*4 + 3
type MemberList struct {
	// Edition rises when the member list changes. Seen is the latest of the receiver's editions that the sender has taken in.
	Edition, Seen uint64
	// Asks asks for the receiver's member list.
	Asks bool
	// Crowd says that the members are too many to list.
	Crowd bool
	// Sending says that the sender is leaving and has unconfirmed messages, so that it cannot delete its copy yet.
	Sending bool
	Sender  Name
	Names   []Name
	// Absent says where the sender last reached some of those that it has no link to. A leaver's frames name all in turn.
	Absent []link.Contact
}

// Append appends the frame.
func (f MemberList) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(KindMemberList)), f.Edition), f.Seen)
	b = append(appendName(append(b, byte(bit(f.Sending)<<2|bit(f.Crowd)<<1|bit(f.Asks))), f.Sender), byte(len(f.Names)))
	for _, name := range f.Names {
		b = appendName(b, name)
	}
	return link.AppendContacts(b, f.Absent)
}

// ReadMemberList reads the frame after its kind.
func ReadMemberList(r *wire.Reader) MemberList {
	f := MemberList{Edition: r.Uvarint(), Seen: r.Uvarint()}
	flags := r.Count(7)
	f.Sending, f.Crowd, f.Asks, f.Sender = flags&4 != 0, flags&2 != 0, flags&1 != 0, readName(r)
	for range r.Count(MaxNames + MaxLeft) {
		f.Names = append(f.Names, readName(r))
	}
	f.Absent = link.ReadContacts(r, MaxAbsent)
	return f
}

// seated stands in place of the tenure of a name with a seat. One whose turn or seat is too great for three bytes goes without.
const seated, seatedTurns = 3, 8

func appendName(b []byte, n Name) []byte {
	state := uint64(n.Turn)<<2 | uint64(n.Tenure)
	if n.Tenure == Staying && n.Seat > 0 && n.Seat <= math.MaxUint16 && n.Turn < seatedTurns {
		state = (n.Seat*seatedTurns+uint64(n.Turn))<<2 | seated
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, uint64(n.ID)), state)
}

func readName(r *wire.Reader) Name {
	id, state := link.MemberID(r.Uint64()), r.Count(1<<21-1)
	if id != 0 && state&3 == seated && state>>2 >= seatedTurns {
		return Name{ID: id, Turn: uint16(state >> 2 % seatedTurns), Seat: uint64(state >> 2 / seatedTurns)}
	}
	if id == 0 || Tenure(state&3) > Left || state>>2 > math.MaxUint16 {
		r.Fail()
	}
	return Name{ID: id, Turn: uint16(state >> 2), Tenure: Tenure(state & 3)}
}

// MaxQueried is how many IDs one SuccessorQuery may name.
const MaxQueried = 32

// SuccessorQuery asks a member that is staying whether it holds some of a leaver's bundles, and to fetch those that it wants.
//
//	serial | heads | count | IDs
type SuccessorQuery struct {
	Serial uint64
	// Heads says that they are heads of its log, and otherwise they are under those that were accepted.
	Heads bool
	IDs   []wire.ID
}

// Append appends the frame.
func (f SuccessorQuery) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(append(b, byte(KindSuccessorQuery)), f.Serial), byte(bit(f.Heads)), byte(len(f.IDs)))
	for _, id := range f.IDs {
		b = wire.AppendID(b, id)
	}
	return b
}

// ReadSuccessorQuery reads the frame after its kind.
func ReadSuccessorQuery(r *wire.Reader) SuccessorQuery {
	f := SuccessorQuery{Serial: r.Uvarint(), Heads: r.Count(1) == 1}
	for range r.Count(MaxQueried) {
		f.IDs = append(f.IDs, r.ID())
	}
	return f
}

// Accepted answers a SuccessorQuery. Its sender is staying, and has on disk its member list and all of the bundles that it wants.
//
//	serial | from | all | limit in bytes | limit of age in nanoseconds | a sized frame with the ceiling, if any
type Accepted struct {
	Serial uint64
	// From is the height from which the sender also holds all that those bundles depend on.
	From uint64
	// All is false if there are some that it does not want.
	All    bool
	Limits Limits
}

// Limits is how much history a member's app has asked it to keep. Zero is no limit.
type Limits struct {
	// Bytes is the room that it is sure of, and Ceiling, if that is more, what it gets while its other channels are empty.
	Bytes, Ceiling int64
	Age            time.Duration
}

// Tighter reports whether l may remove a message that other would keep.
func (l Limits) Tighter(other Limits) bool {
	under := func(a, b int64) bool { return a > 0 && (b == 0 || a < b) }
	return under(l.Bytes, other.Bytes) || under(max(l.Bytes, l.Ceiling), max(other.Bytes, other.Ceiling)) || under(int64(l.Age), int64(other.Age))
}

// Append appends the frame.
func (f Accepted) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(KindAccepted)), f.Serial)
	b = append(binary.AppendUvarint(b, f.From), byte(bit(f.All)))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(f.Limits.Bytes)), uint64(f.Limits.Age))
	if f.Limits.Ceiling == 0 {
		return b
	}
	return AppendSized(b, kindCeiling, binary.AppendUvarint(nil, uint64(f.Limits.Ceiling)))
}

// ReadAccepted reads the frame after its kind.
func ReadAccepted(r *wire.Reader) Accepted {
	f := Accepted{Serial: r.Uvarint(), From: r.Height(), All: r.Count(1) == 1}
	limit := func(r *wire.Reader) int64 { return int64(min(r.Uvarint(), math.MaxInt64)) }
	f.Limits = Limits{Bytes: limit(r), Age: time.Duration(limit(r))}
	if ahead := *r; Kind(ahead.Byte()) == kindCeiling {
		body := wire.NewReader(ahead.Sized())
		*r, f.Limits.Ceiling = ahead, limit(&body)
	}
	return f
}
