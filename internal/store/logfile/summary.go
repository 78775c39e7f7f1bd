package logfile

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// The log is cut into segments. Open scans the last one and lookups keep it in memory, so these limits
// bound both: about 30 ms and 2 MB.
const (
	SegmentBytes   = 8 << 20
	SegmentRecords = 8192
)

const (
	LogSuffix   = ".log"
	IndexSuffix = ".idx"
)

// Summary is what the manifest says of a segment.
type Summary struct {
	Number     uint64
	Start, End State
	Size       int64 // of the log file
	Records    int
	Messages   int // entries that came in packed bundles
	Posts      int // entries that have a tag
	// No bundle is outside [LowBundle, High], and no message outside [low, high].
	Low, LowBundle, High uint64
	// Oldest and Newest date its first and last records, in Unix seconds by the wall clock as it is set now.
	// The manifest leaves out oldest, which is then zero until it is needed.
	Oldest, Newest int64
	// Arrived is its last record's time of arrival, in milliseconds. The manifest leaves it out.
	Arrived int64
}

// Full reports whether g has all the records or entries that it may. Damage can truncate the last segment
// but not a sealed one, so a long log keeps at most about half of its entries in the last.
func (g *Summary) Full() bool {
	before := g.Start.Last.Index
	return g.Records >= SegmentRecords || g.End.Last.Index-before >= max(SegmentRecords, before)
}

// NearlyFull reports whether g has that share of the bytes or entries that it may.
func (g *Summary) NearlyFull(share float64) bool {
	before := g.Start.Last.Index
	return float64(g.Size) >= share*SegmentBytes || float64(g.End.Last.Index-before) >= share*float64(max(SegmentRecords, before))
}

// Origin is where a log starts.
type Origin struct {
	Number uint64
	Start  State
}

func (o Origin) Append(b []byte) []byte { return o.Start.Append(binary.AppendUvarint(b, o.Number)) }

func ReadOrigin(r *wire.Reader) Origin { return Origin{r.Uvarint(), ReadState(r)} }

// LogMarkValues counts the values in a log's mark: size, index, chain, oldest and newest.
const LogMarkValues = 5

// markArrived is set in newest if that is the last record's arrival, in milliseconds.
const markArrived = 1 << 63

// ParseNewest returns the seconds in the last value of a mark, and the last record's arrival if it has that.
func ParseNewest(value uint64) (newest, arrived int64) {
	if value&markArrived == 0 {
		return int64(value), 0
	}
	arrived = int64(value &^ markArrived)
	return MilliOf(arrived) / 1000, arrived
}

func (g *Summary) Mark() []uint64 {
	newest := uint64(max(0, g.Newest))
	if g.Arrived != 0 {
		newest = markArrived | uint64(g.Arrived)
	}
	return []uint64{uint64(g.Size), g.End.Last.Index, g.End.Chain, uint64(g.Oldest), newest}
}

func (g *Summary) Origin() Origin { return Origin{g.Number, g.Start} }

func (g *Summary) Next() Origin { return Origin{g.Number + 1, g.End} }
