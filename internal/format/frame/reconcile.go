package frame

import (
	"bytes"
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// The frames that find out which bundles a neighbour has and this member lacks.
const (
	KindCompare Kind = 6
	KindVerdict Kind = 7
)

// Span is the IDs from From up to, and not including, To.
//
//	bound  height | length, hash without its trailing zeros
type Span struct{ From, To wire.ID }

func (s Span) append(b []byte) []byte { return appendBound(appendBound(b, s.From), s.To) }

func appendBound(b []byte, id wire.ID) []byte {
	hash := bytes.TrimRight(id.Hash[:], "\x00")
	return append(append(binary.AppendUvarint(b, id.Height), byte(len(hash))), hash...)
}

func readSpan(r *wire.Reader) Span {
	s := Span{readBound(r), readBound(r)}
	if s.From.Compare(s.To) >= 0 {
		r.Fail()
	}
	return s
}

func readBound(r *wire.Reader) wire.ID {
	id := wire.ID{Height: r.Uvarint()}
	copy(id.Hash[:], r.Bytes(r.Count(wire.HashSize)))
	return id
}

// Range describes the bundles that its sender has in a span.
//
//	bound | bound | count | sum[8], unless count is 0
type Range struct {
	Span
	Count int
	Sum   uint64
}

const (
	// MaxRanges is the most ranges in a Compare, and MaxPages the most pages that it may ask for.
	MaxRanges, MaxPages = 14, 48
	// MaxCount is the greatest count of a Range.
	MaxCount = 1 << 14
	// PageSize is the most IDs in a Verdict: what fits one packet.
	PageSize = 44
	// MaxRise is the most heights between two IDs of a Verdict.
	MaxRise = 1<<14 - 1
)

// Compare asks how the receiver's bundles differ from the sender's, in ascending ranges.
//
//	serial[1] | pages | count, ranges
type Compare struct {
	Serial uint8
	// Pages is how many times PageSize IDs the reply may list.
	Pages  int
	Ranges []Range
}

// Append appends the frame.
func (c Compare) Append(b []byte) []byte {
	b = append(b, byte(KindCompare), c.Serial, byte(c.Pages), byte(len(c.Ranges)))
	for _, r := range c.Ranges {
		if b = binary.AppendUvarint(r.append(b), uint64(r.Count)); r.Count > 0 {
			b = binary.BigEndian.AppendUint64(b, r.Sum)
		}
	}
	return b
}

// ReadCompare reads the frame after its kind.
func ReadCompare(r *wire.Reader) Compare {
	c := Compare{r.Byte(), r.Count(MaxPages), make([]Range, r.Count(MaxRanges))}
	for i := range c.Ranges {
		if c.Ranges[i] = (Range{Span: readSpan(r), Count: r.Count(MaxCount)}); c.Ranges[i].Count > 0 {
			c.Ranges[i].Sum = r.Uint64()
		}
	}
	return c
}

// VerdictFlags qualify a Verdict.
type VerdictFlags uint8

const (
	// VerdictSplit says that the span differs, and is too full to list.
	VerdictSplit VerdictFlags = 1 << iota
	// VerdictLast marks the last Verdict of a reply.
	VerdictLast
)

// Verdict answers for one span of a Compare. Unless it is to be split, the sender has nothing in the span that
// the receiver lacks, except perhaps IDs.
//
//	serial[1] | flags[1] | bound | bound | count, { rise in height | hash[20] }
type Verdict struct {
	Serial uint8
	Flags  VerdictFlags
	Span
	IDs []wire.ID
}

// Append appends the frame.
func (v Verdict) Append(b []byte) []byte {
	b = append(v.append(append(b, byte(KindVerdict), v.Serial, byte(v.Flags))), byte(len(v.IDs)))
	height := v.From.Height
	for _, id := range v.IDs {
		b, height = wire.AppendID(b, wire.ID{Height: id.Height - height, Hash: id.Hash}), id.Height
	}
	return b
}

// ReadVerdict reads the frame after its kind.
func ReadVerdict(r *wire.Reader) Verdict {
	v := Verdict{r.Byte(), VerdictFlags(r.Byte()), readSpan(r), make([]wire.ID, r.Count(PageSize))}
	last := v.From
	for i := range v.IDs {
		id := r.ID()
		if id.Height += last.Height; id.Compare(v.To) >= 0 || id.Compare(last) < 0 {
			r.Fail()
		}
		v.IDs[i], last = id, id
	}
	return v
}
