// Package repair gets a member the bundles that it lacks, and serves those that its neighbours lack.
//
// Everything is driven by the member that lacks something. It learns of a bundle from a piece, an
// announcement, a summary or a cite, and asks one neighbour for the pieces that it is short of
// (fetcher.go, ask.go, collect.go). After a long gap it lists heights and fetches from many neighbours at
// once (sweep.go, sources.go). If nobody answers, it searches the channel before it calls anything missing
// (search.go). Neighbours compare their heads (summaries.go), and answer requests (server.go, history.go).
package repair

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Host is the member that a Fetcher works for.
type Host interface {
	// Holds reports whether id is delivered or parked, and HoldsRef the same for a ID.
	Holds(id wire.ID) bool
	HoldsRef(ref wire.ID) bool
	// Stashed reports whether ref is held, and set aside until a catch-up comes near it.
	Stashed(ref wire.ID) bool
	// Shadowed reports whether id should come inside another bundle that is parked or needed.
	Shadowed(id wire.ID) bool
	// AwaitedUpTo reports whether a parked bundle of at most that height waits for id.
	AwaitedUpTo(id wire.ID, height uint64) bool
	// Delivered reports whether ref is in the log.
	Delivered(ref wire.ID) bool
	// Top returns the greatest delivered height.
	Top() uint64
	// Needs reports whether a parked bundle or a damaged record waits for id.
	Needs(id wire.ID) bool
	// Blocks reports whether a message waits for id, which no parked bundle holds. If no message does, it
	// lets go of what waits.
	Blocks(id wire.ID) bool
	// Abandon drops the parked bundles that wait for id, and reports whether there were any.
	Abandon(id wire.ID) bool
	// Servable returns a bundle that may be sent to a neighbour, or nil.
	Servable(ref wire.ID) *wire.Bundle

	// Arrived takes a verified bundle.
	Arrived(Arrival)
	// Unanswered says that id is needed, and that no neighbour answers for it.
	Unanswered(id wire.ID)
}

// Arrival is a bundle that is complete and verified, and how it came.
type Arrival struct {
	Bundle *wire.Bundle
	From   *neighbour.Link
	// Hop is the least hop count that it was pushed or announced with.
	Hop frame.Hop
	// Holders are the neighbours known to have it.
	Holders neighbour.Mask
	// Asked is true if it took a request, and History if that was part of a catch-up.
	Asked, History bool
	// Striped is true if it came as stripes.
	Striped bool
	// Age is how long ago this member first heard of it.
	Age time.Duration
}

const (
	// hintQuota is the memory in bytes that one link's unproven hints and pieces may take.
	hintQuota = 256 << 10
	// wantCost is what a want counts against it, without its pieces.
	wantCost = 256

	// enRoute is how long a bundle that is only known to exist gets to arrive unasked: about one hop.
	enRoute = 40 * time.Millisecond
	// trailing is how long the rest of a burst of pieces gets to arrive: more than the jitter.
	trailing = 30 * time.Millisecond
	// pushBehind is how long after an announcement a push of the same bundle may still come.
	pushBehind = 30 * time.Millisecond
)

// want is a bundle that this member knows of and lacks.
type want struct {
	ref      wire.ID
	id       wire.ID // zero while only ref is known
	assembly *piece.Assembly
	holders  neighbour.Mask
	hop      frame.Hop
	depth    int // how many fetched bundles in a row led to it
	history  bool
	// enclosed is set once a neighbour has said that it is a message of a packed bundle, and shadowed
	// while it waits because it looks like one. Named is set once a neighbour has offered it as a bundle.
	enclosed, shadowed, named bool
	within                    uint64 // the height of the bundle that it was said to be in

	due      mono.Time
	place    int // in the timer heap
	born     mono.Time
	askedAt  mono.Time
	asked    neighbour.Mask // in this round of all candidates
	awaited  neighbour.Mask // asked last, and silent so far
	server   *neighbour.Link
	requests int
	lateFor  int // what requests was when an answer last came late
	silences int // requests in a row that brought nothing
	// wary is set once pieces from several neighbours have failed to make the bundle. Only server's count then.
	wary bool
	// pursued is set if it is one of the few that are asked for however long nobody answers.
	pursued bool

	// payer is the link whose hintQuota it takes cost from, or nil.
	payer *neighbour.Link
	cost  int
}

// standing is how a neighbour has served this member.
type standing struct {
	hinted   int           // bytes charged to hintQuota
	strikes  int           // requests in a row that it left unanswered
	flying   int           // catch-up bundles that it was asked for
	quickest time.Duration // of its answers to those
	// answeredAt is when the last such answer came, and answered when that was asked for.
	answeredAt, answered mono.Time
	// claims counts the requests made on its word alone.
	claims flow.Bucket
	probe  probe
}

// answer takes an answer for history, and returns by how much it took longer than the quickest. One that
// beats the link's least round trip was to an earlier request.
func (s *standing) answer(now, askedAt mono.Time, link *neighbour.Link) time.Duration {
	took := now.Sub(askedAt)
	s.answeredAt, s.answered = now, askedAt
	if took >= link.MinRTT() && (s.quickest == 0 || took < s.quickest) {
		s.quickest = took
	}
	return max(0, took-min(s.quickest, link.RTT()))
}

// Fetcher gets the bundles that one member of one channel lacks.
type Fetcher struct {
	links *neighbour.Set
	host  Host

	wants     map[wire.ID]*want
	timers    timers
	standings neighbour.Table[standing]
	sweep     sweep
	pursuit   pursuit

	asking, askingNext, askingEnclosed, askingInJam flow.Bucket
	// advancingUntil is a few seconds after a sweep last delivered a bundle.
	advancingUntil mono.Time
	// deadEndUntil is how long atDeadEnd holds.
	deadEndUntil mono.Time
	// Nothing at or above ceiling is asked for until crowdedUntil, since it would only be evicted.
	ceiling      uint64
	crowdedUntil mono.Time

	// streamed holds the heights of the last few striped bundles. The least is not one that a stray member made up.
	streamed [8]uint64

	// slack is added to every wait. It grows while answers come after they were given up on.
	slack       time.Duration
	stripedAt   mono.Time // when a stripe last came unasked
	typicalSize float64   // bytes of a bundle, smoothed
	stride      float64   // heights from one bundle to the next, smoothed
	arriving    *want     // whose bundle the host is taking
}

// NewFetcher returns a Fetcher that lacks nothing.
func NewFetcher(links *neighbour.Set, host Host) *Fetcher {
	return &Fetcher{links: links, host: host, typicalSize: piece.MaxLen, stride: 1}
}

// Deadline returns when Tick is next due.
func (f *Fetcher) Deadline() mono.Time {
	return min(f.timers.next(), f.sweep.deadline())
}

// Tick sends the requests that are due.
func (f *Fetcher) Tick() {
	for f.timers.next() <= f.links.Now {
		f.expire(f.timers[0])
	}
	f.advanceSweep()
}

// Down forgets a neighbour.
func (f *Fetcher) Down(link *neighbour.Link) {
	for _, w := range f.timers {
		w.holders &^= link.Mask()
		w.asked &^= link.Mask()
		w.awaited &^= link.Mask()
		if w.server == link {
			w.server = nil
		}
		if w.payer == link {
			w.payer = nil
		}
	}
	f.standings.Reset(link)
	f.sweep.guides &^= link.Mask()
}

// Need fetches id, and keeps at it for as long as the host needs it.
func (f *Fetcher) Need(id wire.ID) {
	w := f.wants[id]
	if w == nil {
		w = f.add(id)
		f.schedule(w, enRoute)
	}
	if w.id = id; w.shadowed {
		f.timers.set(w, f.links.Now)
	}
	if cause := f.arriving; cause != nil && cause.requests > 0 && w.requests == 0 && w.assembly == nil {
		// What a fetched bundle cites is older still, so it is not on its way; and its server has it.
		w.depth, w.holders = cause.depth+1, w.holders|cause.holders
		if cause.history {
			w.depth = deepWalk
		}
		f.schedule(w, 0)
	}
}

// Evicted notes that a parked bundle of this height was dropped for want of room.
func (f *Fetcher) Evicted(height uint64) {
	if f.links.Now >= f.crowdedUntil {
		f.ceiling, f.crowdedUntil = height, f.links.Now.Add(crowdedFor)
	}
	f.ceiling, f.sweep.evicted = min(f.ceiling, height), true
}

// Head notes that a neighbour's summary names id.
func (f *Fetcher) Head(from *neighbour.Link, id wire.ID) {
	if f.host.Holds(id) {
		return
	}
	w := f.hinted(from, id, enRoute)
	if w == nil {
		return
	}
	if w.id == (wire.ID{}) {
		w.id = id
	}
	w.holders |= from.Mask()
	f.sweepAhead(w)
}

// Have takes an announcement.
func (f *Fetcher) Have(from *neighbour.Link, have frame.Have) {
	// While a flood is passing, a push is often just behind.
	patience := pushBehind
	if have.Hop == frame.FarHop {
		patience = 0
	}
	w := f.hinted(from, have.ID, patience)
	if w == nil {
		return
	}
	first := w.holders == 0
	w.holders, w.hop = w.holders|from.Mask(), min(w.hop, have.Hop)
	if first && w.assembly == nil && !w.awaited.Has(from) {
		f.timers.set(w, min(w.due, f.links.Now.Add(patience)))
	}
}

// hinted returns the want for a bundle that only a neighbour's word vouches for, and makes one that is
// due after patience if there is none. It returns nil if the bundle is held, or the link over its quota.
func (f *Fetcher) hinted(from *neighbour.Link, ref wire.ID, patience time.Duration) *want {
	if w := f.wants[ref]; w != nil {
		if w.named = true; w.shadowed {
			w.shadowed = false
			f.schedule(w, patience)
		}
		return w
	}
	if f.host.HoldsRef(ref) {
		return nil
	}
	if f.standings.At(from).hinted >= hintQuota {
		f.links.Counters.OverQuota++
		return nil
	}
	w := f.add(ref)
	w.named = true
	f.bill(w, from, wantCost)
	f.schedule(w, patience)
	return w
}

// bill moves the charge for w to a link, or with nil lifts it.
func (f *Fetcher) bill(w *want, payer *neighbour.Link, cost int) {
	if w.payer != nil {
		f.standings.At(w.payer).hinted -= w.cost
	}
	if w.payer, w.cost = payer, cost; payer != nil {
		f.standings.At(payer).hinted += cost
	}
}

func (f *Fetcher) add(ref wire.ID) *want {
	if f.wants == nil {
		f.wants = map[wire.ID]*want{}
	}
	w := &want{ref: ref, hop: frame.FarHop, born: f.links.Now, place: -1}
	f.wants[ref] = w
	return w
}

func (f *Fetcher) remove(w *want) {
	delete(f.wants, w.ref)
	if w.pursued {
		f.pursuit.count--
	}
	f.timers.remove(w)
	f.bill(w, nil, 0)
	f.assign(w, nil)
	w.dropPieces()
	if w.history {
		f.sweep.flying--
	}
}

// assign makes server the neighbour that w is fetched from.
func (f *Fetcher) assign(w *want, server *neighbour.Link) {
	if w.history && w.server != nil {
		f.standings.At(w.server).flying--
	}
	if w.server = server; w.history && server != nil {
		f.standings.At(server).flying++
	}
}

func (f *Fetcher) schedule(w *want, after time.Duration) {
	if !w.history {
		after += f.slack
	}
	f.timers.set(w, f.links.Now.Add(after))
}
