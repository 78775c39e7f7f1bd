package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// KindSummary is the frame that says how far a member has come.
const KindSummary Kind = 5

// SummaryFlags qualify a Summary.
type SummaryFlags uint8

// SummaryAsks asks for the receiver's summary in return.
const SummaryAsks SummaryFlags = 1

// MaxSummaryHeads is the most heads in one Summary. A member with more takes them in turn.
const MaxSummaryHeads = 28

// Summary says exactly what its sender has on disk: its heads, and so all that they depend on.
//
//	flags[1] | top | floor | digest[8] | notice[4] | count, IDs
type Summary struct {
	Flags SummaryFlags
	// Top is the greatest height that the sender has, and Floor the height under which it keeps nothing.
	Top, Floor uint64
	// Digest is a hash of all the heads. Neighbours whose digests agree stop sending summaries.
	Digest uint64
	// Notice is a checksum of the sender's Notice, which is sent only to neighbours that have another.
	Notice uint32
	Heads  []wire.ID
}

// Append appends the frame.
func (s *Summary) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(KindSummary), byte(s.Flags)), s.Top), s.Floor)
	return wire.AppendIDs(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, s.Digest), s.Notice), s.Heads)
}

// ReadSummary reads the frame after its kind. It appends the heads to heads.
func ReadSummary(r *wire.Reader, heads []wire.ID) Summary {
	return Summary{SummaryFlags(r.Byte()), r.Height(), r.Height(), r.Uint64(), r.Uint32(), r.IDs(heads, MaxSummaryHeads)}
}
