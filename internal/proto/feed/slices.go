package feed

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// One holder may be slower than the reader's line. The reader then cuts its backlog into slices, reads those from several
// holders at once, and hands them to the member in their order.
//
// Slices are cut at heights. The slice from 100 to 140 begins at a holder's first record above 100, and ends before its
// first record above 140. Holders of a packer's chain agree on what lies between. Where they do not, a bundle comes twice, or
// leaves a gap. So the cuts say only where to read, as any position does.

const (
	// A holder has slicesEach at a time, so it goes on with one while the request for the next is on its way.
	slicesEach = 2
	// A slice is meant to take sliceTime, or sliceTrips round trips if that is longer.
	sliceTime, sliceTrips = 400 * time.Millisecond, 4
	// The first slice spans firstSpan heights. After that a holder's span follows its speed, by a factor of up to spanGrowth for each slice.
	firstSpan, leastSpan, maxSpan, spanGrowth = 16, 2, 1 << 16, 4
	// The reader uses a further holder for each cellsEach of its window, up to maxWidth. A sleep loses the slices after the
	// first, so a thin line must not be shared among many.
	cellsEach, maxWidth = 8, 6
	// No slice is cut while there are slicesAhead for each holder, or while a node's slices hold aheadBytes that wait for an earlier one.
	slicesAhead, aheadBytes = 6, 4 << 20
	// maxRepairs is how many holders in a row are asked for what a slice has left out, before the keepers are.
	maxRepairs = 2
)

// slicing is the state of a reader that reads slices. It has none otherwise.
type slicing struct {
	// slices holds those that the member has yet to get, in order. Only the first one hands it bundles.
	slices []*slice
	// The slices so far end at the height cut, and the member has been handed them up to the height handed. It has taken them up to taken.
	cut, handed, taken uint64
	// Some holder's log is known to go beyond the height proved. Complete is true once the last slice has reached the end of one.
	proved   uint64
	complete bool
	// span is that of the holder which has last ended a slice. A new holder begins with it.
	span uint64
	// repairs counts those since the member last had all that it was handed.
	repairs int
}

// slice is a run of a log. Its last record precedes the first one above the height through.
type slice struct {
	// It begins after the record after, or if that is zero at the first record above the height above.
	after          wire.ID
	above, through uint64
	// read is nil while no holder has the slice, and once it is whole.
	read  *read
	whole bool
	// batches holds what has come and waits for an earlier slice, of so many bytes.
	batches []*batch
	bytes   int
}

// Slicing reports whether the reader is reading slices.
func (r *Reader) Slicing() bool { return r.cut > 0 }

// width returns from how many holders the line can take slices at once.
func (r *Reader) width(now mono.Time) int {
	return min(1+r.config.Sessions.Line(now).Window/cellsEach, maxWidth)
}

// goal returns the greatest height that a keeper has named.
func (r *Reader) goal() (height uint64) {
	for _, h := range r.keepers {
		height = max(height, topOf(h.heads))
	}
	return height
}

// beginSlices replaces the present read.
func (r *Reader) beginSlices(now mono.Time) {
	r.closeRead()
	r.slicing = slicing{cut: max(r.config.Member.Top(), r.config.Member.FetchFrom(), 1), span: firstSpan}
	r.waits, r.starved = false, false
	r.tickSlices(now)
}

// endSlices drops what the member has not been handed, and forgets the helpers. Those offer again.
func (r *Reader) endSlices() {
	if !r.Slicing() {
		return
	}
	r.dropSlices(0)
	r.slicing, r.helpers = slicing{}, nil
}

// dropSlices keeps only so many.
func (r *Reader) dropSlices(kept int) {
	for _, s := range r.slices[kept:] {
		r.release(s)
		r.config.Intake.ahead -= s.bytes
	}
	r.slices = r.slices[:kept]
}

// tickSlices hands over what has come in order, and keeps the holders at work.
func (r *Reader) tickSlices(now mono.Time) {
	for _, s := range r.slices {
		if d := s.read; d != nil && (r.failing(d.holder) || now.Sub(d.holder.heardAt) >= max(slowHolder, 2*r.sliceTime()) && r.config.Intake.Room() > 0) {
			r.dropHolder(d.holder)
			d.holder.restUntil = now.Add(refusedRest)
		}
	}
	if !r.repairSlices() {
		r.endSlices()
		return
	}
	r.handOver()
	r.assignSlices(now)
	reading := slices.ContainsFunc(r.slices, func(s *slice) bool { return s.read != nil })
	if !reading && !r.Verifying() && (len(r.helpers) == 0 || r.complete && len(r.slices) == 0) {
		for _, h := range r.keepers {
			if h.busy && r.handed >= r.goal() { // what is left is probably short enough for a busy keeper
				h.restUntil = 0
			}
		}
		r.endSlices()
	}
}

// repairSlices puts a slice first that asks for what the earlier ones have left out, if the member has had to park
// their last bundle. It reports false if that has been tried in vain.
func (r *Reader) repairSlices() bool {
	if r.config.Member.Top() >= r.taken || len(r.gaps()) == 0 {
		r.repairs = 0
	} else if (len(r.slices) == 0 || r.slices[0].through > r.handed) && (r.repairs == 0 || !r.Verifying()) {
		r.slices, r.repairs = slices.Insert(r.slices, 0, &slice{above: r.handed, through: r.handed}), r.repairs+1
	}
	return r.repairs <= maxRepairs
}

// handOver queues the batches of the first slice, and of those after it once it is whole. While the member parks what it
// takes, it gets only a repair.
func (r *Reader) handOver() {
	for len(r.slices) > 0 {
		s := r.slices[0]
		if r.repairs > 0 && s.through > r.handed {
			break
		}
		for _, b := range s.batches {
			r.queue, r.handed = append(r.queue, b), max(r.handed, b.reached)
		}
		r.config.Intake.ahead -= s.bytes
		r.config.Intake.queued += s.bytes
		if s.batches, s.bytes = nil, 0; !s.whole {
			break
		}
		r.slices = r.slices[1:]
	}
	r.takeNext()
}

// assignSlices gives a slice to each holder that has room for one, in turn.
func (r *Reader) assignSlices(now mono.Time) {
	holders, width := r.slicers(now), r.width(now)
	working := 0
	for _, h := range holders {
		working += min(h.slices, 1)
	}
	for held := range slicesEach {
		for _, h := range holders {
			if h.slices != held || held == 0 && working >= width || held > 0 && h.span == 0 {
				continue
			}
			if s := r.sliceFor(now, h, max(working, len(r.helpers))); s != nil {
				r.openSlice(now, h, s)
				working += 1 - held
			}
		}
	}
}

// slicers returns the holders that may be asked for a slice, or have one.
func (r *Reader) slicers(now mono.Time) []*holder {
	idle := func(h *holder) bool {
		return h.slices == 0 && (now < h.restUntil || h.dismissed || r.failing(h) || !h.helper && topOf(h.heads) <= r.handed)
	}
	return slices.DeleteFunc(slices.Concat(r.helpers, r.keepers), idle)
}

// sliceFor returns the earliest slice that lacks a holder, or else a new one. Failing that, an idle holder takes over from a late one.
func (r *Reader) sliceFor(now mono.Time, h *holder, holders int) *slice {
	if now < h.restUntil {
		return nil
	}
	for i, s := range r.slices {
		if s.read == nil && !s.whole && (i > 0 || r.mayBeginAtPosition(s)) {
			return s
		}
	}
	holders = max(holders, 1)
	if r.cutsMore() && len(r.slices) < slicesAhead*holders && (r.config.Intake.ahead < aheadBytes || len(r.slices) == 0) {
		if len(r.slices) == 0 && r.handed == 0 && r.Verifying() {
			return nil
		}
		return r.cutSlice(cmp.Or(h.span, r.span), holders)
	}
	for _, s := range r.slices {
		if d := s.read; d != nil && h.slices == 0 && h.span > 0 && now.Sub(d.openedAt) > r.sliceTime() {
			d.holder.span = max(d.holder.span/spanGrowth, leastSpan)
			r.release(s)
			return s
		}
	}
	return nil
}

// mayBeginAtPosition reports whether the first slice can be asked for. Until some of it has come, it begins at the member's position.
func (r *Reader) mayBeginAtPosition(s *slice) bool { return s.after != (wire.ID{}) || !r.Verifying() }

// horizon returns the height at which the holders' logs are expected to end. They have grown since the keepers named their heads.
func (r *Reader) horizon() uint64 {
	goal := r.goal()
	return goal + spanGrowth*(max(r.proved, goal)-goal)
}

func (r *Reader) cutsMore() bool { return !r.complete && (r.cut <= r.horizon() || len(r.slices) == 0) }

// cutSlice appends a slice. The last ones are short, so that all holders end together.
func (r *Reader) cutSlice(span uint64, holders int) *slice {
	left := r.horizon() - min(r.cut, r.horizon())
	span = min(span, max(left/uint64(holders*slicesEach), span/2, leastSpan))
	s := &slice{above: r.cut, through: min(r.cut+span, wire.MaxHeight)}
	r.slices, r.cut = append(r.slices, s), s.through
	return s
}

func (r *Reader) sliceTime() time.Duration {
	return max(sliceTime, sliceTrips*r.config.Sessions.Trip())
}

func (r *Reader) openSlice(now mono.Time, h *holder, s *slice) {
	d := r.newRead(now, h)
	q := Request{Top: s.above, Floor: r.config.Member.FetchFrom(), After: s.after}
	if s == r.slices[0] && !r.Verifying() {
		gaps := r.gaps()
		q = r.requestFor(d, gaps, gaps)
	}
	if h.slices == 0 {
		h.heardAt = now
	}
	q.Through, q.Once = s.through, true
	d.slice, d.top, s.read, h.slices, h.busy = s, min(s.above, s.through), d, h.slices+1, false
	r.call(now, d, &q)
}

// release ends the read of a slice, if it has one. Another holder can go on from what has come.
func (r *Reader) release(s *slice) {
	d := s.read
	if d == nil {
		return
	}
	r.config.Sessions.Cancel(d.call)
	d.storePartial()
	s.read, d.holder.slices = nil, d.holder.slices-1
}

// dropHolder takes its slices from a holder, and forgets a helper.
func (r *Reader) dropHolder(h *holder) {
	for _, s := range r.slices {
		if s.read != nil && s.read.holder == h {
			r.release(s)
		}
	}
	r.helpers = slices.DeleteFunc(r.helpers, func(other *holder) bool { return other == h })
}

// sliceEnded takes the end of a slice's stream. A holder whose log has ended in the slice has nothing more to give.
func (r *Reader) sliceEnded(now mono.Time, d *read, err error) {
	s, h := d.slice, d.holder
	r.release(s)
	switch {
	case err != nil || d.atEnd && s.above < min(s.through, r.goal()):
		r.dropHolder(h)
		h.restUntil = now.Add(refusedRest)
	case d.atEnd && s.above >= r.goal():
		s.whole, r.complete = true, true
		r.dropSlices(slices.Index(r.slices, s) + 1)
	default:
		took, span := max(now.Sub(d.openedAt), r.sliceTime()/spanGrowth), cmp.Or(h.span, r.span)
		fitting := float64(s.through-d.top) * r.sliceTime().Seconds() / took.Seconds()
		h.span = min(max(uint64(fitting), span/2, leastSpan), span*spanGrowth, maxSpan)
		s.whole, r.span, r.proved = true, h.span, max(r.proved, min(s.above, s.through))
	}
}
