package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Heads describe a log only while it has no holes. So a client asks the keepers by name for the holes in its own: for what it
// has given up, which may have turned up since, and for what a read has left out. What two keepers then deny takes a search.

// maxDoubts bounds the inquiries of the second kind in one look.
const maxDoubts = 8

// doubtEvery is how often the lowest gap is asked for while the member fetches from its neighbours.
const doubtEvery = 500 * time.Millisecond

// lostDoubts is for how long after a look keepers that are gone count as denying. A member that stays longer finds its gaps by itself.
const lostDoubts = 8 * time.Second

// inquiry asks all three keepers for some IDs, until two have sent all that they have of those.
type inquiry struct {
	poll
	ids   []wire.ID
	whole [fleet.Seats]bool
	// taking counts the answers whose bundles are being verified.
	taking int
	ended  bool
	// probes is true if a read is to bring the IDs. It then only finds out which the keepers lack, and asks for one byte of the others.
	// Three whole copies of a long bundle would take all of a short wake on a thin line.
	probes bool
}

type doubting struct {
	doubt *inquiry // or nil
	// doubts is how many more may begin.
	doubts    int
	doubtedAt mono.Time
	// putsOffDoubts is true while none may begin.
	putsOffDoubts bool
	// denied holds, in ascending order, what the member waits for and two keepers do not have.
	denied []wire.ID
	// stranded is true if some of that was left from an earlier wake.
	stranded bool
	// pastLeftovers is true once it has asked for the gaps of an earlier wake, or the time for that has passed.
	pastLeftovers bool
	// probed holds the IDs that a keeper has shown a probe in this wake.
	probed []wire.ID
	// suspects holds what denyAll last found awaited, in ascending order.
	suspects []wire.ID
	// aside holds the keepers' heads that are holes.
	aside []wire.ID
}

// inquire goes on with q, and reports whether it has ended.
func (v *Client) inquire(now mono.Time, q *inquiry) bool {
	if q.ended {
		return true
	}
	if _, _, ok := q.agreed(func(seat int) bool { return q.whole[seat] }); ok || len(q.ids) == 0 {
		q.cancel(v.Sessions)
		q.ended = q.taking == 0
		return q.ended
	}
	for seat := range q.voters {
		if q.voters[seat].ready(now, &v.channelCaller) {
			v.askByName(now, q, seat)
		}
	}
	return false
}

func (v *Client) askByName(now mono.Time, q *inquiry, seat int) {
	f := fetch{named: slices.DeleteFunc(slices.Clone(q.ids), v.member.Holds)}
	if q.probes {
		f.longest = 1
	}
	q.voters[seat].call = v.ask(now, seat, kindFetch, f.append(nil), func(now mono.Time, s standing, rest *wire.Reader) {
		q.voters[seat].answered(now, s)
		if ahead := *rest; s.refusal == 0 && ahead.Byte() == pageLong {
			held := ahead.ID()
			if slices.Contains(f.named, held) {
				q.voters[seat].againAt = now
			}
			q.ids = slices.DeleteFunc(q.ids, func(id wire.ID) bool { return id == held })
			v.probed = append(v.probed[max(0, len(v.probed)+1-fleet.Seats*maxNamed):], held)
		}
		raws, whole := v.readNamed(s, rest)
		if q.whole[seat] = whole; !whole && len(raws) == 0 {
			return
		}
		q.taking++
		v.member.Take(v.keepers[seat].Key, raws, func(now mono.Time) {
			q.taking--
			v.Changed(now)
		})
	})
}

// readNamed returns the bundles in the answer to a request by name, and whether they are all that the keeper has of those.
func (v *Client) readNamed(s standing, rest *wire.Reader) (raws [][]byte, whole bool) {
	form := rest.Byte()
	if s.refusal != 0 || form > pagePart {
		return nil, false
	}
	if form == pagePart {
		rest.ID()
	}
	raws = readCompact(rest, v.channel)
	return raws, form == pageWhole && rest.Err() == nil
}

// askForPassed returns a look's inquiry for the latest IDs that the member has given up.
func (v *Client) askForPassed() inquiry {
	ids := v.member.Passed()
	return inquiry{ids: slices.SortedFunc(slices.Values(ids[max(0, len(ids)-maxNamed):]), wire.ID.Compare)}
}

// hasLate reports whether the log on disk has those of them that the keepers have, or they wait for what the keepers deny.
func (v *Client) hasLate(now mono.Time, q *inquiry) bool {
	if !v.inquire(now, q) {
		return false
	}
	v.passed = 0
	for _, id := range q.ids {
		if !v.member.Holds(id) {
			v.passed += id.Prefix()
		} else if !v.member.OnDisk(id) && len(v.denied) == 0 {
			return false
		}
	}
	return true
}

func (v *Client) stopDoubting() {
	if v.doubt != nil {
		v.doubt.cancel(v.Sessions)
	}
	v.doubting = doubting{denied: v.denied, stranded: len(v.denied) > 0}
}

// Recall takes what was Denied in the last run. That stands until it comes, or a look ends without it.
func (v *Client) Recall(denied []wire.ID) {
	v.denied = slices.Clone(denied[:min(len(denied), maxNamed)])
}

// PutOffDoubts says whether the member is to wait for what the feed has left out, and not have the keepers deny it.
func (v *Client) PutOffDoubts(putsOff bool) { v.putsOffDoubts = putsOff }

// Denied returns, in ascending order, what the member waits for and the keepers cannot send.
func (v *Client) Denied() []wire.ID { return v.denied }

func (v *Client) has(id wire.ID) bool { return v.member.Holds(id) || v.member.Settled(id) }

// tickDoubt follows tickReading. A long read may outlast every wake, so what it has left behind is asked for while it runs.
// That may take half of a look's inquiries.
func (v *Client) tickDoubt(now mono.Time) {
	if v.doubt != nil && v.inquire(now, v.doubt) {
		v.denied, v.doubt = slices.SortedFunc(slices.Values(append(v.denied, v.doubt.ids...)), wire.ID.Compare), nil
		v.tickBy(now) // for a loan
	}
	v.reviewUnserved(now)
	v.denyAll(now)
	v.denied = slices.DeleteFunc(v.denied, v.has)
	v.doubtLeftovers(now)
	if v.doubt != nil || v.doubts == 0 || v.putsOffDoubts || !v.fetches(now) || len(v.rounds) > 0 && !v.rounds[0].answered() {
		return
	}
	if v.Pulling() {
		if v.doubts <= maxDoubts/2 || now.Sub(v.doubtedAt) < checkEvery {
			return
		}
		v.doubtedAt = now
	}
	leftOut := func(id wire.ID) bool { return v.reader.Passed(id) || v.calm && v.reader.AskedInVain(id) }
	stalled := v.reader.Stalled(now)
	if stalled { // busy keepers still deny
		gaps := v.member.Gaps()
		leftOut = func(id wire.ID) bool { return among(gaps, id) && !slices.Contains(v.probed, id) }
	}
	if len(v.rounds) == 0 && v.LacksUnkept() { // the neighbours are at it, and may be as stuck
		if v.tickBy(now.Add(checkEvery)); now.Sub(v.doubtedAt) < doubtEvery {
			return
		}
		gaps := slices.DeleteFunc(v.gaps(), func(id wire.ID) bool { return among(v.denied, id) })
		// A search takes a brief waker many wakes. So once a gap has outlasted one, all are searched for together.
		if !v.stranded || len(v.denied) == 0 {
			gaps = gaps[:min(len(gaps), 1)]
		}
		v.doubtedAt, leftOut = now, func(id wire.ID) bool { return slices.Contains(gaps, id) }
	}
	ids := slices.DeleteFunc(v.awaited(leftOut), func(id wire.ID) bool { return among(v.denied, id) })
	if ids = ids[:min(len(ids), maxNamed-len(v.denied))]; len(ids) > 0 {
		v.doubt, v.doubts = &inquiry{ids: ids, probes: stalled}, v.doubts-1
		v.inquire(now, v.doubt)
	}
	if len(v.rounds) == 0 && !v.LacksUnkept() && !v.Pulling() {
		v.doubts = 0
	}
}

// doubtLeftovers asks for the gaps that have outlasted a sleep, along with a wake's first look. A short wake may have no time to
// read in vain first, and a look that waits for none of them would end without asking. A crowd's gaps are mostly just late.
func (v *Client) doubtLeftovers(now mono.Time) {
	if v.pastLeftovers || len(v.rounds) == 0 {
		return
	}
	v.pastLeftovers = v.rounds[0].replies() > 0 || v.member.Crowd()
	if v.pastLeftovers || v.doubt != nil || v.putsOffDoubts || !v.fetches(now) {
		return
	}
	ids := v.awaited(func(id wire.ID) bool { return !among(v.denied, id) })
	if ids = ids[:min(len(ids), maxNamed-len(v.denied))]; len(ids) > 0 {
		v.doubt, v.pastLeftovers = &inquiry{ids: ids, probes: true}, true
		v.inquire(now, v.doubt)
	}
}

// channelLost reports whether two keepers have no ticket for the channel.
func (v *Client) channelLost() bool {
	return len(v.rounds) > 0 && v.rounds[0].refusal() == fleet.NoTicket
}

// denyAll stands in for the inquiries of a look whose keepers are gone. It takes what is awaited twice in a row.
func (v *Client) denyAll(now mono.Time) {
	if !v.keepersGone() || now.Sub(v.rounds[0].since) > lostDoubts {
		return
	}
	if now.Sub(v.doubtedAt) >= checkEvery {
		stuck := v.awaited(func(id wire.ID) bool { return among(v.suspects, id) && !among(v.denied, id) })
		v.denied = slices.SortedFunc(slices.Values(append(stuck[:min(len(stuck), max(0, maxNamed-len(v.denied)))], v.denied...)), wire.ID.Compare)
		v.suspects, v.doubtedAt = v.awaited(func(wire.ID) bool { return true }), now
	}
	v.tickBy(v.doubtedAt.Add(checkEvery))
}

// gaps returns what parked bundles wait for. While the keepers' heads are known not to be all, the neighbours' follow.
func (v *Client) gaps() []wire.ID {
	ids := slices.Clone(v.member.Gaps())
	if v.Named != nil && (v.keepersGone() || v.LacksUnkept()) {
		ids = append(ids, slices.DeleteFunc(v.Named(), v.has)...)
	}
	return ids
}

// awaited returns, in ascending order, the lacking IDs that a parked bundle or a look waits for, and that pass a test.
func (v *Client) awaited(passes func(wire.ID) bool) []wire.ID {
	ids := append(v.gaps(), v.aside...)
	for _, r := range v.rounds {
		ids = append(ids, slices.Concat(r.heads[:]...)...)
	}
	ids = slices.DeleteFunc(ids, func(id wire.ID) bool { return !passes(id) || v.has(id) })
	return slices.Compact(slices.SortedFunc(slices.Values(ids), wire.ID.Compare))
}

// setHolesAside returns the heads that a look waits for. A hole has never been kept, so it is only searched for.
func (v *Client) setHolesAside(seat int, heads []wire.ID) []wire.ID {
	return slices.DeleteFunc(heads, func(id wire.ID) bool {
		hole := among(v.holes[seat], id)
		if hole && !v.has(id) && len(v.denied) < maxNamed {
			v.aside = highest(v.aside, []wire.ID{id})
			v.denied = slices.Compact(slices.SortedFunc(slices.Values(append(v.denied, id)), wire.ID.Compare))
		}
		return hole
	})
}

// forgetUnawaited follows the end of a look. A message that the keepers could not take may wait for any of them.
func (v *Client) forgetUnawaited() {
	if len(v.denied) == 0 && v.doubt == nil || v.LacksUnkept() {
		return
	}
	awaited := v.awaited(func(wire.ID) bool { return true })
	idle := func(id wire.ID) bool { return !among(awaited, id) }
	if v.denied = slices.DeleteFunc(v.denied, idle); v.doubt != nil {
		v.doubt.ids = slices.DeleteFunc(v.doubt.ids, idle)
	}
}
