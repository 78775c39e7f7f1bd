package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// KindSummary is the frame that says how far a member has come.
const KindSummary Kind = 5

// SummaryFlags qualify a Summary.
type SummaryFlags uint8

const (
	// SummaryAsks asks for the receiver's summary in return.
	SummaryAsks SummaryFlags = 1 << iota
	// SummaryWatches asks to be told promptly whenever the receiver's heads change.
	SummaryWatches
	// SummaryAcks says that Ack is present.
	SummaryAcks
	// SummaryPartial says that the sender has further heads.
	SummaryPartial
)

// MaxSummaryHeads is the most heads in one Summary. A member with more takes them in turn.
const MaxSummaryHeads = 28

// Summary says exactly what its sender has on disk: its heads, and so all that they depend on. It leaves the
// heads out if the receiver has sent the same digest.
//
//	flags[1] | top | floor | digest[8] | ack[4], if flagged | count, IDs
type Summary struct {
	Flags SummaryFlags
	// Top is the greatest height that the sender has, and Floor the height under which its log is not whole.
	Top, Floor uint64
	// Digest is a hash of all the heads.
	Digest uint64
	// Ack is the end of a digest of the receiver's, whose heads the sender has all delivered.
	Ack   uint32
	Heads []wire.ID
}

// Append appends the frame.
func (s *Summary) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(KindSummary), byte(s.Flags)), s.Top), s.Floor)
	if b = binary.BigEndian.AppendUint64(b, s.Digest); s.Flags&SummaryAcks != 0 {
		b = binary.BigEndian.AppendUint32(b, s.Ack)
	}
	return wire.AppendIDs(b, s.Heads)
}

// ReadSummary reads the frame after its kind. It appends the heads to heads.
func ReadSummary(r *wire.Reader, heads []wire.ID) Summary {
	s := Summary{Flags: SummaryFlags(r.Byte()), Top: r.Height(), Floor: r.Height(), Digest: r.Uint64()}
	if s.Flags&SummaryAcks != 0 {
		s.Ack = r.Uint32()
	}
	s.Heads = r.IDs(heads, MaxSummaryHeads)
	return s
}
