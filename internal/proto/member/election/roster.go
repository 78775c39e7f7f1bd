package election

import (
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// displaces reports whether r is to replace the roster that this member follows. A carrier may name its
// successor, and one whose bundles have stopped gives way to any greater roster. Otherwise r's own bundles
// must be arriving, so a roster that names nobody real displaces nothing that works.
func (e *Election) displaces(now mono.Time, r *frame.Roster) bool {
	current := &e.roster
	greater := r.Compare(current) > 0
	theirs, ours := e.flowOf(now, r.Carrier), e.flowOf(now, current.Carrier)
	settled := now.Sub(e.seatedAt) >= 2*e.pause()
	switch {
	case r.Issuer == current.Carrier || r.Carrier == current.Issuer && !greater:
		return greater
	case e.orphaned(now):
		return greater
	case r.Carrier == current.Carrier:
		return greater && ours == 0
	case r.Term == current.Term && r.Since == r.Term && current.Since == r.Term && !settled:
		return greater // candidates of one election, whose first bundles say nothing yet
	case !greater && !settled:
		return false
	case greater && e.stallAt() <= now && e.traffic.streamOf(r.Carrier).bundles < leastBundles:
		return true
	case ours == 0:
		return greater || theirs > 0
	// Of two streams, as when a partition heals, the senior stays unless the other is far busier.
	case r.Since < current.Since || r.Since == current.Since && greater:
		return busier*theirs >= ours
	default:
		return theirs > busier*ours
	}
}

// flowOf returns the size of a carrier's bundles. It fades to 0 in the second half of a pause.
func (e *Election) flowOf(now mono.Time, carrier wire.Key) float64 {
	s := e.traffic.streamOf(carrier)
	return s.size() * max(0, min(1, 2-2*now.Sub(s.lastAt).Seconds()/e.pause().Seconds()))
}

// hearRoster takes a roster whose signature has not been checked.
func (e *Election) hearRoster(now mono.Time, r *frame.Roster) {
	switch {
	case r.Compare(&e.roster) == 0 || r.Term > e.lastTerm():
	case e.displaces(now, r):
		e.adoptIfSigned(now, r)
	case (r.Compare(&e.roster) > 0 || r.Since < e.roster.Since && e.flows(now, r.Carrier)) &&
		(e.rival == nil || e.flowOf(now, r.Carrier) >= e.flowOf(now, e.rival.Carrier)):
		e.rival = r
	}
}

func (e *Election) weighRival(now mono.Time) {
	if r := e.rival; r != nil && e.displaces(now, r) {
		e.rival = nil
		e.adoptIfSigned(now, r)
	}
}

func (e *Election) adoptIfSigned(now mono.Time, r *frame.Roster) {
	if e.Codec.VerifySignature(r.Issuer, r.Signed(e.Channel), r.Signature) {
		e.adopt(now, r)
	}
}

func (e *Election) adopt(now mono.Time, r *frame.Roster) {
	if e.rival != nil && e.rival.Compare(r) <= 0 {
		e.rival = nil
	}
	before := e.roster
	e.roster, e.standAt, e.pollUntil = *r, mono.Never, 0
	e.Rosters++
	if r.Carrier != before.Carrier {
		if r.Issuer == before.Carrier && r.Staffed() {
			e.traffic.passOn(before.Carrier, r.Carrier)
		}
		e.seatedAt = now
		if r.Term != before.Term && before.Staffed() {
			e.turnover.Add(now, turnoverMemory, 1)
			e.formers = append(e.formers[max(0, len(e.formers)+1-maxFormers):], former{before.Carrier, now, r.Issuer == before.Carrier})
		}
	}
	e.takePlace(now, &before)
	e.rosterChanged(now)
}

// issue signs and adopts r, with a term above all that this member has heard of. The crew hears of it first, and so
// does the last. A standby that is dismissed gets no more beats, and would cover.
func (e *Election) issue(now mono.Time, r frame.Roster) {
	r.Term, r.Issuer, r.Servers = e.roster.Term+1, e.self(), e.servers(r.Crew[:])
	r.Haste = e.haste(now)
	if e.rival != nil {
		r.Term = max(r.Term, e.rival.Term+1)
	}
	if r.Since = r.Term; e.Carrying() {
		r.Since = e.roster.Since
	}
	if r.Term > e.lastTerm() {
		return
	}
	r.Signature = wire.Sign(e.Key, r.Signed(e.Channel))
	told := slices.Concat(r.Crew[:], e.roster.Crew[:])
	e.adopt(now, &r)
	for i, addr := range told {
		if self, _ := e.Member.Address(); addr.IsValid() && addr != self && slices.Index(told, addr) == i {
			e.tellCrew(now, addr)
		}
	}
}

// reconsider starts the countdown to an election if the channel wants a crew and has none.
func (e *Election) reconsider(now mono.Time) {
	// A channel stays busy for seconds after a burst, and that is no time to put a crew in the way of a lone message.
	flowing := e.traffic.burst.Count(now, burstMemory) > 2
	if !e.roster.Staffed() && e.wanted(now) && (flowing || e.Plans(now)) {
		e.countDown(now, float64(e.census.Standing()))
	}
}

// Complain says that the crew has failed this member as an author. Unless it works for others, it is replaced.
func (e *Election) Complain(now mono.Time) {
	if e.roster.Staffed() && !e.Carrying() && !e.flows(now, e.roster.Carrier) && e.hadItsChance(now, e.pause()) {
		e.countDown(now, Stagger(e.Rand, e.Writers(now), time.Second).Seconds()/2)
	}
}

// hadItsChance reports whether the carrier has held its place for a time that doubles with each recent change.
// Under overload every carrier looks bad, and changing it again only adds to the load. So a member that lags is no judge.
func (e *Election) hadItsChance(now mono.Time, least time.Duration) bool {
	turnover := e.turnover
	return e.Out.Uplink().Lag == 0 && float64(now.Sub(e.seatedAt)) >= float64(least)*math.Exp2(min(turnover.Count(now, turnoverMemory), maxDoublings))
}

// doubling returns about half the time that a roster takes to spread, so that few stand before it reaches them.
func (e *Election) doubling(now mono.Time) time.Duration {
	hop := e.Trip() + e.Out.Wait(now, pace.Relay)
	if e.Lossy() {
		hop *= lossyTries
	}
	return hop * time.Duration(bits.Len(uint(e.Members(now)))) / 4
}

func (e *Election) countDown(now mono.Time, doublings float64) {
	if e.standAt == mono.Never && !e.Abstains {
		e.standAt, e.countedFrom, e.doublings, e.hasty = now, now, doublings, false
	}
}

// stand ends the countdown.
func (e *Election) stand(now mono.Time) {
	// Queues may have built up since the countdown began, and then a roster takes longer to spread.
	if e.standAt = e.countedFrom.Add(time.Duration(e.doublings * float64(e.doubling(now)))); e.standAt > now {
		return
	}
	switch e.standAt = mono.Never; {
	case e.hasty:
		e.poll(now)
	case e.roster.Staffed() && e.flows(now, e.roster.Carrier) && !e.orphaned(now) || e.CutOff(now) || len(e.Member.Peers()) == 0:
	default:
		e.nominate(now)
	}
}

// nominate names a carrier: this member if strangers can reach it, or else a neighbour that they can, or else
// this member all the same.
func (e *Election) nominate(now mono.Time) {
	addr, public := e.Member.Address()
	fit := !e.declines() && e.Member.Able()
	switch nominee := e.candidate(now, nil); {
	case !e.roster.Staffed() && !e.wanted(now):
	case fit && public:
		e.lead(now, [frame.CrewSize]netip.AddrPort{addr})
	case nominee != nil:
		e.issue(now, frame.Roster{Carrier: nominee.Key, Copies: frame.MaxCopies, Crew: e.fill(now, [frame.CrewSize]netip.AddrPort{nominee.Addr})})
	case fit:
		e.lead(now, [frame.CrewSize]netip.AddrPort{})
	}
}
