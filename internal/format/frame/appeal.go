package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// These sized frames let a member carry a recovery's question to members that wake later. They take the feature link.Appeals.
const (
	// KindAppeal holds an Appeal, which is answered with the testimonies that have been given for it.
	KindAppeal Kind = 167
	// KindSubpoena holds an Appellant, for whom the receiver is asked to testify.
	KindSubpoena Kind = 168
	// KindTestimony holds a Testimony.
	KindTestimony Kind = 169
)

// MaxTestified bounds the heads in a Testimony. A member that has more answers only on a link to the appellant.
const MaxTestified = 32

// Appellant stands for one recovery: the key of its member, and the mark that this drew after the loss.
//
//	key[32] | mark
type Appellant struct {
	Key  wire.Key
	Mark wire.FolderMark
}

// Append appends its fields.
func (a Appellant) Append(b []byte) []byte { return append(append(b, a.Key[:]...), a.Mark[:]...) }

// ReadAppellant reads them.
func ReadAppellant(r *wire.Reader) (a Appellant) {
	r.Fill(a.Key[:])
	r.Fill(a.Mark[:])
	return a
}

// Appeal names the members that its sender's recovery waits to hear from.
//
//	mark | count, member IDs[8]
type Appeal struct {
	Mark    wire.FolderMark
	Awaited []link.MemberID
}

// Append appends its fields.
func (a Appeal) Append(b []byte) []byte { return AppendMembers(append(b, a.Mark[:]...), a.Awaited) }

// ReadAppeal reads them.
func ReadAppeal(r *wire.Reader) (a Appeal) {
	r.Fill(a.Mark[:])
	a.Awaited = ReadMembers(r)
	return a
}

// AppendMembers appends a count and that many IDs.
func AppendMembers(b []byte, ids []link.MemberID) []byte {
	b = binary.AppendUvarint(b, uint64(len(ids)))
	for _, id := range ids {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	return b
}

// ReadMembers reads up to MaxNames of them.
func ReadMembers(r *wire.Reader) (ids []link.MemberID) {
	for range r.Count(MaxNames) {
		ids = append(ids, link.MemberID(r.Uint64()))
	}
	return ids
}

// Testimony says what a member holds and whom it knows. It names an appellant, and so is later than that one's loss.
//
//	appellant | a MemberList, with its kind | count, heads
type Testimony struct {
	To         Appellant
	MemberList MemberList
	Heads      []wire.ID
}

// By returns the member that has given it.
func (t Testimony) By() link.MemberID { return t.MemberList.Sender.ID }

// Append appends its fields.
func (t Testimony) Append(b []byte) []byte {
	return wire.AppendIDs(t.MemberList.Append(t.To.Append(b)), t.Heads)
}

// ReadTestimony reads them. It reports false for that of a member that is leaving, since a departure takes a link.
func ReadTestimony(r *wire.Reader) (t Testimony, ok bool) {
	t.To = ReadAppellant(r)
	r.Byte()
	t.MemberList, t.Heads = ReadMemberList(r), r.IDs(nil, MaxTestified)
	return t, r.Err() == nil && t.MemberList.Sender.Tenure == Staying
}
