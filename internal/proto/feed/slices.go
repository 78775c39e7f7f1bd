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
//
// The last slice has no end. It is asked for while the others are still on their way, and it then becomes the reader's
// standing read. So a reader that has got its backlog also has all that was sent meanwhile.

const (
	// A holder has slicesEach at a time, so it goes on with one while the request for the next is on its way.
	slicesEach = 3
	// A slice is meant to take sliceTime, or sliceTrips round trips if that is longer.
	sliceTime, sliceTrips = 600 * time.Millisecond, 6
	// The first slice spans firstSpan heights. After that a holder's span follows its speed, by a factor of up to spanGrowth for each slice.
	firstSpan, leastSpan, maxSpan, spanGrowth = 8, 1, 1 << 16, 4
	// The reader has one slice on its way for each cellsEach of its window. A sleep loses the slices after the
	// first, so a thin line must not be shared among many.
	cellsEach = 8
	// No slice is cut while there are slicesAhead for each holder, or while a node's slices hold aheadBytes that wait for an earlier one.
	slicesAhead, aheadBytes = 8, 4 << 20
	// maxRepairs is how many holders in a row are asked for what a slice has left out, before the keepers are.
	maxRepairs = 2
	// A keeper gets no slice of the last keepersLead heights, if helpers can send those.
	keepersLead = 32
	// maxTakeovers is how often a slice may pass from a late holder to an idle one.
	maxTakeovers = 3
	// A keeper that is too busy for a slice is left alone for sliceRest, while there are other holders.
	sliceRest = 4 * longRest
)

// slicing is the state of a reader that reads slices. It has none otherwise.
type slicing struct {
	// slices holds those that the member has yet to get, in order. Only the first one hands it bundles.
	slices []*slice
	// The slices so far end at the height cut, and the member has been handed them up to the height handed. It has taken them up to taken.
	cut, handed, taken uint64
	// complete is true once the last slice is cut.
	complete bool
	// span is that of the holder which has last ended a slice. A new holder begins with it.
	span uint64
	// shunned holds the helpers that were late with their first slice.
	shunned []wire.Key
	// repairs counts those since the member last had all that it was handed.
	repairs int
	// trial outlasts the slices.
	trial trial
}

// slice is a run of a log. Its last record precedes the first one above the height through.
type slice struct {
	// It begins at the first record above the height above.
	above, through uint64
	// after is the last record that is known to have come, or zero, and reached the greatest height among those.
	after   wire.ID
	reached uint64
	// takeovers counts how often it was taken from a holder that was late, and silences from one that was silent.
	takeovers, silences int
	// read is nil while no holder has the slice, and once it is whole.
	read  *read
	whole bool
	// triedMirror is true once the last slice has been asked of a mirror, which may refuse it.
	triedMirror bool
	// batches holds what has come and waits for an earlier slice, of so many bytes.
	batches []*batch
	bytes   int
}

// Slicing reports whether the reader is reading slices.
func (r *Reader) Slicing() bool { return r.cut > 0 }

// Cut returns the height above which a further holder would be asked for slices.
func (r *Reader) Cut() uint64 {
	return max(r.cut, r.config.Member.Top(), r.config.Member.FetchFrom(), 1)
}

// width returns how many slices the line can take at once. With only one, a holder's thin uplink would pass for a thin line.
// Two thin uplinks can too, so it widens while the slices go on bringing too little.
func (r *Reader) width(now mono.Time) int {
	return max(r.config.Sessions.Line(now).Window/cellsEach, min(2*r.trial.misses, maxHelpers), 2)
}

// goal returns the greatest height that a keeper has named.
func (r *Reader) goal() uint64 {
	height := r.keepersTop
	for _, h := range r.keepers {
		height = max(height, topOf(h.heads))
	}
	return height
}

// beginSlices replaces the present read.
func (r *Reader) beginSlices(now mono.Time) {
	r.beginTrial(now)
	r.closeRead()
	r.slicing = slicing{cut: r.Cut(), span: firstSpan, trial: r.trial}
	r.waits, r.starved = false, false
	r.tickSlices(now)
}

// endSlices drops what the member has not been handed, and forgets the helpers. Those offer again.
func (r *Reader) endSlices() {
	if !r.Slicing() {
		return
	}
	r.dropSlices(0)
	for _, h := range slices.Concat(r.keepers, r.mirrors) {
		if h.busy && h.openedAt != 0 {
			h.restUntil = min(h.restUntil, h.openedAt.Add(longRest))
		}
	}
	r.slicing, r.helpers = slicing{trial: r.trial}, nil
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
		d := s.read
		if d == nil {
			continue
		}
		if !r.failing(d.holder) {
			if now < r.overdueAt(now, d) {
				continue
			}
			s.silences++
		}
		r.dropHolder(d.holder)
		d.holder.restUntil = now.Add(refusedRest)
	}
	if !r.repairSlices() {
		r.pauseSlicing(now)
		r.endSlices()
		return
	}
	if r.read != nil && r.read.flows {
		r.returnToKeeper(now)
		return
	}
	r.judgeSlices(now)
	if r.handOver(now); r.standsFirst() && !r.Verifying() && r.repairs == 0 {
		r.promote(now)
		return
	}
	r.assignSlices(now)
	reading := len(r.slices) > 0 && r.slices[0].read != nil
	if !reading && !r.Verifying() && (len(r.helpers) == 0 || r.complete && len(r.slices) == 0) {
		for _, h := range slices.Concat(r.keepers, r.mirrors) {
			if h.busy && r.complete && r.handed > 0 {
				h.restUntil = 0 // what is left is probably short enough for a busy keeper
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

// standsFirst reports whether the first slice is a standing read that has had bytes.
func (r *Reader) standsFirst() bool {
	if len(r.slices) == 0 {
		return false
	}
	d := r.slices[0].read
	return d != nil && !d.once && d.heardAt > d.openedAt
}

// promote ends the slicing, and makes the first slice the reader's read.
func (r *Reader) promote(now mono.Time) {
	s := r.slices[0]
	d := s.read
	r.closeRead()
	r.queueBatches(now, s)
	d.slice, s.read, d.holder.slices = nil, nil, d.holder.slices-1
	r.endSlices()
	r.read, d.holder.asked = d, map[wire.ID]bool{}
	d.openedAt, d.earlier, d.later = now, r.tallyNow(now), r.tallyNow(now) // it is judged from now on
	r.takeNext()
}

func (r *Reader) queueBatches(now mono.Time, s *slice) {
	for _, b := range s.batches {
		b.at = now // it has waited for other slices, not for the CPU
		r.queue, r.handed = append(r.queue, b), max(r.handed, b.reached)
	}
	r.config.Intake.ahead -= s.bytes
	r.config.Intake.queued += s.bytes
	r.trial.handed += s.bytes
	s.batches, s.bytes = nil, 0
}

// handOver queues the batches of the first slice, and of those after it once it is whole. While the member parks what it
// takes, it gets only a repair.
func (r *Reader) handOver(now mono.Time) {
	for len(r.slices) > 0 {
		s := r.slices[0]
		if r.repairs > 0 && s.through > r.handed || r.standsFirst() {
			break
		}
		if r.queueBatches(now, s); !s.whole {
			break
		}
		r.slices = r.slices[1:]
	}
	r.takeNext()
}

// assignSlices gives a slice to each holder that has room for one, in turn.
func (r *Reader) assignSlices(now mono.Time) {
	holders, room := r.slicers(now), r.width(now)
	for _, s := range r.slices {
		if s.read != nil {
			room--
		}
	}
	for held := range slicesEach {
		for _, h := range holders {
			unreached := h.span == 0 && h.heardAt <= h.openedAt
			if h.slices != held || held > 0 && unreached || now < h.restUntil {
				continue
			}
			s := r.takeOver(now, h)
			if s == nil && room > 0 {
				s, room = r.sliceFor(max(len(r.helpers), 1), cmp.Or(h.span, r.span)), room-1
			}
			if s != nil {
				r.openSlice(now, r.holderFor(now, s, h), s)
			}
		}
	}
}

// holderFor returns h for any slice but the last. That goes to the mirror that the reader is to follow, or else to the helper which is furthest on.
func (r *Reader) holderFor(now mono.Time, s *slice, h *holder) *holder {
	if s.through != wire.MaxHeight {
		return h
	}
	if mirror := r.mirrorToStandAt(now); mirror != nil && !s.triedMirror {
		s.triedMirror = true
		return mirror
	}
	for _, other := range r.helpers {
		if other.top > 0 && (!h.helper || other.top > h.top) {
			h = other
		}
	}
	return h
}

// mirrorToStandAt returns the mirror to ask for the last slice in a busy crowd, or nil. A reader that is to follow a keeper would get the
// stream later from a helper, and would have to move after all.
func (r *Reader) mirrorToStandAt(now mono.Time) *holder {
	if r.approach.since == 0 || !r.Roomy && !r.Leaf {
		return nil
	}
	for _, h := range r.mirrors {
		if (now >= h.restUntil || h.busy) && !r.failing(h) { // that slice is short enough for a busy one
			return h
		}
	}
	return nil
}

// slicers returns the holders that may be asked for a slice. A busy keeper would admit the last few as short reads, and send them late.
func (r *Reader) slicers(now mono.Time) []*holder {
	nearEnd := len(r.helpers) > 1 && r.cut+keepersLead > r.lastSliceFrom()
	unfit := func(h *holder) bool {
		return now < h.restUntil || h.dismissed || r.failing(h) || !h.helper && (nearEnd || topOf(h.heads) <= r.handed)
	}
	holders := slices.DeleteFunc(slices.Concat(r.helpers, r.mirrors, r.keepers), unfit)
	if r.repairs > 1 { // another holder gets the second try
		slices.Reverse(holders)
	}
	return holders
}

// sliceFor returns the earliest slice that lacks a holder, or else a new one of up to span heights, or nil.
func (r *Reader) sliceFor(holders int, span uint64) *slice {
	for i, s := range r.slices {
		if s.read == nil && !s.whole && (i > 0 || r.mayBeginAtPosition(s)) {
			return s
		}
	}
	if !r.complete && len(r.slices) < slicesAhead*holders && (r.config.Intake.ahead < aheadBytes || len(r.slices) == 0) {
		if len(r.slices) == 0 && r.handed == 0 && r.Verifying() {
			return nil
		}
		return r.cutSlice(span, holders)
	}
	return nil
}

// takeOver returns a slice that it has taken from a late holder, for h, or nil.
func (r *Reader) takeOver(now mono.Time, h *holder) *slice {
	for _, s := range r.slices {
		if d := s.read; d != nil && d.holder != h && (h.span > 2*cmp.Or(d.holder.span, firstSpan) || h.helper && h.slices == 0 && !r.hasQueue(now)) && r.isLate(now, d) {
			d.holder.span, d.holder.restUntil, s.takeovers = d.holder.span/spanGrowth, now.Add(refusedRest), s.takeovers+1
			if r.release(s); d.holder.span == 0 { // it has never kept up
				r.dropHolder(d.holder)
				r.shunned = append(r.shunned, d.holder.Key)
			}
			return s
		}
	}
	return nil
}

// isLate reports whether a slice has taken much longer than its span should. It may simply be large, so each further holder gets twice the time.
func (r *Reader) isLate(now mono.Time, d *read) bool {
	s := d.slice
	part := min(float64(s.through-d.top)/float64(cmp.Or(d.holder.span, 1)), 1)
	if s.through == d.top || d.holder.span == 0 { // a repair, or a first slice
		part = 1
	}
	due := mono.Seconds(r.sliceTime().Seconds() * (part + 0.5))
	return d.once && s.takeovers < maxTakeovers && now.Sub(d.openedAt) > due<<s.takeovers
}

// mayBeginAtPosition reports whether the first slice can be asked for. Until some of it has come, it begins at the member's position.
func (r *Reader) mayBeginAtPosition(s *slice) bool { return s.after != (wire.ID{}) || !r.Verifying() }

// lastSliceFrom returns the height at which the last slice begins. That is the top of the logs that are up to date, which have grown since
// the keepers named their heads. It takes the lowest of those tops, so that any of the holders can send any slice.
func (r *Reader) lastSliceFrom() uint64 {
	highest := r.goal()
	for _, h := range r.helpers {
		highest = max(highest, h.top)
	}
	height := highest
	for _, h := range r.helpers {
		if h.top > 0 && h.top+firstSpan >= highest {
			height = min(height, h.top)
		}
	}
	return height
}

// cutSlice appends a slice, and returns the one to ask for next. Once a slice for each holder covers the rest, it cuts all of those,
// so that the holders end together. The last goes first, since it follows the log while the others come.
func (r *Reader) cutSlice(span uint64, holders int) *slice {
	add := func(through uint64) *slice {
		s := &slice{above: r.cut, through: through}
		r.slices, r.cut = append(r.slices, s), through
		return s
	}
	end := max(r.lastSliceFrom(), r.cut)
	if end-r.cut > span*uint64(holders) {
		return add(r.cut + span)
	}
	span = max((end-r.cut)/uint64(holders), span/2, leastSpan)
	for r.cut+span/2 < end {
		add(min(r.cut+span, end))
	}
	r.complete = true
	last := add(wire.MaxHeight)
	if r.slices[0].read == nil && !r.slices[0].whole { // a read from the member's position is the most urgent
		return r.slices[0]
	}
	return last
}

func (r *Reader) sliceTime() time.Duration {
	return max(sliceTime, sliceTrips*r.config.Sessions.Trip())
}

func (r *Reader) openSlice(now mono.Time, h *holder, s *slice) {
	d := r.newRead(now, h)
	q := Request{Top: s.above, Floor: r.config.Member.FetchFrom(), After: s.after}
	if s == r.slices[0] && !r.Verifying() {
		gaps := r.gaps()
		q = r.requestFor(d, gaps, r.wantsOfAny(gaps))
	}
	if h.slices == 0 {
		h.openedAt, h.heardAt = now, now
	}
	if q.Through, q.Once = s.through, true; s.through == wire.MaxHeight && r.Interval == 0 {
		q.Through, q.Once = 0, false
	}
	d.slice, d.top, s.read, h.slices, h.busy = s, min(max(s.above, s.reached), s.through), d, h.slices+1, false
	r.call(now, d, &q)
}

// wantsOfAny returns, in ascending order, the lowest of the gaps and of the keepers' heads that the member lacks.
func (r *Reader) wantsOfAny(gaps []wire.ID) []wire.ID {
	ids := slices.Clone(gaps)
	for _, h := range r.keepers {
		ids = append(ids, r.wantsOf(h, nil)...)
	}
	ids = ascending(ids)
	return ids[:min(len(ids), maxWanted)]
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
	reached := max(s.above, s.reached)
	switch {
	case err != nil || d.atEnd && reached < min(s.through, r.goal()):
		r.dropHolder(h)
		h.restUntil = now.Add(refusedRest)
	case d.atEnd && reached < s.through:
		// Another helper has named a greater top, rightly or not. The last slice begins here.
		s.whole, r.complete, r.cut = true, s.through == wire.MaxHeight, reached
		r.dropSlices(slices.Index(r.slices, s) + 1)
		for _, other := range r.helpers {
			other.top = min(other.top, reached)
		}
	default:
		took, span := max(now.Sub(d.openedAt), r.sliceTime()/spanGrowth), cmp.Or(h.span, r.span)
		fitting := float64(s.through-d.top) * r.sliceTime().Seconds() / took.Seconds()
		if h.span == 0 { // the first has waited for a handshake
			fitting = max(fitting, float64(span))
		}
		h.span = min(max(uint64(fitting), span/2, leastSpan), span*spanGrowth, maxSpan)
		s.whole, r.span = true, h.span
	}
}
