package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// KindSummary is the frame that says how far a member has come.
const KindSummary Kind = 5

// SummaryFlags qualify a Summary.
type SummaryFlags uint16

const (
	// SummaryAsks asks for the receiver's summary in return.
	SummaryAsks SummaryFlags = 1 << iota
	// SummaryWatches asks to be told promptly whenever the receiver's heads change.
	SummaryWatches
	// SummaryAcks says that Ack is present.
	SummaryAcks
	// SummaryQuestion asks for an answer that repeats Serial, and names the receiver's heads that follow After.
	SummaryQuestion
	// SummaryAnswer marks the answer to the question of that Serial. If it has MaxSummaryHeads, more may follow.
	SummaryAnswer
	// SummarySynced, in an answer, says that the sender is a witness: it has been shown to be up to date since it woke.
	SummarySynced
	// SummaryPartial says that the sender has heads that this summary does not name.
	SummaryPartial
	// SummaryBehind, in an answer, says that the sender knows of much that it has yet to fetch.
	SummaryBehind
	// SummaryNewcomer, in an answer, says that the sender was invited, and has compared only with other newcomers.
	SummaryNewcomer
	// SummaryRecovering says that the sender may have lost messages. A question then asks also for the asker's own
	// messages that are parked.
	SummaryRecovering
	// SummaryPacked, in an answer, says that Packed and Within are present.
	SummaryPacked

	allSummaryFlags = 1<<iota - 1
)

// Has reports whether any of those flags is set.
func (f SummaryFlags) Has(flags SummaryFlags) bool { return f&flags != 0 }

// MaxSummaryHeads is the most heads in one Summary. A member with more takes them in turn.
const MaxSummaryHeads = 28

// MaxSummaryWithin is the most messages that an answer names for its packed heads.
const MaxSummaryWithin = 6

// Summary says exactly what its sender has on disk: its heads, and so all that they depend on. It leaves the
// heads out if the receiver has sent the same digest. An answer never does, and adds the IDs that Sync must wait for too.
//
//	flags | top | floor | digest[8] | ack[4], if flagged | serial, in a question or answer
//	| 0, or 1 and the ID to go on after, in a question | count, IDs | if flagged: packed | count, IDs
type Summary struct {
	Flags SummaryFlags
	// Top is the greatest height that the sender has, and Floor the height under which its log is not whole.
	Top, Floor uint64
	// Digest is a hash of all the heads.
	Digest uint64
	// Ack is the end of a digest of the receiver's, whose heads the sender has all delivered.
	Ack uint32
	// Serial pairs a question with its answer. After is zero unless the question asks for a further page.
	Serial uint64
	After  wire.ID
	Heads  []wire.ID
	// Packed has a bit for each head that is a packed bundle, of whose last messages some are in Within, ascending.
	Packed uint32
	Within []wire.ID
}

// Append appends the frame.
func (s *Summary) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(KindSummary)), uint64(s.Flags))
	b = binary.AppendUvarint(binary.AppendUvarint(b, s.Top), s.Floor)
	b = binary.BigEndian.AppendUint64(b, s.Digest)
	if s.Flags.Has(SummaryAcks) {
		b = binary.BigEndian.AppendUint32(b, s.Ack)
	}
	if s.Flags.Has(SummaryQuestion | SummaryAnswer) {
		b = binary.AppendUvarint(b, s.Serial)
	}
	if s.Flags.Has(SummaryQuestion) {
		b = wire.AppendIDs(b, []wire.ID{s.After}[:bit(s.After != wire.ID{})])
	}
	if b = wire.AppendIDs(b, s.Heads); s.Flags.Has(SummaryPacked) {
		b = wire.AppendIDs(binary.AppendUvarint(b, uint64(s.Packed)), s.Within)
	}
	return b
}

// ReadSummary reads the frame after its kind. It appends the heads to heads.
func ReadSummary(r *wire.Reader, heads []wire.ID) Summary {
	s := Summary{Flags: SummaryFlags(r.Count(allSummaryFlags)), Top: r.Height(), Floor: r.Height(), Digest: r.Uint64()}
	if s.Flags.Has(SummaryAcks) {
		s.Ack = r.Uint32()
	}
	if s.Flags.Has(SummaryQuestion | SummaryAnswer) {
		s.Serial = r.Uvarint()
	}
	if s.Flags.Has(SummaryQuestion) && r.Count(1) == 1 {
		s.After = r.ID()
	}
	if s.Heads = r.IDs(heads, MaxSummaryHeads); s.Flags.Has(SummaryPacked) {
		s.Packed, s.Within = uint32(r.Count(1<<MaxSummaryHeads-1)), r.IDs(nil, MaxSummaryWithin)
	}
	return s
}
