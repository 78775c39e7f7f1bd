package handover

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/member/throttle"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// soloing is the state of publishing without a carrier. That costs every member several times what a carried
// message does, so authors that all gave up on a slow crew would turn a delay into a collapse. They take
// staggered turns, and the turns start afresh while the channel has more such bundles than it can afford.
type soloing struct {
	solos flow.Meter // the cost of the others', in bytes
	// turnAt is this author's turn, or Never if it waits for none. It has waited since waitingSince.
	turnAt, waitingSince mono.Time
	// aloneAt is when it last published. It does not try the crew again before aloneUntil.
	aloneAt, aloneUntil mono.Time
	awaitsSync          bool
	// patient is that of the last Tick.
	patient bool
	// largeAt is when it last published a message too large to carry. Until heavyUntil such messages count as frequent.
	largeAt, heavyUntil mono.Time
}

func (q *Queue) spares(now mono.Time) bool { return q.patient && now.Sub(q.progressAt) < jamPatience }

// Observe takes a live bundle that neither a carrier nor this member has published.
func (q *Queue) Observe(now mono.Time, b *wire.Bundle) {
	if carriable(b) || !b.Solo() {
		q.solos.Add(now, soloMemory, soloCost*float64(min(len(b.Raw), largestSolo)))
	}
}

// goAlone publishes entries[first], with as many after it as one bundle holds, if it may now.
func (q *Queue) goAlone(now mono.Time, v *View, first int, fx *Effects) {
	count := 1
	// A message that is said to be published goes as it is. Members that have it then drop it, whereas a new
	// bundle around it would have to reach them all.
	if e := &q.entries[first]; v.Packs && carriable(e.bundle) && e.state != published && !q.waitsForDeps(first) {
		count = q.packable(first)
	}
	if q.awaitsSync = count > 1 && v.Syncing; q.awaitsSync {
		return
	}
	if at := q.nextAlone(now, v, q.entries[first].bundle, first+count < len(q.entries), fx.Failed); at > now {
		q.wakeAt(at)
		return
	}
	for i := first; i < first+count; i++ {
		e := &q.entries[i]
		if e.state != saved && e.state != alone {
			q.Fallbacks++
		}
		if !carriable(e.bundle) {
			q.noteLarge(now, v.Trip)
		}
		e.state, e.due = alone, now.Add(logWait)
		q.limit.Spend(now, throttle.Limit, len(e.bundle.Raw))
		fx.Alone = append(fx.Alone, e.bundle)
	}
	if fx.Failed {
		q.aloneUntil = now.Add(min(now.Sub(q.progressAt), logWait))
		q.progressAt = now
	}
	if carriable(fx.Alone[0]) {
		q.turnAt = mono.Never
	}
	q.released, q.aloneAt = max(q.released, first+count), now
	q.wakeAt(now)
}

// noteLarge has an author publish all its messages itself while large ones are frequent. Each change between the crew
// and itself takes a round trip, so it would fall ever further behind.
func (q *Queue) noteLarge(now mono.Time, trip time.Duration) {
	if now.Sub(q.largeAt) < largeTrips*trip {
		q.heavyUntil = now.Add(largeTrips * trip)
	}
	q.largeAt = now
}

// waitsForDeps reports whether the log lacks a dep of entries[at]. A bundle could not cite that.
func (q *Queue) waitsForDeps(at int) bool {
	for _, dep := range q.entries[at].bundle.Cites {
		if !q.log.Has(dep) {
			return true
		}
	}
	return false
}

func (q *Queue) packable(first int) (count int) {
	bytes, deps := 0, 0
	for _, e := range q.entries[first:min(len(q.entries), first+maxPacked)] {
		if bytes, deps = bytes+len(e.bundle.Raw), deps+len(e.bundle.Cites); bytes > maxPackedBytes || deps > maxPackedDeps {
			break
		}
		count++
	}
	return max(1, count)
}

// nextAlone returns when b may be published. Full says that more messages wait than its bundle holds.
func (q *Queue) nextAlone(now mono.Time, v *View, b *wire.Bundle, full, failed bool) mono.Time {
	if v.Held || q.spares(now) && carriable(b) && now >= q.heavyUntil {
		return now.Add(max(v.Trip, leastPatience))
	}
	if q.limit.Left(now, throttle.Limit) <= 0 {
		return q.limit.Refilled(now, throttle.Limit)
	}
	if wait := q.out.Wait(now, pace.Publish); wait > v.Trip/2 {
		return now.Add(min(wait/2, time.Second))
	}
	if v.Unrationed || !carriable(b) {
		return now
	}
	// Messages that are written close together share a bundle.
	gap := v.Trip / 4
	if v.Busy {
		gap = v.Trip
	}
	if at := q.aloneAt.Add(gap); at > now && v.Packs && !full {
		return at
	}
	if now < q.heavyUntil { // its large messages cost the channel more, and wait for no turn
		return now
	}
	return q.turn(now, v, failed)
}

// turn returns when it is this author's turn.
func (q *Queue) turn(now mono.Time, v *View, failed bool) mono.Time {
	affordable := float64(fallbackRate)
	if v.Crew == nil || !v.Busy {
		affordable = max(crewlessRate, q.out.Uplink().Share)
	}
	queued := q.out.Wait(now, pace.Relay) > v.Trip && !q.out.Uplink().Exempt
	crowded := q.solos.Rate(now, soloMemory) > affordable || v.Busy && (queued || v.Lossy && v.Crew == nil)
	switch {
	case q.turnAt == mono.Never && !crowded && (!failed || !v.Busy): // in a calm channel few authors give up together
		return now
	case q.turnAt == mono.Never:
		q.waitingSince = now
	case now < q.turnAt || !crowded:
		return q.turnAt
	case now.Sub(q.waitingSince) >= longestPatience:
		return now
	}
	q.turnAt = now.Add(v.Trip/4 + election.Stagger(q.rand, v.Writers, v.Trip*3/2))
	return q.turnAt
}
