package visit

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// The sleepers of a large, busy channel are owed more than its keepers can send. So a keeper that has spent its
// allowance says that it is busy, and introduces the visitor to awake members that have offered to help.

const (
	// A keeper is late while its packets wait for over longWait.
	longWait = 40 * time.Millisecond
	// From swampedWait it begins no long read for swampedFor, so that looks and deposits get through.
	swampedWait, swampedFor = 500 * time.Millisecond, 200 * time.Millisecond
	// offerLife is how long a desk holds an offer that nobody needs.
	offerLife = time.Minute
	// It holds up to maxOffers while somebody has asked for help within that time, and otherwise spareOffers.
	maxOffers, spareOffers = 8192, 64
)

// Allowance is what all the desks of a keeper share.
type Allowance struct {
	// Mbit is the keeper's uplink in Mbit/s, or 0 for 1,000.
	Mbit float64
	// Unsent is the bytes that wait in its sessions. Over a second's worth show that it cannot send so much.
	Unsent int
	// lateAt is when a packet last waited long for its socket or its processor.
	lateAt, swampedUntil mono.Time
	// pools holds the loans of the desks that have any.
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
	return now < a.swampedUntil || float64(a.Unsent) > a.Rate()
}

// Rate returns how many bytes a second the keeper's sessions may send: about a third of its uplink. The rest is left to
// the mesh and to loss.
func (a *Allowance) Rate() float64 { return cmp.Or(a.Mbit, 1000) * 40e3 }

// Seeds returns to how many relays of each colour the keeper can afford to send a stream: about a third of its uplink, and
// few if it has lately been unable to keep up.
func (a *Allowance) Seeds(now mono.Time) int {
	const fewSeeds, mbitPerSeed, lateMemory = 8, 5, time.Minute
	if a.lateAt != 0 && now.Sub(a.lateAt) < lateMemory {
		return fewSeeds
	}
	return max(fewSeeds, int(cmp.Or(a.Mbit, 1000)/mbitPerSeed))
}

// traits says, in an offer, what kind of helper a member is. The lower ones are given out first.
type traits byte

const (
	// relays means that its uplink also carries the stream.
	relays traits = 1 << iota
	// public means that a visitor behind a symmetric NAT can reach it too.
	public
	traitKinds = 1 << iota
)

// referring is a desk's part in that.
type referring struct {
	// offers holds those that wait, oldest first. Help is in demand until wantedUntil.
	offers      [traitKinds][]waiter
	wantedUntil mono.Time
}

func (d *Desk) takeOffer(now mono.Time, request session.Request, t traits) {
	limit := spareOffers
	if now < d.wantedUntil {
		limit = maxOffers
	}
	if offers := &d.offers[t%traitKinds]; len(*offers) < limit/traitKinds {
		*offers = append(*offers, waiter{Request: request, until: now.Add(offerLife)})
		d.due = min(d.due, now.Add(offerLife))
		d.shelf.Touch()
	} else {
		d.answer(request, appendParties(nil, nil))
	}
}

func (d *Desk) expireOffers(now mono.Time) {
	for t, offers := range d.offers {
		for ; len(offers) > 0 && offers[0].until <= now; offers = offers[1:] {
			d.answer(offers[0].Request, appendParties(nil, nil))
		}
		if d.offers[t] = nil; len(offers) > 0 {
			d.offers[t], d.due = offers, min(d.due, offers[0].until)
		}
	}
}

// refer introduces a visitor and up to count helpers to each other.
func (d *Desk) refer(now mono.Time, request session.Request, count int, symmetric bool) {
	d.wantedUntil = now.Add(offerLife)
	visitor := appendParties(nil, []fleet.Keeper{partyOf(request)})
	var helpers []fleet.Keeper
	for t := range traits(traitKinds) {
		offers := d.offers[t]
		for ; len(offers) > 0 && len(helpers) < count && (t&public != 0 || !symmetric); offers = offers[1:] {
			if o := offers[0].Request; o.Open() && o.From() == request.From() {
				d.answer(o, appendParties(nil, nil))
			} else if o.Open() {
				d.answer(o, visitor)
				helpers = append(helpers, partyOf(o))
			}
			offers[0] = waiter{}
		}
		d.offers[t] = offers
	}
	d.answer(request, appendParties(nil, helpers))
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
