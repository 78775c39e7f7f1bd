package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// The frames that settle who holds what.
const (
	KindQuery    Kind = 8
	KindReceipt  Kind = 9
	KindSearch   Kind = 10
	KindHolder   Kind = 40
	KindAskHeads Kind = 41
	KindHeads    Kind = 42
	KindAskCut   Kind = 43
	KindCutPage  Kind = 44
)

// Query asks for a receipt for ID, now or once there is one to give.
//
//	ID | leaving*2 + passed
type Query struct {
	ID wire.ID
	// Passed says that the receiver has answered for a message that follows ID, and so need not fetch it.
	Passed bool
	// Leaving says that the sender will delete its copy once it has receipts.
	Leaving bool
}

// Append appends the frame.
func (q Query) Append(b []byte) []byte {
	return append(wire.AppendID(append(b, byte(KindQuery)), q.ID), byte(bit(q.Leaving)<<1|bit(q.Passed)))
}

// ReadQuery reads the frame after its kind.
func ReadQuery(r *wire.Reader) Query {
	id, flags := r.ID(), r.Count(3)
	return Query{ID: id, Passed: flags&1 != 0, Leaving: flags&2 != 0}
}

// Receipt says that its sender has had ID on disk, or that it will not keep it.
//
//	ID | from | folder mark[2] | leaving*128 + others*2 + skipped [1]
type Receipt struct {
	ID wire.ID
	// From is the height from which the sender has also had all that ID depends on.
	From uint64
	// Mark tells the sender's folder from others with its key.
	Mark wire.FolderMark
	// Others is how many members the sender has links to, up to MaxOthers.
	Others int
	// Skipped says that the sender has given ID up, or cannot tell whether it had it.
	Skipped bool
	// Leaving says that the sender has left the channel. It withdraws the sender's earlier receipts.
	Leaving bool
}

// MaxOthers is where Receipt.Others stops counting.
const MaxOthers = 63

// Append appends the frame.
func (f Receipt) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(wire.AppendID(append(b, byte(KindReceipt)), f.ID), f.From), f.Mark[:]...)
	return append(b, byte(bit(f.Leaving))<<7|byte(f.Others<<1)|byte(bit(f.Skipped)))
}

// ReadReceipt reads the frame after its kind.
func ReadReceipt(r *wire.Reader) Receipt {
	f := Receipt{ID: r.ID(), From: r.Height()}
	r.Fill(f.Mark[:])
	last := r.Byte()
	f.Leaving, f.Others, f.Skipped = last>>7 != 0, int(last>>1&MaxOthers), last&1 != 0
	return f
}

// Stance is what a member that cannot serve an ID knows of it.
type Stance uint8

const (
	// Unaware says nothing either way.
	Unaware Stance = iota
	// Forgot means that the member has had the ID and trimmed it, or has given it up.
	Forgot
	// Unsure means that the ID is older than all that the member remembers.
	Unsure
	// NeverHad means that the member's log has passed the ID's height without it.
	NeverHad
	// Insists means that the member is synced, has not had it, and will not go on without it unless its app says so.
	Insists

	// Stances is how many there are.
	Stances
)

// StanceSet has a bit for each stance, the lowest for Unaware.
type StanceSet uint8

// With returns the set with one more stance.
func (s StanceSet) With(stance Stance) StanceSet { return s | 1<<stance }

// Has reports whether the set holds a stance.
func (s StanceSet) Has(stance Stance) bool { return s&(1<<stance) != 0 }

// Search says that no member within Radius links of its sender holds ID.
//
//	radius | life | stance | stances taken[1] | ID
type Search struct {
	Radius int
	// Life is how many more rounds the search is wanted for.
	Life   int
	Stance Stance
	// Taken holds the stances that the sender has heard of from any member in the search.
	Taken StanceSet
	ID    wire.ID
}

// maxSearchCount bounds a radius, a life and a count of hops, each to one byte.
const maxSearchCount = 127

// Append appends the frame.
func (s Search) Append(b []byte) []byte {
	return wire.AppendID(append(b, byte(KindSearch), byte(s.Radius), byte(s.Life), byte(s.Stance), byte(s.Taken)), s.ID)
}

// ReadSearch reads the frame after its kind.
func ReadSearch(r *wire.Reader) Search {
	return Search{r.Count(maxSearchCount), r.Count(maxSearchCount), Stance(r.Count(int(Insists))), StanceSet(r.Count(1<<Stances - 1)), r.ID()}
}

// Holder answers a Search: a member that is Hops links from the sender holds ID.
//
//	hops | ID | count, contacts
type Holder struct {
	Hops int
	ID   wire.ID
	// Way holds the sender's next neighbour towards that member, and then the member if that is another.
	Way []link.Contact
}

// Append appends the frame.
func (h Holder) Append(b []byte) []byte {
	return link.AppendContacts(wire.AppendID(append(b, byte(KindHolder), byte(h.Hops)), h.ID), h.Way)
}

// ReadHolder reads the frame after its kind.
func ReadHolder(r *wire.Reader) Holder {
	return Holder{r.Count(maxSearchCount), r.ID(), link.ReadContacts(r, 2)}
}

// AskHeads asks for the receiver's heads that follow After.
//
//	serial | after
type AskHeads struct {
	Serial uint64
	After  wire.ID
}

// Append appends the frame.
func (a AskHeads) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(KindAskHeads)), a.Serial)
	if a.After == (wire.ID{}) {
		return wire.AppendIDs(b, nil)
	}
	return wire.AppendIDs(b, []wire.ID{a.After})
}

// ReadAskHeads reads the frame after its kind.
func ReadAskHeads(r *wire.Reader) AskHeads {
	a := AskHeads{Serial: r.Uvarint()}
	for _, id := range r.IDs(nil, 1) {
		a.After = id
	}
	return a
}

// HeadsFlags qualify a Heads.
type HeadsFlags uint8

const (
	// HeadsMore means that further heads follow the last of these.
	HeadsMore HeadsFlags = 1 << iota
	// HeadsBehind means that the sender knows of much that it has yet to fetch.
	HeadsBehind
	// HeadsSynced means that it has compared with its own neighbours since it woke.
	HeadsSynced
	// HeadsNewcomer means that it was invited, and has yet to compare with a member that is no newcomer.
	HeadsNewcomer
)

// MaxHeads is the most IDs in a Heads: what fits one packet.
const MaxHeads = 32

// Heads answers the AskHeads of that serial.
//
//	serial | flags[1] | top | count, IDs
type Heads struct {
	Serial uint64
	Flags  HeadsFlags
	Top    uint64
	IDs    []wire.ID
}

// Append appends the frame.
func (h Heads) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(append(b, byte(KindHeads)), h.Serial), byte(h.Flags))
	return wire.AppendIDs(binary.AppendUvarint(b, h.Top), h.IDs)
}

// ReadHeads reads the frame after its kind.
func ReadHeads(r *wire.Reader) Heads {
	return Heads{r.Uvarint(), HeadsFlags(r.Byte()), r.Height(), r.IDs(nil, MaxHeads)}
}

// CutKind says which stretch of a member's history a cut sums up.
type CutKind uint8

const (
	// CutForgotten is all that the member no longer keeps.
	CutForgotten CutKind = iota
	// CutAtMeeting is all that it had when the asker linked to it.
	CutAtMeeting
)

// CutPageLen is the bytes in each page of a cut but the last.
const CutPageLen = 1000

// AskCut asks for one page of a cut. Its edition is zero until a page has named one.
//
//	kind | edition[8] | page
type AskCut struct {
	Kind    CutKind
	Edition uint64
	Page    int
}

// maxCutPages is more pages than the largest cut has.
const maxCutPages = 1 << 13

// Append appends the frame.
func (a AskCut) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(KindAskCut), byte(a.Kind)), a.Edition)
	return binary.AppendUvarint(b, uint64(a.Page))
}

// ReadAskCut reads the frame after its kind.
func ReadAskCut(r *wire.Reader) AskCut {
	return AskCut{CutKind(r.Count(int(CutAtMeeting))), r.Uint64(), r.Count(maxCutPages)}
}

// CutPage answers an AskCut. The edition is a checksum of all the pages.
//
//	kind | edition[8] | pages | page | length, data
type CutPage struct {
	Kind        CutKind
	Edition     uint64
	Pages, Page int
	Data        []byte
}

// Append appends the frame.
func (p CutPage) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(KindCutPage), byte(p.Kind)), p.Edition)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Pages)), uint64(p.Page))
	return append(binary.AppendUvarint(b, uint64(len(p.Data))), p.Data...)
}

// ReadCutPage reads the frame after its kind.
func ReadCutPage(r *wire.Reader) CutPage {
	p := CutPage{CutKind(r.Count(int(CutAtMeeting))), r.Uint64(), r.Count(maxCutPages), r.Count(maxCutPages), r.Bytes(r.Count(CutPageLen))}
	if p.Page >= p.Pages {
		r.Fail()
	}
	return p
}
