package frame

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// KindSweep is the sized frame that holds a Sweep, and KindSwept the one that answers it. Both take the feature link.Sweeps.
const (
	KindSweep Kind = 165
	KindSwept Kind = 166
)

const (
	// MaxSweep bounds the IDs of a Sweep, so that it fits a packet.
	MaxSweep = 32
	// MaxSweepLife is the life with which a sweep begins.
	MaxSweepLife = 3 * time.Second
)

// Sweep asks a neighbour which of some IDs are held by it, or by a member that the sweep reaches through it.
// Its life is in tenths of a second, rounded down.
//
//	token | life | count, IDs
type Sweep struct {
	// Token tells this sweep from all others.
	Token uint64
	Life  time.Duration
	// IDs ascend.
	IDs []wire.ID
}

// Append appends the frame.
func (s Sweep) Append(b []byte) []byte {
	body := binary.AppendUvarint(binary.AppendUvarint(nil, s.Token), uint64(s.Life/lifeUnit))
	return AppendSized(b, KindSweep, wire.AppendIDs(body, s.IDs))
}

// ReadSweep reads the frame's body.
func ReadSweep(r *wire.Reader) Sweep {
	return Sweep{Token: r.Uvarint(), Life: lifeUnit * time.Duration(r.Count(int(MaxSweepLife/lifeUnit))), IDs: r.IDs(nil, MaxSweep)}
}

// Swept answers a Sweep.
//
//	token | held
type Swept struct {
	Token uint64
	// Held has bit i set if some member holds the sweep's ID with index i.
	Held uint64
}

// Append appends the frame.
func (s Swept) Append(b []byte) []byte {
	return AppendSized(b, KindSwept, binary.AppendUvarint(binary.AppendUvarint(nil, s.Token), s.Held))
}

// ReadSwept reads the frame's body.
func ReadSwept(r *wire.Reader) Swept { return Swept{Token: r.Uvarint(), Held: r.Uvarint()} }
