package judge

import (
	"math"
	"math/bits"
	"slices"

	"kestrel.example/skein/lab/report"
)

// never is the time of what did not happen, and the length of an endless wait.
const never = math.MaxInt64

const (
	fineBits   = 8 // 256 buckets an octave: 0.4% wide
	coarseBits = 5 // 3% wide, for the timeline, of which each machine sends many
)

// histogram counts values that are not negative in buckets of equal relative width. Histograms can be
// merged in any order with the same result. The zero value is empty and fine.
type histogram struct {
	Coarse         bool
	First          int // the bucket that Counts begins with
	Counts         []uint64
	Total, Endless uint64
	Max            int64 // of the values that are not endless
}

func (h *histogram) precision() int {
	if h.Coarse {
		return coarseBits
	}
	return fineBits
}

func (h *histogram) add(value int64, times uint64) {
	h.Total += times
	if value == never {
		h.Endless += times
		return
	}
	value = max(value, 0) // clocks of different machines may disagree a little
	h.Max = max(h.Max, value)
	precision := h.precision()
	shift := max(bits.Len64(uint64(value))-precision-1, 0)
	bucket := shift<<precision + int(value>>shift)
	if uint(bucket-h.First) >= uint(len(h.Counts)) {
		h.cover(bucket)
	}
	h.Counts[bucket-h.First] += times
}

func (h *histogram) cover(bucket int) {
	if len(h.Counts) == 0 {
		h.First = bucket
	}
	if bucket < h.First {
		first := bucket &^ 63 // leaves room, so that a falling series does not move the counts each time
		h.Counts, h.First = slices.Insert(h.Counts, 0, make([]uint64, h.First-first)...), first
	}
	h.Counts = append(h.Counts, make([]uint64, max(bucket-h.First+1-len(h.Counts), 0))...)
}

func (h *histogram) merge(other *histogram) {
	h.Total, h.Endless, h.Max = h.Total+other.Total, h.Endless+other.Endless, max(h.Max, other.Max)
	if len(other.Counts) == 0 {
		return
	}
	h.cover(other.First)
	h.cover(other.First + len(other.Counts) - 1)
	for i, count := range other.Counts {
		h.Counts[other.First-h.First+i] += count
	}
}

func (h *histogram) reset() { *h = histogram{Coarse: h.Coarse, Counts: h.Counts[:0]} }

// quantile returns the top of the bucket that holds the value of the given rank, in thousandths.
func (h *histogram) quantile(thousandths uint64) int64 {
	if h.Total == 0 {
		return 0
	}
	rank, seen := max((h.Total*thousandths+999)/1000, 1), uint64(0)
	for i, count := range h.Counts {
		if seen += count; seen >= rank {
			bucket := h.First + i
			shift := max(bucket>>h.precision()-1, 0)
			return min(int64(bucket-shift<<h.precision()+1)<<shift-1, h.Max)
		}
	}
	return never
}

// figure is quantile in the given unit.
func (h *histogram) figure(thousandths uint64, unit float64) report.Figure {
	value := h.quantile(thousandths)
	if value == never {
		return report.Endless
	}
	return report.Figure(float64(value) / unit)
}

func (h *histogram) spread(unit float64) report.Spread {
	return report.Spread{
		Count: h.Total, P50: h.figure(500, unit), P99: h.figure(990, unit), P999: h.figure(999, unit), Max: h.figure(1000, unit),
	}
}
