package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// The frames by which the members of an owned channel exchange its records. All are sized.
const (
	KindTally    Kind = 150
	KindAskRange Kind = 151
	KindListing  Kind = 152
	KindAskParts Kind = 153
	KindPart     Kind = 154
)

const (
	// MaxRecordIDs is the most IDs of records in one frame.
	MaxRecordIDs = 40
	// PartLen is the bytes of a record in each Part but the last.
	PartLen = 1000
	// Subranges is how many ranges a range divides into, and MaxDepth how often.
	Subranges, MaxDepth = 16, 8
)

// Tally sums up the records that stand at its sender.
//
//	serial | echo | admits*2 + asks | a digest[8] for each tier | joins | count, IDs | intake, unless unknown
type Tally struct {
	// Serial counts the sender's tallies on this link, and Echo is the last that it has had from the receiver.
	Serial, Echo uint64
	// Asks asks for a tally in return. Admits says that both ends have a role, as the sender sees it.
	Asks, Admits bool
	Digests      [record.Tiers]uint64
	// Joins counts them, which mostly spares a receiver that is fetching them the work of a digest.
	Joins uint64
	// News names records that the sender has just got.
	News   []record.ID
	Intake Intake
}

// Intake is how far a tally's sender is with records other than joins.
type Intake uint8

const (
	// IntakeUnknown leaves it to the digests. Some nodes say no more.
	IntakeUnknown Intake = iota
	// IntakeStoring says that some of those which the digests cover have yet to reach its disk.
	IntakeStoring
	// IntakeDone says that it has on disk all that it takes of those which the echoed tally covers.
	IntakeDone
)

// Append appends the frame.
func (t *Tally) Append(b []byte) []byte {
	body := append(binary.AppendUvarint(binary.AppendUvarint(nil, t.Serial), t.Echo), byte(bit(t.Admits)<<1|bit(t.Asks)))
	body = record.AppendIDs(binary.AppendUvarint(appendDigests(body, t.Digests[:]), t.Joins), t.News)
	if t.Intake != IntakeUnknown {
		body = append(body, byte(t.Intake))
	}
	return AppendSized(b, KindTally, body)
}

func appendDigests(b []byte, digests []uint64) []byte {
	for _, digest := range digests {
		b = binary.BigEndian.AppendUint64(b, digest)
	}
	return b
}

// ReadTally reads the frame's body.
func ReadTally(r *wire.Reader) Tally {
	t := Tally{Serial: r.Uvarint(), Echo: r.Uvarint()}
	flags := r.Count(3)
	t.Asks, t.Admits = flags&1 != 0, flags&2 != 0
	for i := range t.Digests {
		t.Digests[i] = r.Uint64()
	}
	t.Joins, t.News = r.Uvarint(), record.ReadIDs(r, MaxRecordIDs)
	if r.Len() > 0 {
		t.Intake = Intake(r.Byte())
	}
	return t
}

// ScopeKind is a record.Tier, for the records of that tier which stand, or one of the constants.
type ScopeKind uint8

const (
	// ScopeCredentials is a key's credentials.
	ScopeCredentials = ScopeKind(record.Tiers) + iota
	// ScopeRedactions is the Redacts that name a post, with their signers' credentials.
	ScopeRedactions
)

// Scope is a set of records.
type Scope struct {
	Kind ScopeKind
	// About is the key, or begins with the post.
	About wire.Key
}

// AskRange asks for the records of a scope whose IDs begin with Depth hex digits, which are those of Prefix.
//
//	tag | depth | prefix | kind of scope | about[32], unless that is a tier
type AskRange struct {
	Tag    uint64
	Depth  int
	Prefix uint64
	Scope  Scope
}

// Append appends the frame.
func (a AskRange) Append(b []byte) []byte {
	body := append(binary.AppendUvarint(append(binary.AppendUvarint(nil, a.Tag), byte(a.Depth)), a.Prefix), byte(a.Scope.Kind))
	if a.Scope.Kind >= ScopeCredentials {
		body = append(body, a.Scope.About[:]...)
	}
	return AppendSized(b, KindAskRange, body)
}

// ReadAskRange reads the frame's body.
func ReadAskRange(r *wire.Reader) AskRange {
	a := AskRange{r.Uvarint(), r.Count(MaxDepth), r.Uvarint(), Scope{Kind: ScopeKind(r.Count(int(ScopeRedactions)))}}
	if a.Scope.Kind >= ScopeCredentials {
		r.Fill(a.Scope.About[:])
	}
	return a
}

// Listing answers an AskRange with the IDs, or if they are too many with the digests of the Subranges.
//
//	tag | count, IDs | digests[8 each], if any
type Listing struct {
	Tag     uint64
	IDs     []record.ID
	Digests []uint64
}

// Append appends the frame.
func (g Listing) Append(b []byte) []byte {
	return AppendSized(b, KindListing, appendDigests(record.AppendIDs(binary.AppendUvarint(nil, g.Tag), g.IDs), g.Digests))
}

// ReadListing reads the frame's body.
func ReadListing(r *wire.Reader) Listing {
	g := Listing{Tag: r.Uvarint(), IDs: record.ReadIDs(r, MaxRecordIDs)}
	if r.Len() > 0 {
		for range Subranges {
			g.Digests = append(g.Digests, r.Uint64())
		}
	}
	return g
}

// PartName names one part of a record.
//
//	ID[20] | index
type PartName struct {
	ID    record.ID
	Index int
}

func (n PartName) append(b []byte) []byte {
	return binary.AppendUvarint(append(b, n.ID[:]...), uint64(n.Index))
}

func readPartName(r *wire.Reader) (n PartName) {
	r.Fill(n.ID[:])
	n.Index = r.Count(record.MaxSize / PartLen)
	return n
}

// AskParts asks for up to MaxRecordIDs parts.
//
//	count, names
type AskParts []PartName

// Append appends the frame.
func (a AskParts) Append(b []byte) []byte {
	body := []byte{byte(len(a))}
	for _, name := range a {
		body = name.append(body)
	}
	return AppendSized(b, KindAskParts, body)
}

// ReadAskParts reads the frame's body.
func ReadAskParts(r *wire.Reader) (a AskParts) {
	for range r.Count(MaxRecordIDs) {
		a = append(a, readPartName(r))
	}
	return a
}

// Part is some bytes of a record of that Size.
//
//	name | size | data
type Part struct {
	PartName
	Size int
	Data []byte
}

// Append appends the frame.
func (p Part) Append(b []byte) []byte {
	return AppendSized(b, KindPart, append(binary.AppendUvarint(p.append(nil), uint64(p.Size)), p.Data...))
}

// ReadPart reads the frame's body.
func ReadPart(r *wire.Reader) Part {
	p := Part{PartName: readPartName(r), Size: r.Count(record.MaxSize)}
	if p.Data = r.Bytes(min(PartLen, p.Size-p.Index*PartLen)); len(p.Data) == 0 {
		r.Fail()
	}
	return p
}
