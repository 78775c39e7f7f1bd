package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// queue holds the wants that wait for room in a window.
type queue struct {
	ready []*want // ascending
	// flying counts the requests that are out.
	flying   int
	due      mono.Time
	reviewAt mono.Time
	rescanAt mono.Time
	// ceiling is the view's, as it was when the queue was last served.
	ceiling uint64
	// bulk is true if the member then lacked bulkBytes for each neighbour.
	bulk    bool
	fruitAt mono.Time
	// offeredAt is when a neighbour last offered history, or 0.
	offeredAt mono.Time
	// lister is the neighbour that last listed something, or nil.
	lister    *mesh.Peer
	rateLimit rateLimit
	turns     []*mesh.Peer // scratch
}

// Behind returns how many bundles are queued or on their way as history.
func (f *Fetcher) Behind() int { return len(f.ready) + f.Coming() }

// Coming returns how many of those are on their way.
func (f *Fetcher) Coming() int { return f.flying + len(f.unchecked) }

// FruitAt returns when history last arrived, or 0.
func (f *Fetcher) FruitAt() mono.Time { return f.fruitAt }

// FruitFrom returns when history last arrived from p.
func (f *Fetcher) FruitFrom(p *mesh.Peer) mono.Time {
	if l := f.links.InSlot(p.Slot); l != nil && l.fruitAt != 0 {
		return l.fruitAt
	}
	return mono.LongAgo
}

// Listed takes history that a neighbour was found to hold. Other neighbours that have come as far are asked too.
func (f *Fetcher) Listed(now mono.Time, from *mesh.Peer, ids []wire.ID) {
	if len(ids) > 0 {
		f.lister = from
	}
	f.list(now, from, ids, false)
}

// Relist queues history again that came from the link in a slot, and found no room. A session does not list it twice, and by
// its cites it would come one bundle a round trip.
func (f *Fetcher) Relist(now mono.Time, slot int, id wire.ID) {
	if l := f.links.InSlot(slot); l != nil && l.peer != nil {
		f.list(now, l.peer, []wire.ID{id}, false)
	}
}

// Offer takes history that a neighbour has just fetched, and that few others may have yet.
func (f *Fetcher) Offer(now mono.Time, from *mesh.Peer, offer frame.Offer) {
	f.offeredAt, f.links.At(from).trailedAt = now, now
	f.list(now, from, offer.IDs, true)
}

func (f *Fetcher) list(now mono.Time, from *mesh.Peer, ids []wire.ID, exact bool) {
	f.links.At(from).pardon(now)
	for _, id := range ids {
		w := f.wants[id]
		switch {
		case w != nil:
			w.exact = w.exact && exact
		case f.holds(id) || f.View.Enclosed(id):
			continue
		case f.account(from.Slot).listed >= maxListed || len(f.wants) >= 2*maxListed:
			f.OverQuota++
			continue
		default:
			w = f.insert(now, id, from.Slot)
			w.history, w.exact = true, exact
		}
		if exact {
			f.cutWait(now, w, from)
		}
		f.hold(w, from)
		if w.listed = true; w.server == nil && w.enclosed == 0 && (w.history || w.queued || w.silences > 0) {
			f.enqueue(now, w)
		}
	}
}

// Full reports whether enough of what p has listed waits its turn, unless more would come in under from.
func (f *Fetcher) Full(p *mesh.Peer, from wire.ID) bool {
	return p.Slot-Own < len(f.accounts) && f.accounts[p.Slot-Own].listed >= min(listedAhead+3*f.flying, maxListed*3/4) &&
		len(f.ready) > 0 && f.ready[0].id.Compare(from) < 0
}

// Decline takes a neighbour's word that it lacks a bundle, or is too busy to send it in time.
func (f *Fetcher) Decline(now mono.Time, from *mesh.Peer, decline frame.Decline) {
	w := f.wants[decline.ID]
	if w == nil || w.server != from {
		return
	}
	l := f.links.At(from)
	if l.misses.count, l.strikes.count = 0, 0; decline.Wait > 0 {
		if w.bytes == 0 { // the next live request is a retry, and draws on the budget
			w.silences, w.shunned = w.silences+1, from
			w.busy, w.freeAt = from, now.Add(min(decline.Wait, maxPatience))
		} else {
			l.share.source.sample(from, from.RTT()+decline.Wait, w.bytes)
			// A longer patience also makes each lost request cost more. So it waits for a second refusal after a rest,
			// since a server that is still measuring its uplink overstates its first.
			if l.restUntil != 0 && w.askedAt >= l.restUntil {
				l.share.source.declined = decline.Wait
			}
		}
		l.restUntil = now.Add(min(decline.Wait, maxPatience) / 2)
	} else {
		l.reach = min(l.reach, w.id.Height-1)
		w.forget(from)
		w.exact = len(w.holders) > 0
		if !w.exact {
			w.silences++
		}
	}
	f.rateLimit.correct(now, w, 0)
	f.land(w)
	f.setTimer(w, now)
}

func (q *queue) search(id wire.ID) int {
	at, _ := slices.BinarySearchFunc(q.ready, id, func(w *want, id wire.ID) int { return w.id.Compare(id) })
	return at
}

func (f *Fetcher) enqueue(now mono.Time, w *want) {
	for _, p := range f.View.Peers() {
		if l := f.links.At(p); w.id.Height < l.next && w.heldBy(p, l) {
			l.next = w.id.Height
		}
	}
	f.queue.due = now
	if w.queued {
		return
	}
	// It may wait for minutes, and must not take up the room that live pieces need meanwhile.
	if a := f.account(w.payer); w.cost > 0 && a.bytes > hintBytes/2 && a.listed < maxListed {
		w.dropPieces()
		f.bill(w, 0)
	}
	f.timers.Remove(w)
	w.queued, f.ready = true, slices.Insert(f.ready, f.search(w.id), w)
}

func (q *queue) dequeue(w *want) {
	if !w.queued {
		return
	}
	at := q.search(w.id)
	copy(q.ready[1:at+1], q.ready[:at])
	w.queued, q.ready[0], q.ready = false, nil, q.ready[1:]
}

func (q *queue) wake(now mono.Time) {
	if len(q.ready) > 0 {
		q.due = now
	}
}

// claim returns the state of p, with a claim that has been caught up with forgotten.
func (f *Fetcher) claim(p *mesh.Peer) *link {
	l := f.links.At(p)
	if l.reach > 0 && f.View.Delivered(l.head) {
		l.reach = 0
	}
	return l
}

func (w *want) heldBy(p *mesh.Peer, l *link) bool {
	return slices.Contains(w.holders, p) || (!w.exact || len(w.holders) == 0) && l.reaches(w.id.Height)
}

// sourced reports whether a neighbour seems to hold w. One that never answers counts only for what is needed, or what may
// never be named again. If only the one that failed w holds it, that one is asked again.
func (f *Fetcher) sourced(w *want, needed bool) bool {
	serves := func(p *mesh.Peer) bool {
		l := f.links.At(p)
		return (needed || w.claimed || l.strikes.count < deadStrikes) && w.heldBy(p, l)
	}
	other := func(p *mesh.Peer) bool { return p != w.shunned && serves(p) }
	if w.exact = w.exact && w.silences < stragglerSilences; slices.ContainsFunc(w.holders, other) || slices.ContainsFunc(f.View.Peers(), other) {
		return true
	}
	if w.shunned == nil || !serves(w.shunned) {
		return false
	}
	if w.listed || w.silences < stragglerSilences || w.silences%2 == 0 {
		w.shunned = nil
	}
	return true
}

// serveQueue gives each link that has room the lowest wants that it holds.
func (f *Fetcher) serveQueue(now mono.Time) {
	if len(f.ready) > 0 && !f.Permitted(now) {
		f.queue.due = mono.Never
		return
	}
	peers, ceiling := f.View.Peers(), f.View.Ceiling()
	// Under a ceiling, any arrival may make room. Looking through the whole queue for each would take too long.
	if now >= f.reviewAt || f.ceiling < math.MaxUint64 && (ceiling == math.MaxUint64 || now >= f.rescanAt) {
		f.rescanAt = now.Add(rescanEvery)
		for i := range f.links.Rows() {
			f.links.Rows()[i].next = 0
		}
	}
	f.ceiling, f.bulk = ceiling, float64(f.View.Lacking())*f.typical >= float64(bulkBytes*len(peers))
	if now >= f.reviewAt {
		f.reviewAt = now.Add(reviewEvery)
		f.review(now)
	}
	due := f.reviewAt
	if ceiling < math.MaxUint64 {
		due = min(due, max(f.rescanAt, now.Add(rescanEvery)))
	}
	if f.setRateLimit(now, peers); f.rateLimit.usedUp(now) {
		peers = nil
	}
	untried := 0
	for _, p := range peers {
		if f.share(p).untried() {
			untried++
		}
	}
	for _, p := range f.inTurn(now, peers) {
		l := f.links.At(p)
		fresh := l.share.source.delay == 0 && l.share.requests == 0
		switch {
		case l.restUntil > now:
			due = min(due, l.restUntil)
		case l.next == math.MaxUint64 || fresh && untried >= mostUntried:
		case !l.share.source.hasRoom():
			l.share.wait()
		default:
			f.fill(now, p, f.claim(p))
			if fresh && l.share.untried() {
				untried++
			}
		}
	}
	f.queue.due = min(due, f.rateLimit.nextAt(now))
	if len(f.ready) == 0 {
		f.ready, f.turns, f.queue.due = nil, nil, mono.Never
	}
}

// review takes out the wants at the front that no link would ever take.
func (f *Fetcher) review(now mono.Time) {
	for _, w := range slices.Clone(f.ready[:min(len(f.ready), reviewed)]) {
		if w.shunned = nil; !f.sourced(w, false) {
			f.dequeue(w)
			f.setTimer(w, now)
		}
	}
}

func (f *Fetcher) fill(now mono.Time, p *mesh.Peer, l *link) {
	for at := f.search(wire.ID{Height: l.next}); at < len(f.ready) && f.ready[at].id.Height <= max(l.reach, l.named); {
		switch w := f.ready[at]; {
		case l.share.requests > 0 && l.strikes.count > 1 || f.uncheckedBytes >= mostUnchecked || f.rateLimit.usedUp(now):
			l.next = w.id.Height
			l.share.stopWaiting()
			return
		case l.share.source.full() || !l.share.hasTurn():
			l.next = w.id.Height
			l.share.wait()
			return
		case !f.admits(w) || p == w.shunned || !w.heldBy(p, l):
			at++
		case f.View.Holds(w.id) && !f.View.Needs(w.id): // it has come inside another bundle
			f.remove(w)
		case f.leaves(now, w):
		default:
			w = f.diversify(now, at, p, l)
			f.dequeue(w)
			f.askHistory(now, w, p, l)
		}
	}
	l.next = math.MaxUint64
	l.share.stopWaiting()
}

// admits reports whether there is room for w. Once there is a ceiling, the member takes what parked bundles wait for,
// and what lies just above its log. So a full buffer slows a catch-up, and never stops it.
func (f *Fetcher) admits(w *want) bool {
	return f.ceiling == math.MaxUint64 || w.asked || w.awaited || w.id.Height <= f.ceiling
}

// diversify returns the want at that place in the queue, or another near it while neighbours catch up too. If all
// asked their sources for the same bundles at the same time, they would have nothing to give each other.
func (f *Fetcher) diversify(now mono.Time, at int, p *mesh.Peer, l *link) *want {
	lowest := f.ready[at]
	if f.offeredAt == 0 || p.Lag() > 0 || now.Sub(f.offeredAt) > swappingFor || lowest.asked || !l.reaches(lowest.id.Height) || f.Rand.IntN(inOrder) == 0 {
		return lowest
	}
	for range sampled {
		w := f.ready[at+f.Rand.IntN(min(len(f.ready)-at, listedAhead))]
		if len(w.holders) <= 1 && !w.exact && f.admits(w) && p != w.shunned && l.reaches(w.id.Height) && !f.View.Holds(w.id) {
			return w
		}
	}
	return lowest
}

// nearlyDone reports whether so little is left, in all channels, that round trips count for more than bytes.
func (f *Fetcher) nearlyDone() bool {
	return f.Behind() < listedAhead/2 && !f.permit.contested() && (f.rateLimit.rate == 0 || f.Behind() < rateLimitedLack)
}

// askHistory asks for no more pieces than w lacks while a catch-up is bound by bytes.
func (f *Fetcher) askHistory(now mono.Time, w *want, p *mesh.Peer, l *link) {
	short, length := f.short(w)
	timeout := l.share.source.timeout(p)
	share := max(requestShare, 1/float64(2+f.Behind()))
	r := frame.Want{Flags: frame.WantHistory, Most: l.share.source.pieces(share), Patience: timeout - p.RTT()/2}
	r.Most = max(r.Most, uint8(cmp.Or(w.fits, usualPieces)))
	if f.bulk {
		r.Flags |= frame.WantBulk
	}
	// Under a ceiling all waits for the retries, and in a jam they take long.
	if f.nearlyDone() || w.asked && f.ceiling < math.MaxUint64 || p.Lag() > 0 && w.asked {
		r.Spare = spareFor(short, f.View.Loss())
	}
	f.request(now, w, p, r, pace.Terms{Key: keyOf(frame.KindWant, w.id, 0)})
	f.rateLimit.charge(now, w, short*length)
	f.takeOff(now, w, p, min(short+r.Spare, int(r.Most))*length, timeout+f.Out.Wait(now, pace.Control))
}

// offers holds the history that has come since neighbours were last told. So a late branch spreads while it is
// parked, and members that catch up together serve each other.
type offers struct {
	fetched []offer
	due     mono.Time
}

type offer struct {
	id      wire.ID
	holders []*mesh.Peer
}

func (f *Fetcher) sendOffers(now mono.Time) {
	slices.SortFunc(f.fetched, func(a, b offer) int { return a.id.Compare(b.id) })
	fetched := slices.DeleteFunc(slices.CompactFunc(f.fetched, func(a, b offer) bool { return a.id == b.id }), func(o offer) bool { return !f.View.Holds(o.id) })
	var ids []wire.ID
	peers, left := f.View.Peers(), offered
	for _, i := range f.Rand.Perm(len(peers)) {
		p := peers[i]
		l := f.claim(p)
		if ids = ids[:0]; l.peer == nil || left == 0 {
			continue
		}
		for _, w := range fetched {
			if w.id.Height > l.reach && !slices.Contains(w.holders, p) {
				ids = append(ids, w.id)
			}
		}
		left -= min(len(ids), 1)
		for some := range slices.Chunk(ids, frame.MaxOffer) {
			f.scratch = frame.Offer{IDs: some}.Append(f.scratch[:0])
			f.Out.Send(now, p, pace.Terms{Class: pace.Spare, Life: time.Second, Linger: offerEvery / 2}, f.scratch)
		}
	}
	f.offers = offers{due: mono.Never}
}
