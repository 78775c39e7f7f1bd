// Package fetch gets a member the bundles that it lacks from its neighbours, and serves the bundles that they lack. Every
// member runs it while it has links.
//
// A bundle that is known and lacking is a want. A live want is asked for as soon as it seems lost, with spare
// pieces (live.go). All others wait in one queue, from which each link takes the lowest that it holds as far
// as its window allows (queue.go, window.go). Channels take turns at a neighbour's window (share.go),
// and at catching up (permits.go). Pieces are put together in collect.go, and verified there or in check.go.
package fetch

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/base/ranked"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// View is what a Fetcher may ask about its member.
type View interface {
	// Delivered reports whether id is in the log, and Holds whether it is there or parked.
	Delivered(id wire.ID) bool
	Holds(id wire.ID) bool
	// Enclosed reports whether the member is far behind, and has the message id inside a parked bundle.
	Enclosed(id wire.ID) bool
	// Encloses reports whether any parked bundle has the message, also in the live stream.
	Encloses(id wire.ID) bool
	// Needs reports whether a parked bundle or a damaged record waits for id, which is not held.
	Needs(id wire.ID) bool
	// Ceiling returns MaxUint64 while there is room to park history, and otherwise the greatest height at which
	// a bundle is likely to be delivered as it comes.
	Ceiling() uint64
	// Far reports whether a bundle of that height lies so far ahead that it could not be delivered soon.
	Far(height uint64) bool
	// Late reports whether a bundle of that height lies far under a stream that flows without it. Such a bundle is
	// history, unless a live one cites it, and so is served after the stream.
	Late(height uint64) bool
	// Peers returns the links that are up, and Loss the share of their packets that do not arrive.
	Peers() []*mesh.Peer
	Loss() float64
	// Spent reports whether a neighbour has no upload to spare.
	Spent(p *mesh.Peer) bool
	// Lacking returns about how many bundles the member lacks.
	Lacking() int
	// Top returns the greatest height in the log.
	Top() uint64
	// Comparing reports whether a neighbour is listing what the member lacks.
	Comparing() bool
	// Resume is called before the Fetcher acts on another channel's input, which may move its Deadline. It reports whether it may.
	Resume() bool
}

// Config is what a Fetcher works with.
type Config struct {
	Node    *Node
	Jobs    *offload.Queue
	Channel wire.ChannelID
	Codec   wire.Codec
	Rand    *rand.Rand
	Out     pace.Sender
	View    View
	// Leaves, if set, reports whether a bundle that has been known since then is not to be asked for yet, because the
	// stream may bring it. Spreading says that a sign of it came unasked.
	Leaves func(id wire.ID, since mono.Time, spreading bool) bool
	// Crowded, if set, reports whether a large channel has a stream that a catch-up must leave room for.
	Crowded func() bool
}

// Arrival is a bundle that is complete and verified, and how it came.
type Arrival struct {
	Bundle *wire.Bundle
	From   *mesh.Peer
	// Hop is the least hop count that it was pushed or announced with.
	Hop frame.Hop
	// Holders are some neighbours that have it.
	Holders []*mesh.Peer
	// Asked is true if it took a request, and History if it is not live traffic.
	Asked, History bool
	// Listed is true if a comparison or an offer named it.
	Listed bool
	// Striped is true if it came as stripes.
	Striped bool
	// Age is how long ago this member first heard of it.
	Age time.Duration
}

// Lead is a lacking ID and a neighbour that probably has it, with its ancestors.
type Lead struct {
	Peer *mesh.Peer
	ID   wire.ID
	// Deep is true if a bundle that was fetched cites it, so that the gap is more than one bundle deep.
	Deep bool
}

// Effects is what a Fetcher has for its caller, who empties the lists.
type Effects struct {
	Arrivals []Arrival
	// Leads holds the cites that may be the top of a longer gap.
	Leads []Lead
	// Shed is true if a needed ID was let go for want of room, and must be named again.
	Shed bool
}

// Counters count what a Fetcher has done.
type Counters struct{ Requests, Rejected, OverQuota uint64 }

// Fetcher gets the bundles that one member of one channel lacks.
type Fetcher struct {
	Effects
	Counters
	Config

	wants    map[wire.ID]*want
	timers   ranked.Queue[*want]
	links    mesh.Table[link]
	accounts []account // by payer, from Own up
	queue
	offers
	checks
	permit permit
	// talkUntil is until when the channel counts as having a conversation.
	talkUntil mono.Time

	live     int // requests that are out
	retries  flow.Bucket
	patience [causes]time.Duration
	answered [4]race // the latest first
	typical  float64 // bytes of a bundle that was asked for, smoothed
	scratch  []byte
}

// New returns a Fetcher that lacks nothing.
func New(config Config) *Fetcher {
	return &Fetcher{
		Config: config, typical: piece.MaxLen, queue: queue{due: mono.Never}, offers: offers{due: mono.Never},
		checks: checks{due: mono.Never, checkedAt: mono.Never},
	}
}

// Deadline returns when Tick is next due.
func (f *Fetcher) Deadline() mono.Time {
	return min(f.nextTimer(), f.queue.due, f.offers.due, f.checks.due, f.checkedAt)
}

// Tick sends the requests and offers that are due.
func (f *Fetcher) Tick(now mono.Time) {
	if f.checks.due <= now {
		f.startBatch()
	}
	for f.nextTimer() <= now {
		f.expire(now, f.timers[0])
	}
	if f.queue.due <= now {
		f.serveQueue(now)
	}
	if f.offers.due <= now {
		f.sendOffers(now)
	}
}

// Down forgets a neighbour.
func (f *Fetcher) Down(now mono.Time, p *mesh.Peer) {
	for _, w := range slices.Concat([]*want(f.timers), f.ready) {
		if w.server == p {
			f.land(w)
			f.setTimer(w, now)
		}
		w.forget(p)
	}
	f.forgetUnchecked(p)
	f.links.At(p).share.close()
	if f.links.Reset(p); f.lister == p {
		f.lister = nil
	}
}

// Need fetches id, and keeps at it for as long as the view needs it. Payer is the slot of the link that caused
// the need, or Own. If a bundle that has just arrived cites id, by is its arrival.
func (f *Fetcher) Need(now mono.Time, id wire.ID, payer int, by *Arrival) {
	if f.unchecked[id] != nil {
		return
	}
	w, known := f.wants[id]
	if !known {
		history := by != nil && (by.History || by.Asked && f.View.Late(id.Height))
		if w = f.add(now, id, payer, history, by != nil); w == nil {
			f.Shed = true
			return
		}
	}
	w.awaited = true
	if by == nil {
		if !known {
			f.setTimer(w, now)
			if l := f.links.InSlot(payer); l != nil { // it sent the bundle that waits
				w.hear(l.peer)
			}
		}
		return
	}
	switch w.hear(by.From); {
	case known:
	case by.Asked: // what it cites is older still, so it is not on its way
		f.hold(w, by.From)
		f.Leads = append(f.Leads, Lead{f.knowsAncestors(by), id, true})
		f.setTimer(w, now)
	default:
		f.await(now, w, cited, by.From)
	}
}

// knowsAncestors returns the neighbour most likely to have delivered what an arrival cites. Its publisher has, whereas its
// server may only have it parked, and would list nothing.
func (f *Fetcher) knowsAncestors(a *Arrival) *mesh.Peer {
	for _, p := range f.View.Peers() {
		if p.Key == a.Bundle.Publisher {
			return p
		}
	}
	return a.From
}

// Offered notes that a neighbour holds a new bundle, which has come so many hops.
func (f *Fetcher) Offered(now mono.Time, from *mesh.Peer, id wire.ID, hop frame.Hop) {
	cause := announced
	if hop == frame.FarHop {
		cause = immediate // no flood is passing, so no push is just behind
	}
	if w := f.named(now, from, id, cause); w != nil {
		w.hop = min(w.hop, hop)
	}
}

// Claimed takes a neighbour's summary: the height under which it keeps nothing, and its heads, ascending.
func (f *Fetcher) Claimed(now mono.Time, from *mesh.Peer, floor uint64, heads []wire.ID) {
	f.Node.noteTrip(now, from.MinRTT())
	var highest wire.ID
	for _, id := range heads {
		if !f.View.Delivered(id) {
			highest = id
			f.named(now, from, id, summarised)
		}
	}
	l := f.links.At(from)
	l.peer, l.floor, l.head, l.reach, l.next = from, floor, highest, highest.Height, 0
	if highest == (wire.ID{}) {
		l.wasLevel, l.trailedAt = true, now
	} else {
		f.share(from).source.noteLink(from)
	}
	f.wake(now)
}

// named notes that from holds id, and returns its want, unless it is held or the link is over its quota.
func (f *Fetcher) named(now mono.Time, from *mesh.Peer, id wire.ID, why cause) *want {
	w, known := f.wants[id]
	if !known {
		// Fetched alone, an enclosed message would become a head, which all who are stuck would fetch from each other.
		if f.holds(id) || f.View.Enclosed(id) {
			return nil
		}
		if w = f.add(now, id, from.Slot, why == summarised && f.View.Late(id.Height), true); w == nil {
			return nil
		}
	}
	if w.claimed = true; len(w.holders) == 0 && now.Sub(w.born) > longestBackoff {
		w.born = now // the back-off from while nobody held it could outlast every stay beside this holder
	}
	f.cutWait(now, w, from)
	switch f.hold(w, from); {
	case w.queued:
		f.enqueue(now, w)
	case !known:
		f.await(now, w, why, from)
	case w.server == nil && w.enclosed == 0 && (w.assembly == nil || w.asked):
		f.setTimer(w, min(w.due, max(now.Add(f.wait(why, from)), w.askedAt.Add(2*from.Timeout()))))
	}
	return w
}

// cutWait stops waiting for a slow server once a new holder could have answered.
func (f *Fetcher) cutWait(now mono.Time, w *want, holder *mesh.Peer) {
	if w.server != nil && w.server != holder && !slices.Contains(w.holders, holder) {
		f.setTimer(w, min(w.due, max(now, w.askedAt.Add(2*holder.Timeout()))))
	}
}

// Inside takes the answer that a wanted message is in a packed bundle, and fetches that. Fetched alone, the message
// would be sent and stored twice, and become a head that all others had to fetch. It is asked for alone in the
// end, since the bundle's ancestors may be gone.
func (f *Fetcher) Inside(now mono.Time, from *mesh.Peer, inside frame.Inside) {
	w := f.wants[inside.Message]
	if w == nil || from != w.server && from != w.second {
		return
	}
	f.links.At(from).hear(now)
	if w.bytes > 0 {
		f.share(from).pass(w.offset + int64(w.bytes))
	}
	f.land(w)
	f.refund(now, w)
	f.wake(now)
	f.hold(w, from)
	// A bundle that lacks the message is abridged. A parked one waits for the message, though it may not be watching it yet. If the
	// bundle is in the log, the message is a gap that the member seeks.
	delivered := f.View.Delivered(inside.Bundle)
	omitted := f.View.Holds(inside.Bundle) && !f.View.Encloses(w.id) && !f.View.Holds(w.id)
	switch w.enclosed++; {
	case !omitted && !f.View.Needs(w.id):
		f.remove(w)
	case w.enclosed == 1 && (delivered || omitted): // that bundle will not come again
		w.enclosed = enclosedAnswers
		f.setTimer(w, now)
	default:
		f.setTimer(w, now.Add(4*from.Timeout()<<min(w.enclosed, enclosedAnswers)))
	}
	// The bundle takes the message's place in the link's quota, and its turn. In the queue it would follow all its other messages.
	outer := f.named(now, from, inside.Bundle, announced)
	if outer == nil {
		return
	}
	if outer.history = outer.history || w.history; outer.queued && w.bytes > 0 && f.admits(outer) {
		f.dequeue(outer)
		f.askHistory(now, outer, from, f.links.At(from))
	}
}

// Wants reports whether id is being fetched.
func (f *Fetcher) Wants(id wire.ID) bool { return f.wants[id] != nil || f.unchecked[id] != nil }

// Expects reports whether id is being fetched from a neighbour that has listed it.
func (f *Fetcher) Expects(id wire.ID) bool {
	w, a := f.wants[id], f.unchecked[id]
	return w != nil && w.listed || a != nil && a.Listed
}

// expire acts on a want that is due: it gives up, waits, queues it, or asks.
func (f *Fetcher) expire(now mono.Time, w *want) {
	unanswered := w.server != nil && !w.gained
	f.timedOut(now, w)
	needed := f.View.Needs(w.id)
	if !needed && (w.hopeless(now) || f.View.Holds(w.id)) {
		f.remove(w)
		return
	}
	if f.leaves(now, w) {
		return
	}
	sourced := f.sourced(w, needed)
	if due := w.askedAt.Add(w.backoff(now, sourced)); unanswered && due > now {
		f.setTimer(w, due)
		return
	}
	straggles := needed && (w.silences >= stragglerSilences || w.silences > 0 && f.nearlyDone())
	hurries := straggles || !w.history && !f.View.Far(w.id.Height)
	if sourced && (w.fits > 0 || w.silences > 0 && f.retries.Left(now, retryBudget) <= 0) {
		hurries = false
	}
	switch live := (hurries || needed && !sourced) && f.live < maxLive; {
	case live && !w.streams() && !f.Permitted(now):
		f.setTimer(w, mono.Never)
	case live && f.askLive(now, w):
	case sourced:
		f.enqueue(now, w)
	case !needed && !hurries:
		f.remove(w)
	default: // no link, or no budget
		if !needed {
			w.silences++
		}
		f.setTimer(w, now.Add(f.jittered(max(reviewEvery/4, w.backoff(now, false)))))
	}
}

// leaves reports whether w is left to the stream, and if so looks at it again later.
func (f *Fetcher) leaves(now mono.Time, w *want) bool {
	spreading := !w.history && w.cause != summarised && (w.cause != immediate || !w.awaited)
	if f.Leaves == nil || !f.Leaves(w.id, w.born, spreading) {
		return false
	}
	f.dequeue(w)
	f.setTimer(w, now.Add(reviewEvery/4))
	return true
}

// streams reports whether stripes of w have come. The rest of them needs no permit.
func (w *want) streams() bool { return w.assembly != nil && w.assembly.Shape().Striped }

// hopeless reports whether w has gone unanswered too often, for a bundle that nothing waits for. Listed history gets more
// tries: among thousands of bundles a few are that unlucky, and only a new listing would bring them back. Pieces are kept
// for a while, since on a short link one freeze of their sender uses up all tries.
func (w *want) hopeless(now mono.Time) bool {
	if w.assembly != nil && now.Sub(w.born) < maxPatience {
		return false
	}
	return w.silences >= 2*hintSilences || w.silences >= hintSilences && !w.listed
}

// backoff returns the least time between two requests for w, which grows with how long it has gone unanswered.
func (w *want) backoff(now mono.Time, sourced bool) time.Duration {
	switch age := now.Sub(w.born); {
	case w.silences < hintSilences/2:
		return 0
	case sourced:
		return min(age/heldPatience, longestBackoff)
	default:
		return min(age/unheldPatience, longestBackoff)
	}
}

func (f *Fetcher) jittered(d time.Duration) time.Duration {
	return d/2 + time.Duration(f.Rand.Int64N(int64(d)))
}

// request sends r, with what w has so far.
func (f *Fetcher) request(now mono.Time, w *want, to *mesh.Peer, r frame.Want, terms pace.Terms) {
	r.ID, r.Stamp = w.id, stampOf(now)
	if w.enclosed >= enclosedAnswers {
		r.Flags |= frame.WantAlone
	}
	if w.wary && to != w.last {
		w.dropPieces()
	}
	if a := w.assembly; a != nil {
		if r.Have = a.Have(); a.Shape().Striped {
			r.Flags |= frame.WantStriped
		}
	}
	f.Requests++
	f.scratch = r.Append(f.scratch[:0])
	terms.Life = r.Patience + to.RTT()
	f.Out.Send(now, to, terms, f.scratch)
}

// keyOf returns the key under which a frame about id replaces an earlier one in the scheduler.
func keyOf(kind frame.Kind, id wire.ID, index int) uint64 {
	return pace.Key(kind, uint64(index)<<48|id.Prefix()>>16)
}

func stampOf(now mono.Time) frame.Stamp { return frame.Stamp(now / mono.Time(time.Millisecond)) }

// short returns about how many pieces w still takes, and of how many bytes.
func (f *Fetcher) short(w *want) (pieces, length int) {
	if a := w.assembly; a != nil {
		return a.Short(), a.Shape().Len()
	}
	shape := piece.Shape{Size: int(f.typical)}
	return shape.K(), shape.Len()
}

// takeOff notes that w has been asked of server, until a timeout.
func (f *Fetcher) takeOff(now mono.Time, w *want, server *mesh.Peer, bytes int, timeout time.Duration) {
	w.server, w.last, w.askedAt, w.bytes, w.asked = server, server, now, bytes, true
	w.got, w.of, w.gained = 0, 0, false
	if bytes == 0 {
		f.live++
	} else {
		f.flying++
		w.offset = f.links.At(server).share.ask(bytes)
	}
	f.setTimer(w, now.Add(timeout))
}

// land ends w's request, if one is out.
func (f *Fetcher) land(w *want) {
	switch {
	case w.server == nil:
	case w.bytes == 0:
		f.live--
	default:
		f.flying--
		f.links.At(w.server).share.ended()
	}
	w.server, w.second = nil, nil
}

func (f *Fetcher) timedOut(now mono.Time, w *want) {
	server := w.server
	if server == nil {
		return
	}
	switch {
	case w.got == 0:
	case w.fits > 0 && w.got == w.of:
		w.fits = min(2*w.got, usualPieces)
	case w.fits > 0 || w.got*overflowShare <= w.of:
		w.fits = min(w.got, usualPieces)
	}
	if w.bytes > 0 {
		f.links.At(server).share.pass(w.offset + int64(w.bytes))
	}
	if f.land(w); !w.gained {
		if w.silences++; w.silences > hintSilences {
			w.forget(server) // its claim is false or stale, unless it makes it again
		}
		w.shunned = server
		f.links.At(server).silent(now, server, w)
	}
	f.wake(now)
}

// Drop ends the fetch of id, if there is one.
func (f *Fetcher) Drop(id wire.ID) {
	delete(f.unchecked, id)
	if w := f.wants[id]; w != nil {
		f.remove(w)
	}
}
