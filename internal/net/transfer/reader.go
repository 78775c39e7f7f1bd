package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

const (
	// maxReordered bounds the bytes that wait in a reader for earlier ones. Beyond half of it, the reader grants only enough
	// credit for repeats, which servers send first.
	maxReordered = 64 << 20
	// A node that is late reads many cells in a row. One request does for all those within grantGap.
	grantGap = time.Millisecond
	// rateMemory is the time over which a reader averages the rate that it reports.
	rateMemory = time.Second
)

// Reader is a node's end of all the streams that it reads. It shares one congestion window among its flows.
type Reader struct {
	room   func() int
	flows  []*Flow
	window window
	// reordered counts the bytes that wait for earlier ones, in all flows.
	reordered int
	due       mono.Time
	// arrivedAt is when the last cell of any flow came, and fullAt the last that found the line full.
	arrivedAt, fullAt mono.Time
	written           flow.Meter
	stats             ReaderStats
	// discarded is what OnDiscard was given, or nil.
	discarded func(bytes int)

	// These are scratch space, which all flows share.
	hungry  []*Flow
	request request
	packet  []byte
	spare   [][]byte
	coders  coders
}

// ReaderStats describes a reader's line, and counts what the reader has done since it started.
type ReaderStats struct {
	// Rate is the bytes a second that were written to sinks lately, and Loss the share of cells that the line loses.
	Rate float64 `json:"rate"`
	Loss float64 `json:"loss"`
	// Window is in cells.
	Window int `json:"window"`
	// Queue is how long recent cells have waited on their way.
	Queue time.Duration `json:"-"`
	// FullAt is when the line was last full, as a standing queue or an overflow showed.
	FullAt mono.Time `json:"-"`
	// Bytes counts those written to sinks, and Duplicate those that arrived twice.
	Bytes     uint64 `json:"bytes"`
	Duplicate uint64 `json:"duplicate"`
	// Cells counts those that arrived, Rebuilt the lost ones that parity replaced, and Requests the requests sent.
	Cells    uint64 `json:"cells"`
	Rebuilt  uint64 `json:"rebuilt"`
	Requests uint64 `json:"requests"`
}

// OnDiscard sets a function that is told of the bytes of streams that arrive and reach no sink: second copies, and those of cancelled streams.
func (r *Reader) OnDiscard(report func(bytes int)) { r.discarded = report }

func (r *Reader) discard(bytes int) {
	if r.discarded != nil && bytes > 0 {
		r.discarded(bytes)
	}
}

// NewReader returns a reader with no flows. Room, unless nil, returns how many more bytes the sinks can take. The reader
// grants no credit beyond that.
func NewReader(room func() int) *Reader {
	return &Reader{room: room, window: newWindow(), due: mono.Never, fullAt: mono.LongAgo}
}

// Stats returns a snapshot.
func (r *Reader) Stats(now mono.Time) ReaderStats {
	stats := r.stats
	stats.Rate, stats.Loss, stats.Window = r.written.Rate(now, rateMemory), r.window.loss.recent, int(r.window.size)
	stats.Queue, stats.FullAt = r.window.queue, r.fullAt
	return stats
}

// Deadline returns when Flush is next due, if no input comes first.
func (r *Reader) Deadline() mono.Time { return r.due }

// Flush shares out the window, and sends the requests that are due.
func (r *Reader) Flush(now mono.Time) {
	r.due, r.hungry = mono.Never, r.hungry[:0]
	if len(r.flows) == 0 {
		return
	}
	limit, reading, demand := r.limit(), 0, 0.0
	free, overdue := limit, false
	for _, f := range r.flows {
		f.judge(now)
		if len(f.reads) > 0 {
			reading++
		}
		if f.hungry(now) {
			r.hungry, free, demand = append(r.hungry, f), free-f.outstanding(), demand+f.usable
			overdue = overdue || f.repeats > 0
		}
	}
	r.window.binding = len(r.hungry) == 0 || limit == r.window.credit() && demand >= r.window.size && !overdue

	// Flows that cannot use an equal share leave the rest to the others.
	slices.SortStableFunc(r.hungry, func(a, b *Flow) int { return cmp.Compare(a.usable, b.usable) })
	left := limit
	for i, f := range r.hungry {
		others := len(r.hungry) - i
		f.share = max(min(withSlack(f.usable), (left+others-1)/others), 1)
		left -= f.share
	}
	// If the window is too small for all, the flow that has waited longest for credit goes first.
	slices.SortStableFunc(r.hungry, func(a, b *Flow) int { return cmp.Compare(a.grantedAt, b.grantedAt) })
	for _, f := range r.hungry {
		outstanding := f.outstanding()
		more := max(min(f.share-outstanding, free), 0)
		worthwhile := more >= f.step() || more > 0 && outstanding == 0
		if nextAt := f.grantedAt.Add(grantGap); worthwhile && now < nextAt && more < longestStep {
			worthwhile, r.due = false, min(r.due, nextAt)
		}
		if worthwhile || f.reportDue(now) {
			f.grant(now, min(outstanding+more, f.share), f.share)
			free -= more
		}
	}
	for _, f := range r.flows {
		if !slices.Contains(r.hungry, f) {
			f.stand(now, min(limit, max(limit/max(reading, 1), leastStanding, int(f.usable))))
		}
		r.due = min(r.due, f.deadline(now))
	}
}

// limit returns how many cells may be on their way.
func (r *Reader) limit() int {
	room := math.MaxInt
	if r.room != nil {
		room = r.room()
	}
	if room <= 0 {
		return 0
	}
	cells := (min(room, maxReordered/2) - r.reordered) / cellRoom
	return min(max(cells, leastWindow), r.window.credit())
}

// buffer returns a copy of a chunk's bytes. The reader keeps the buffers of full cells for reuse while any stream has a gap.
func (r *Reader) buffer(bytes []byte) (buffer []byte) {
	switch n := len(r.spare); {
	case len(bytes) < cellRoom/2:
		buffer = make([]byte, 0, max(len(bytes), 64))
	case n > 0:
		buffer, r.spare = r.spare[n-1], r.spare[:n-1]
	default:
		buffer = make([]byte, 0, cellRoom)
	}
	r.reordered += cap(buffer)
	return append(buffer, bytes...)
}

func (r *Reader) recycle(buffer []byte) {
	r.reordered -= cap(buffer)
	if cap(buffer) == cellRoom {
		r.spare = append(r.spare, buffer[:0])
	}
	if keep := int(r.window.size); r.reordered == 0 && len(r.spare) > keep {
		r.spare = slices.Clone(r.spare[:keep])
	}
}
