// Package reconcile finds out which bundles a neighbour has and this member lacks, which is often called anti-entropy.
// Every member runs it while it has links.
//
// Summaries show that two neighbours differ (summaries.go), and a round of them that a member is up to date (sync.go).
//
// When a gap proves deeper than one bundle, the member that has it compares fingerprints of ranges of IDs with one
// neighbour, downwards from the gap until a range agrees. The neighbour lists a range that differs, or has it split
// if both hold much of it. It keeps no state, and each verdict stands by itself, so a lost packet costs only its own span.
package reconcile

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// View is what a Reconciler may ask about its member.
type View interface {
	// List appends the delivered bundles from one ID up to a height, as far as into has room. With an error
	// some may be left out.
	List(from wire.ID, below uint64, into []wire.ID) ([]wire.ID, error)
	// Delivered reports whether id is in the log, and Top returns the greatest height there.
	Delivered(id wire.ID) bool
	Top() uint64
	// WatermarkFor returns the height down to which a lead is followed. Under that the member cannot tell what it has had.
	WatermarkFor(lead wire.ID) uint64
	// Explained reports whether id is being fetched because a neighbour listed it.
	Explained(id wire.ID) bool
	// Known reports whether id is held or wanted.
	Known(id wire.ID) bool
	// Full reports whether IDs that p lists, from one up, would have long to wait.
	Full(p *mesh.Peer, from wire.ID) bool
	// FruitAt returns when history last arrived.
	FruitAt() mono.Time
}

// Reconciler compares one channel's log with those of its neighbours, one at a time.
type Reconciler struct {
	// Bytes counts the frames that it has queued, and OverQuota the comparisons that it has ignored.
	Bytes, OverQuota uint64

	out     pace.Sender
	view    View
	links   mesh.Table[link]
	turns   []*mesh.Peer // those with a lead, in the order of their turns
	session *session
	serial  uint8
	// partial is true if the last session was with a neighbour that has trimmed what follows the log.
	partial bool
	// waste counts what sessions have listed in vain. The next waits until restUntil.
	waste     flow.Bucket
	restUntil mono.Time
	scratch   []byte
}

type link struct {
	lead    wire.ID // zero unless it is in turns
	floor   uint64
	scanned flow.Bucket
}

// session is one comparison. One frame of it is out at a time.
type session struct {
	peer  *mesh.Peer
	began mono.Time
	// pending holds the spans that have no verdict yet, ascending.
	pending []frame.Span
	// lowest is the lowest range so far, and span the width of the next under it. If the neighbour has
	// something new in it, the comparison goes further down.
	lowest frame.Span
	span   uint64
	// bottom is where it stops.
	bottom uint64

	// due is when the frame that is out times out. If none is, it is when Full is asked again.
	due             mono.Time
	out             bool
	pages, listed   int
	heard, silences int
}

// New returns a Reconciler.
func New(out pace.Sender, view View) *Reconciler { return &Reconciler{out: out, view: view} }

// Unlisted returns how many heights the present session has yet to cover.
func (r *Reconciler) Unlisted() (heights uint64) {
	if r.session != nil {
		for _, span := range r.session.pending {
			heights += span.To.Height - span.From.Height
		}
	}
	return heights
}

// Lead notes that p probably holds id, and that ancestors of id may be lacking too.
func (r *Reconciler) Lead(p *mesh.Peer, id wire.ID) {
	l := r.links.At(p)
	if l.lead == (wire.ID{}) {
		r.turns = append(r.turns, p)
	}
	if l.lead = id; r.partial && r.adjoins(p) {
		r.session, r.restUntil = nil, 0
	}
}

// SetFloor takes the height under which a neighbour says its log is not whole.
func (r *Reconciler) SetFloor(p *mesh.Peer, floor uint64) { r.links.At(p).floor = floor }

// adjoins reports whether p keeps history from where the log ends. Until that has come, no later part is of use.
func (r *Reconciler) adjoins(p *mesh.Peer) bool { return r.links.At(p).floor <= r.view.Top()+1 }

// Down forgets a neighbour.
func (r *Reconciler) Down(p *mesh.Peer) {
	r.links.Reset(p)
	r.turns = slices.DeleteFunc(r.turns, func(other *mesh.Peer) bool { return other == p })
	if r.session != nil && r.session.peer == p {
		r.session = nil
	}
}

// Deadline returns when Tick is next due.
func (r *Reconciler) Deadline() mono.Time {
	switch s := r.session; {
	case s == nil && len(r.turns) == 0:
		return mono.Never
	case s == nil:
		return r.restUntil
	case !s.out && !r.view.Full(s.peer, s.pending[0].From):
		return 0
	default:
		return s.due
	}
}

// Tick sends the comparison that is due.
func (r *Reconciler) Tick(now mono.Time) {
	if r.Deadline() > now {
		return
	}
	if s := r.session; s != nil {
		if s.out && s.heard == 0 {
			s.silences, s.pages = s.silences+1, max(s.pages/2, 1)
		}
		idle := now.Sub(max(s.began, r.view.FruitAt())) > idleTimeouts*s.peer.Timeout()
		othersWait := slices.ContainsFunc(r.turns, func(p *mesh.Peer) bool { return p != s.peer })
		if s.out = false; s.silences >= maxSilences || len(r.turns) > 0 && idle || othersWait && (s.silences > 1 || now.Sub(s.began) > longestTurn) {
			r.session = nil
		}
	}
	for r.session == nil && len(r.turns) > 0 && now >= r.restUntil {
		r.begin(now)
	}
	switch s := r.session; {
	case s == nil:
	case r.view.Full(s.peer, s.pending[0].From):
		s.due = now.Add(idleTimeouts * s.peer.Timeout())
	default:
		r.ask(now, s)
	}
}

// begin takes the next lead, and opens a session unless it has been explained meanwhile.
func (r *Reconciler) begin(now mono.Time) {
	next := max(0, slices.IndexFunc(r.turns, r.adjoins))
	p := r.turns[next]
	l := r.links.At(p)
	id := l.lead
	l.lead, r.turns = wire.ID{}, slices.Delete(r.turns, next, next+1)
	lowest := r.view.WatermarkFor(id)
	if id.Height < lowest || r.view.Delivered(id) || r.view.Explained(id) && (!r.partial || !r.adjoins(p)) {
		return
	}
	r.partial = !r.adjoins(p)
	anchor := wire.ID{Height: max(min(r.view.Top(), id.Height)+1, lowest)}
	s := &session{peer: p, began: now, lowest: frame.Span{From: anchor}, span: firstSpan, bottom: lowest, pages: firstPages}
	if anchor.Height <= id.Height {
		s.pending = []frame.Span{{From: anchor, To: wire.ID{Height: id.Height + 1}}}
	}
	s.deepen(firstSpans)
	r.session = s
	r.wasted(now, sessionCost)
}

// wasted charges the budget for so many IDs, and puts off the next session while it is in debt.
func (r *Reconciler) wasted(now mono.Time, ids int) {
	if r.waste.Left(now, wasteLimit) > -wasteLimit.Burst {
		r.waste.Spend(now, wasteLimit, ids)
	}
	if r.waste.Left(now, wasteLimit) <= 0 {
		r.restUntil = r.waste.Refilled(now, wasteLimit)
	}
}

// deepen adds up to count ranges under the lowest.
func (s *session) deepen(count int) {
	for ; count > 0 && s.lowest.From.Height > max(s.bottom, 1); count-- {
		top := s.lowest.From
		s.lowest = frame.Span{From: wire.ID{Height: max(top.Height-min(top.Height, s.span), s.bottom, 1)}, To: top}
		s.pending, s.span = slices.Insert(s.pending, 0, s.lowest), min(4*s.span, widestSpan)
	}
}

func (r *Reconciler) ask(now mono.Time, s *session) {
	r.serial++
	c := frame.Compare{Serial: r.serial, Pages: s.pages}
	for i, scanned := 0, 0; i < min(len(s.pending), frame.MaxRanges) && scanned < maxScanned/2; i++ {
		span := &s.pending[i]
		ids, _ := r.scan(*span, frame.MaxCount+1) // what is left out is only listed in vain
		if len(ids) > frame.MaxCount {
			rest := frame.Span{From: ids[frame.MaxCount], To: span.To}
			span.To, ids = rest.From, ids[:frame.MaxCount]
			s.pending = slices.Insert(s.pending, i+1, rest)
		}
		c.Ranges, scanned = append(c.Ranges, frame.Range{Span: s.pending[i], Count: len(ids), Sum: sum(ids)}), scanned+len(ids)
	}
	timeout := (s.peer.Timeout() + s.peer.RTT()/4) << (s.silences / 2)
	s.out, s.heard, s.listed, s.due = true, 0, 0, now.Add(timeout+r.out.Wait(now, pace.Control))
	r.scratch = c.Append(r.scratch[:0])
	r.Bytes += uint64(len(r.scratch))
	r.out.Send(now, s.peer, pace.Terms{Life: timeout, Key: pace.Key(frame.KindCompare, 0)}, r.scratch)
	if s.pages <= firstPages && s.silences == 0 { // all else waits for these rounds, and their replies are small
		r.out.Send(now, s.peer, pace.Terms{Class: pace.Spare, Life: timeout / 2, Apart: true}, r.scratch)
	}
}

// Verdict takes part of a reply, and returns the IDs in it that the log lacks.
func (r *Reconciler) Verdict(now mono.Time, from *mesh.Peer, v frame.Verdict) []wire.ID {
	s := r.session
	if s == nil || s.peer != from || !s.settle(v.Span) {
		return nil
	}
	s.silences = 0
	listed, stale := len(v.IDs), 0
	for _, id := range v.IDs {
		if r.view.Known(id) {
			stale++
		}
	}
	r.wasted(now, stale)
	lacking := slices.DeleteFunc(v.IDs, r.view.Delivered)
	first := v.From
	if v.Flags&frame.VerdictSplit != 0 {
		r.split(s, v.Span)
	} else if first = s.lowest.To; len(lacking) > 0 {
		first = lacking[0]
	}
	if first.Compare(s.lowest.To) < 0 {
		s.deepen(frame.MaxRanges)
	}
	if v.Serial == r.serial && s.out {
		s.heard, s.listed = s.heard+1, s.listed+listed
		s.due = max(s.due, now.Add(from.Timeout()/2))
		if v.Flags&frame.VerdictLast != 0 {
			s.endRound(now, from)
		}
	}
	if len(s.pending) == 0 || len(s.pending) > maxPending {
		r.session = nil
	}
	return lacking
}

// endRound takes the last verdict of a reply. Others may be just behind it.
func (s *session) endRound(now mono.Time, p *mesh.Peer) {
	var reordering time.Duration
	if s.listed >= s.pages*frame.PageSize/2 {
		s.pages = min(2*s.pages, frame.MaxPages)
	}
	if s.pages > firstPages {
		reordering = (p.Timeout() - p.RTT()) / 2
	}
	s.due = now.Add(reordering)
}

// settle takes a span out of those pending, and reports whether any of it was there.
func (s *session) settle(done frame.Span) bool {
	first, _ := slices.BinarySearchFunc(s.pending, done.From.Next(), func(p frame.Span, from wire.ID) int { return p.To.Compare(from) })
	end := first
	for end < len(s.pending) && s.pending[end].From.Compare(done.To) < 0 {
		end++
	}
	if end == first {
		return false
	}
	var rest []frame.Span
	if from := s.pending[first].From; from.Compare(done.From) < 0 {
		rest = append(rest, frame.Span{From: from, To: done.From})
	}
	if to := s.pending[end-1].To; done.To.Compare(to) < 0 {
		rest = append(rest, frame.Span{From: done.To, To: to})
	}
	s.pending = slices.Replace(s.pending, first, end, rest...)
	return true
}

// split makes a span pending again, in parts with equal shares of this member's IDs.
func (r *Reconciler) split(s *session, span frame.Span) {
	ids, _ := r.scan(span, frame.MaxCount) // any bounds will do
	var parts []frame.Span
	step := max(frame.PageSize/4, (len(ids)+frame.MaxRanges-1)/frame.MaxRanges)
	for at := step; at < len(ids); at += step {
		bound := between(ids[at-1], ids[at])
		parts, span.From = append(parts, frame.Span{From: span.From, To: bound}), bound
	}
	at, _ := slices.BinarySearchFunc(s.pending, span.From, func(p frame.Span, from wire.ID) int { return p.From.Compare(from) })
	s.pending = slices.Insert(s.pending, at, append(parts, span)...)
}
