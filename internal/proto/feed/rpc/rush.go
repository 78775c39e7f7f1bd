package rpc

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// The sleepers of a large, busy channel are owed more than its keepers can send. So a keeper that has spent its
// allowance says that it is busy, and introduces the client to awake members that have offered to help.

const (
	// A keeper sends up to budgetShare of its uplink. Its sessions get at least leastSessionsShare of that, whatever its links have taken over about linksMemory.
	budgetShare, leastSessionsShare, linksMemory = 0.85, 0.375, 500 * time.Millisecond
	// It seeds and relays a stream in the mesh with up to streamShare of its budget.
	streamShare = 0.25
	// A keeper is late while its packets wait for over longWait.
	longWait = 40 * time.Millisecond
	// From swampedWait it begins no long read for swampedFor, so that looks and deposits get through.
	swampedWait, swampedFor = 500 * time.Millisecond, 200 * time.Millisecond
	// offerLife is how long a handler holds an offer that nobody needs.
	offerLife = time.Minute
	// It holds that of a member that is behind for partialLife. For one client it passes over up to maxPassed offers of each list.
	partialLife, maxPassed = 2 * time.Second, 64
	// A client for whom there is no offer waits for one for up to pleaLife.
	pleaLife = time.Second
	// It holds up to maxOffers while somebody has asked for help within that time, and otherwise spareOffers.
	maxOffers, spareOffers = 8192, 64
)

// Allowance is what all the handlers of a keeper share.
type Allowance struct {
	// Mbit is the keeper's uplink in Mbit/s, or 0 for 1,000.
	Mbit float64
	// Unsent is the bytes that wait in its sessions. Over a second's worth show that it cannot send so much.
	Unsent int
	// Egress counts what its readers take of its budget.
	Egress feed.Egress
	// Forwarded holds how long it took to answer the deposits that siblings have passed on. Its fronts time those of phones.
	Forwarded latency.Histogram
	// links meters the packets of its links, and its long pages. The last page's turn ends at pagesUntil.
	links      flow.Meter
	pagesUntil mono.Time
	// lateAt is when a packet last waited long for its socket or its processor.
	lateAt, swampedUntil mono.Time
	// pools holds the loans of the handlers that have any.
	pools                     []*pool
	lentParts, depositedParts halves
}

// Waited says how long a packet has.
func (a *Allowance) Waited(now mono.Time, waited time.Duration) {
	if waited > longWait {
		a.lateAt = now
	}
	if a.swampedUntil = 0; waited > swampedWait { // one long wait among short ones soon passes
		a.swampedUntil = now.Add(swampedFor)
	}
}

// Swamped reports whether the keeper must put off backlogs for now.
func (a *Allowance) Swamped(now mono.Time) bool {
	return now < a.swampedUntil || float64(a.Unsent) > leastSessionsShare*a.Budget()
}

// Budget returns how many bytes a second the keeper may send in all. The rest of its uplink is slack, so that no queue builds up there.
func (a *Allowance) Budget() float64 { return budgetShare * cmp.Or(a.Mbit, 1000) * 1e6 / 8 }

// SentOnLinks counts a packet that belongs to no session.
func (a *Allowance) SentOnLinks(now mono.Time, bytes int) {
	a.links.Add(now, linksMemory, float64(bytes))
}

// Rate returns how many bytes a second the keeper's sessions may send: what its links and pages leave of the budget.
func (a *Allowance) Rate(now mono.Time) float64 {
	return max(a.Budget()-a.links.Rate(now, linksMemory), leastSessionsShare*a.Budget())
}

// Seeds returns to how many relays of each colour the keeper can afford to send a stream: about a third of its uplink, and
// few if it has lately been unable to keep up.
func (a *Allowance) Seeds(now mono.Time) int {
	const fewSeeds, mbitPerSeed, lateMemory = 8, 5, time.Minute
	if a.lateAt != 0 && now.Sub(a.lateAt) < lateMemory {
		return fewSeeds
	}
	return max(fewSeeds, int(cmp.Or(a.Mbit, 1000)/mbitPerSeed))
}

// StreamRate returns how many bytes a second it may spend on a stream in the mesh, whatever the stream's rate. The rest is for its mirrors, siblings and readers.
func (a *Allowance) StreamRate() float64 { return streamShare * a.Budget() }

// traits says, in an offer, what kind of helper a member is.
type traits byte

const (
	// relays means that its uplink also carries the stream.
	relays traits = 1 << iota
	// public means that a client behind a symmetric NAT can reach it too.
	public
	traitKinds = 1 << iota
)

// offer is a helper's call that waits.
type offer struct {
	waiter
	traits traits
	// top is the greatest height in the log of a helper that is behind, and otherwise 0.
	top uint64
}

// partial is the list of offers from helpers that are behind. The other lists are by traits.
const partial = traitKinds

// plea is a client's call that waits for an offer.
type plea struct {
	waiter
	symmetric bool
	// least is the height that a helper which is behind must have passed, or 0 if the client takes no such helper.
	least uint64
}

func (p *plea) suits(o *offer) bool {
	return (!p.symmetric || o.traits&public != 0) && (o.top == 0 || p.least > 0 && o.top > p.least) && o.From() != p.From()
}

// referring is a handler's part in that.
type referring struct {
	// offers holds those that wait, oldest first. Help is in demand until wantedUntil, and more is expected until offeredUntil.
	offers                    [traitKinds + 1][]offer
	wantedUntil, offeredUntil mono.Time
	// pleas holds those that wait, oldest first. The lists are by how many helpers the client has, and for each number that of the
	// clients behind symmetric NATs comes first, since few can help those.
	pleas [2 * maxHelpers][]plea
}

// caller is an offer or a plea.
type caller interface{ waiting() waiter }

func (w waiter) waiting() waiter { return w }

// takeFirst removes and returns the oldest call that suits, among the first maxPassed. It drops those whose sessions have ended.
func takeFirst[C caller](list *[]C, suits func(*C) bool) (found C, ok bool) {
	for i := 0; i < min(len(*list), maxPassed); {
		calls := *list
		found = calls[i]
		open := found.waiting().Open()
		if open && !suits(&found) {
			i++
			continue
		}
		copy(calls[1:], calls[:i])
		clear(calls[:1])
		if *list = calls[1:]; open {
			return found, true
		}
	}
	return found, false
}

// expire answers the calls that have waited in vain.
func expire[C caller](now mono.Time, d *Handler, lists [][]C) {
	for i, calls := range lists {
		for ; len(calls) > 0 && calls[0].waiting().until <= now; calls = calls[1:] {
			d.answer(calls[0].waiting().Request, appendParties(nil, nil))
		}
		if lists[i] = nil; len(calls) > 0 {
			lists[i], d.due = calls, min(d.due, calls[0].waiting().until)
		}
	}
}

// optional reads a last field that earlier releases leave out.
func optional(r *wire.Reader) uint64 {
	if r.Len() == 0 {
		return 0
	}
	return r.Height()
}

func (d *Handler) takeOffer(now mono.Time, request session.Request, r *wire.Reader) {
	o := offer{waiter{Request: request, until: now.Add(offerLife)}, traits(r.Byte()) % traitKinds, optional(r)}
	if r.Err() != nil {
		return
	}
	d.offeredUntil = now.Add(offerLife)
	for i := range d.pleas {
		if p, found := takeFirst(&d.pleas[i], func(p *plea) bool { return p.suits(&o) }); found {
			d.introduce(p.Request, []offer{o})
			return
		}
	}
	offers, limit := &d.offers[o.traits], spareOffers
	if o.top > 0 {
		offers, o.until = &d.offers[partial], now.Add(partialLife)
	}
	if now < d.wantedUntil {
		limit = maxOffers
	}
	if len(*offers) >= limit/traitKinds {
		d.answer(request, appendParties(nil, nil))
		return
	}
	*offers, d.due = append(*offers, o), min(d.due, o.until)
	d.backend.Touch()
}

func (d *Handler) expireOffers(now mono.Time) {
	expire(now, d, d.offers[:])
	expire(now, d, d.pleas[:])
}

// referRequest asks a keeper for helpers. Earlier releases send only the first two fields.
type referRequest struct {
	count     int
	symmetric bool
	// The client wants what lies above the height from, and has so many helpers already.
	from, has uint64
	// seenAs, if valid, is its address as some keeper has seen it.
	seenAs netip.AddrPort
}

func (q referRequest) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(q.count), flag(q.symmetric)), q.from), q.has)
	if q.seenAs.IsValid() {
		b = wire.AppendAddr(b, q.seenAs)
	}
	return b
}

func readReferRequest(r *wire.Reader) referRequest {
	q := referRequest{count: r.Count(maxHelpers), symmetric: r.Byte() == 1, from: optional(r), has: min(optional(r), maxHelpers-1)}
	if r.Len() > 0 {
		q.seenAs = r.Addr()
	}
	return q
}

// refer finds helpers for a client. Those that can help the fewest clients go first.
func (d *Handler) refer(now mono.Time, request session.Request, r *wire.Reader) {
	q := readReferRequest(r)
	if r.Err() != nil {
		return
	}
	p := plea{waiter: waiter{Request: request, until: now.Add(pleaLife)}, symmetric: q.symmetric || q.seenAs.IsValid() && q.seenAs != request.Addr()}
	if d.wantedUntil = now.Add(offerLife); q.from > 0 { // the client would soon overtake a helper that is only just ahead
		p.least = q.from + (max(d.backend.Top(), q.from)-q.from)/4
	}
	var offers []offer
	for _, list := range [...]traits{partial, 0, relays, public, public | relays} {
		for len(offers) < q.count {
			o, found := takeFirst(&d.offers[list], p.suits)
			if !found {
				break
			}
			offers = append(offers, o)
		}
	}
	pleas := &d.pleas[2*q.has+uint64(flag(!p.symmetric))]
	if len(offers) > 0 || q.count == 0 || now >= d.offeredUntil || len(*pleas) >= maxOffers/traitKinds {
		d.introduce(request, offers)
		return
	}
	*pleas, d.due = append(*pleas, p), min(d.due, p.until)
	d.backend.Touch()
}

// introduce tells a client and some helpers of each other.
func (d *Handler) introduce(client session.Request, offers []offer) {
	var helpers []fleet.Keeper
	for _, o := range offers {
		d.answer(o.Request, appendParties(nil, []fleet.Keeper{partyOf(client)}))
		helpers = append(helpers, partyOf(o.Request))
	}
	d.answer(client, wire.AppendAddr(binary.AppendUvarint(appendParties(nil, helpers), d.backend.Top()), client.Addr()))
}

func partyOf(r session.Request) fleet.Keeper { return fleet.Keeper{Key: r.From(), Addr: r.Addr()} }

func appendParties(b []byte, parties []fleet.Keeper) []byte {
	b = binary.AppendUvarint(b, uint64(len(parties)))
	for _, p := range parties {
		b = wire.AppendAddr(append(b, p.Key[:]...), p.Addr)
	}
	return b
}

// readParties returns none if the answer is cut short.
func readParties(r *wire.Reader) []fleet.Keeper {
	parties := make([]fleet.Keeper, r.Count(maxHelpers))
	for i := range parties {
		r.Fill(parties[i].Key[:])
		parties[i].Addr = r.Addr()
	}
	return slices.DeleteFunc(parties, func(p fleet.Keeper) bool { return r.Err() != nil || p.Addr == netip.AddrPort{} })
}
