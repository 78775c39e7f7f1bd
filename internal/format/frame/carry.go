package frame

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/format/wire"
)

// The frames that name a crew and get messages to it. All but Along may travel in a letter or on a link.
const (
	KindNotice Kind = 14
	KindHand   Kind = 15
	KindBeat   Kind = 16
	KindAck    Kind = 32
	KindAlong  Kind = 34
)

// CrewSize is a carrier, its standby and a reserve.
const CrewSize = 3

// MaxDelay is the longest time that one of these frames states.
const MaxDelay = time.Minute

func appendDelay(b []byte, d time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(min(d, MaxDelay).Milliseconds()))
}

func readDelay(r *wire.Reader) time.Duration {
	return time.Duration(r.Count(int(MaxDelay.Milliseconds()))) * time.Millisecond
}

// Roster says who carries a channel.
//
//	term | since | haste[1] | carrier[32] | copies + 4*servers | a bit for each address, addresses | issuer[32] | signature[64]
type Roster struct {
	// Term rises with every change. Since is the last term that was not issued by the carrier before it.
	Term, Since uint64
	// Haste is greater the sooner its issuer stood for election.
	Haste uint8
	// Carrier is the key that signs the stream's bundles. It is zero if the channel has no crew.
	Carrier wire.Key
	// Copies is how many packets of a new message an author sends to the carrier.
	Copies int
	// Servers is how many of the crew are servers.
	Servers int
	// Crew holds an address for each rank. It is zero for a vacant place, or a carrier that strangers cannot reach.
	Crew      [CrewSize]netip.AddrPort
	Issuer    wire.Key
	Signature wire.Signature
}

// MaxCopies bounds Roster.Copies.
const MaxCopies = 3

// Staffed reports whether r names a carrier.
func (r *Roster) Staffed() bool { return r.Carrier != wire.Key{} }

// Compare orders rosters by term. Of two in one term the earlier is greater, since it has spread further.
func (r *Roster) Compare(other *Roster) int {
	return cmp.Or(cmp.Compare(r.Term, other.Term), cmp.Compare(r.Haste, other.Haste), bytes.Compare(r.Signature[:], other.Signature[:]))
}

// Mark stands for r in a notice. It is 0 before the first roster.
func (r *Roster) Mark() uint32 { return binary.BigEndian.Uint32(r.Signature[:]) }

// Signed returns the bytes that the issuer signs.
func (r *Roster) Signed(channel wire.ChannelID) []byte {
	return r.appendUnsigned(append([]byte("skein/2 roster "), channel[:]...))
}

func (r *Roster) appendUnsigned(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, r.Term), r.Since)
	b = append(append(append(b, r.Haste), r.Carrier[:]...), byte(r.Copies|r.Servers<<2))
	present := len(b)
	b = append(b, 0)
	for rank, addr := range r.Crew {
		if addr.IsValid() {
			b[present] |= 1 << rank
			b = wire.AppendAddr(b, addr)
		}
	}
	return append(b, r.Issuer[:]...)
}

func readRoster(r *wire.Reader) *Roster {
	roster := &Roster{Term: r.Height(), Since: r.Height(), Haste: r.Byte()}
	r.Fill(roster.Carrier[:])
	counts := r.Count(CrewSize<<2 | MaxCopies)
	roster.Copies, roster.Servers = counts&3, counts>>2
	present := r.Count(1<<CrewSize - 1)
	for rank := range roster.Crew {
		if present>>rank&1 != 0 {
			roster.Crew[rank] = r.Addr()
		}
	}
	r.Fill(roster.Issuer[:])
	r.Fill(roster.Signature[:])
	return roster
}

// Notice tells a neighbour what its sender believes of the channel, apart from its history.
//
//	epoch | census[16] | mark[4] | hops | asks + 2*declines + 4*(a roster follows) + 8*busy + 16*server + 32*stalled | roster
type Notice struct {
	Epoch  uint64
	Census census.Sketch
	// Mark is that of the sender's roster.
	Mark uint32
	// Hops is how many links lie between the sender and a carrier that has no address. MaxHops means no way.
	Hops int
	// Asks calls for a notice in return. Declines says that the sender never carries.
	Asks, Declines bool
	// Busy says that the sender sees so many messages that they go through the crew.
	Busy bool
	// Server says that it is always on, and has a fast line.
	Server bool
	// Stalled says that a heavy stream has stopped there.
	Stalled bool
	// Roster is nil unless the receiver may lack it.
	Roster *Roster
}

// Append appends the frame.
func (n *Notice) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(append(b, byte(KindNotice)), n.Epoch), n.Census[:]...)
	b = append(binary.BigEndian.AppendUint32(b, n.Mark), byte(n.Hops), byte(bit(n.Asks)|bit(n.Declines)<<1|bit(n.Roster != nil)<<2|bit(n.Busy)<<3|bit(n.Server)<<4|bit(n.Stalled)<<5))
	if n.Roster == nil {
		return b
	}
	return append(n.Roster.appendUnsigned(b), n.Roster.Signature[:]...)
}

// ReadNotice reads the frame after its kind.
func ReadNotice(r *wire.Reader) Notice {
	n := Notice{Epoch: r.Height()}
	r.Fill(n.Census[:])
	n.Mark, n.Hops = r.Uint32(), r.Count(MaxHops)
	flags := r.Count(63)
	n.Asks, n.Declines, n.Busy = flags&1 != 0, flags&2 != 0, flags&8 != 0
	n.Server, n.Stalled = flags&16 != 0, flags&32 != 0
	if flags&4 != 0 {
		n.Roster = readRoster(r)
	}
	return n
}

// Beat tells a standby that somebody of a lower rank works.
//
//	rank | period in ms | pending in ms
type Beat struct {
	Rank int
	// Period is the time between the sender's beats while it is handed messages.
	Period time.Duration
	// Pending is how long ago the sender had last published all that it had been handed.
	Pending time.Duration
}

// Append appends the frame.
func (t Beat) Append(b []byte) []byte {
	return appendDelay(appendDelay(append(b, byte(KindBeat), byte(t.Rank)), t.Period), t.Pending)
}

// ReadBeat reads the frame after its kind.
func ReadBeat(r *wire.Reader) Beat { return Beat{r.Count(CrewSize - 1), readDelay(r), readDelay(r)} }

const (
	// FragmentLen is the most bytes of a message in one Hand. It leaves room for an Along around it.
	FragmentLen = 928
	// MaxHanded is the largest message that is handed over. A larger one is cheaper for its author to spread.
	MaxHanded = 5 * FragmentLen
)

// Progress shows a carrier how much of the stream has reached an author.
type Progress struct {
	// Top is the greatest height that it has delivered, and Parked counts the messages that it holds behind a gap.
	Top, Parked uint64
	// Stuck says that the carrier's bundles have long been arriving, and none could be delivered.
	Stuck bool
	// Returning says that it still has messages to publish that it wrote while it was away or far behind.
	Returning bool
	// Holds says that it has fetched a late branch, and keeps it parked for the carrier to release.
	Holds bool
}

// Hand gives a fragment of a message to a member of the crew.
//
//	top | 8*parked + 4*holds + 2*returning + stuck | prefix[8] | size | index | data
type Hand struct {
	Progress
	// Prefix is that of the message's ID. Two messages with one prefix cost a retry, nothing more.
	Prefix      uint64
	Size, Index int
	Data        []byte
}

// Fragments returns how many fragments a message of so many bytes has.
func Fragments(size int) int { return (size + FragmentLen - 1) / FragmentLen }

// HandOf returns one fragment of the solo bundle b.
func HandOf(b *wire.Bundle, index int, progress Progress) Hand {
	data := b.Raw[index*FragmentLen:]
	return Hand{progress, b.ID.Prefix(), len(b.Raw), index, data[:min(len(data), FragmentLen)]}
}

// Append appends the frame.
func (h Hand) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(KindHand)), h.Top), h.Parked<<3|bit(h.Holds)<<2|bit(h.Returning)<<1|bit(h.Stuck))
	b = binary.BigEndian.AppendUint64(b, h.Prefix)
	return append(append(binary.AppendUvarint(b, uint64(h.Size)), byte(h.Index)), h.Data...)
}

// ReadHand reads the frame after its kind.
func ReadHand(r *wire.Reader) Hand {
	top, parked := r.Height(), r.Uvarint()
	h := Hand{Progress: Progress{top, parked >> 3, parked&1 != 0, parked&2 != 0, parked&4 != 0}, Prefix: r.Uint64(), Size: r.Count(MaxHanded), Index: int(r.Byte())}
	if h.Index >= Fragments(h.Size) {
		r.Fail()
		return Hand{}
	}
	h.Data = r.Bytes(min(h.Size-h.Index*FragmentLen, FragmentLen))
	return h
}

// Outcome is what a carrier has done with a message. None releases it from its author's outbox.
type Outcome uint8

const (
	// Queued means that it waits for its turn.
	Queued Outcome = iota
	// Lacks means that it is queued, and waits for a dep too.
	Lacks
	// Refused means that there is no room for it now.
	Refused
	// Published means that it is in the carrier's log already.
	Published
)

// Credit is what a carrier allows an author.
type Credit struct {
	// Window is how many bytes the author may have handed over and not seen published.
	Window int
	// Wait is about how long it takes for the message to come back in a bundle.
	Wait time.Duration
	// Full says that the stream is at its limit, and not through one author alone.
	Full bool
}

// MaxWindow bounds Credit.Window.
const MaxWindow = 256 << 10

// Ack answers a whole message that was handed over.
//
//	prefix[8] | outcome + 4*full | window | wait in ms | the dep, if it lacks one
type Ack struct {
	Prefix  uint64
	Outcome Outcome
	Credit  Credit
	Dep     wire.ID
}

// Append appends the frame.
func (a Ack) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(append(b, byte(KindAck)), a.Prefix), byte(a.Outcome)|byte(bit(a.Credit.Full))<<2)
	if b = appendDelay(binary.AppendUvarint(b, uint64(a.Credit.Window)), a.Credit.Wait); a.Outcome == Lacks {
		return wire.AppendID(b, a.Dep)
	}
	return b
}

// ReadAck reads the frame after its kind.
func ReadAck(r *wire.Reader) Ack {
	prefix, flags := r.Uint64(), r.Count(7)
	a := Ack{Prefix: prefix, Outcome: Outcome(flags & 3), Credit: Credit{r.Count(MaxWindow), readDelay(r), flags&4 != 0}}
	if a.Outcome == Lacks {
		a.Dep = r.ID()
	}
	return a
}

// MaxHops bounds the links that a frame crosses on its way to a carrier.
const MaxHops = 8

// Path holds, for each member that has forwarded a frame, the slot of the link that it came by.
type Path struct {
	Len   uint8
	Slots [MaxHops]uint16
}

// Along takes a frame over links to a carrier that has no address, or back from it.
//
//	2*count + back | slots[2] | length, frame
type Along struct {
	Back  bool
	Path  Path
	Frame []byte
}

// Append appends the frame.
func (a Along) Append(b []byte) []byte {
	b = append(b, byte(KindAlong), a.Path.Len<<1|byte(bit(a.Back)))
	for _, slot := range a.Path.Slots[:a.Path.Len] {
		b = binary.BigEndian.AppendUint16(b, slot)
	}
	return append(binary.AppendUvarint(b, uint64(len(a.Frame))), a.Frame...)
}

// ReadAlong reads the frame after its kind.
func ReadAlong(r *wire.Reader) Along {
	const longestHand = FragmentLen + 32
	head := r.Count(2*MaxHops + 1)
	a := Along{Back: head&1 != 0, Path: Path{Len: uint8(head >> 1)}}
	for i := range a.Path.Len {
		a.Path.Slots[i] = uint16(r.Byte())<<8 | uint16(r.Byte())
	}
	a.Frame = r.Bytes(r.Count(longestHand))
	return a
}
