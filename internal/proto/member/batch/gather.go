package batch

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/broadcast"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Draft is a bundle that is ready to be signed.
type Draft struct {
	Parents  []wire.ID
	Messages []*wire.Bundle
	// Loose says that the messages are too few for a bundle to save anything, and should be spread as they are.
	Loose bool
	// Backlog says that many messages wait.
	Backlog bool
	// Riders is how many bytes of a late branch may go with the bundle.
	Riders int
	// Lacking holds deps that pooled messages wait for.
	Lacking []wire.ID

	// full says that messages were left behind, and capped that it is only so that the bundle can be flooded.
	full, capped bool
	// braked says that the brake has bounded it, and not the limits on one bundle.
	braked bool
	// crowded says that not only those of returning authors were.
	crowded bool
	// spare is the bytes that returning authors may still take.
	spare int
}

// gap returns the least time between bundles. It follows the round trip, so a fast network does not wait.
func (p *Pool) gap() time.Duration {
	gap := min(p.trip*5/4, max(usualGap, p.trip/2), longestGap)
	// A slow stream waits for a bundle that is worth its packets, as far as the network leaves time for that.
	if p.filling > 0 && p.bytes < 2*worthwhile {
		gap = max(gap, min(mono.Seconds(worthwhile/p.filling), max(2*gap, leastSlowGap), spareTime-p.trip))
	}
	if p.Rivalled {
		gap = max(gap, min(2*gap, 2*usualGap))
	}
	if p.heavy {
		gap = max(gap, heavyGap)
	}
	if uplink := p.Out.Uplink(); uplink.Limited {
		gap = max(gap, min(mono.Seconds(broadcast.SeedOverhead/(headerShare*uplink.Rate)), 2*longestGap))
	}
	if p.brake.rate < startRate {
		return max(gap, p.brake.gap())
	}
	return gap
}

// Deadline returns when a publisher should next call Gather.
func (p *Pool) Deadline() mono.Time {
	if len(p.byPrefix) == 0 {
		return mono.Never
	}
	return p.notBefore
}

// Postpone puts the next Gather off by a fraction of a gap.
func (p *Pool) Postpone(now mono.Time) {
	if p.notBefore = now.Add(p.gap() / 4); now.Sub(p.sweptAt) >= brakeEvery {
		p.sweep(now, true)
	}
}

// Gather picks the messages of the next bundle, if one is due. Busy says whether the channel is, and floods
// whether bundles travel whole. The caller publishes the draft, and then calls Published or Forged.
func (p *Pool) Gather(now mono.Time, busy, floods bool) (d Draft) {
	// A message that waits for a dep is looked at again soon, since the dep may come at any moment.
	p.Postpone(now)
	room := p.brake.room(now, max(p.gap(), min(now.Sub(p.publishedAt), longestGap)))
	d.Backlog = len(p.sources) > looseCount
	// The last bundle's spare copies get a while to leave too, but what this member relays or answers must not hold the stream up.
	wait := p.Out.Wait(now, pace.Publish)
	if now.Sub(p.publishedAt) < 2*p.gap() {
		wait += p.Out.Wait(now, pace.Relay) - p.Out.Wait(now, pace.Answer)
	}
	if wait > p.gap()/4 || room <= 0 {
		p.brake.limited = p.brake.limited || room <= 0
		return d
	}
	p.sweep(now, true)
	p.lineUp()
	most := min(maxBytes, max(leastRoom, int(p.Out.Uplink().Rate*uplinkRoom.Seconds())))
	room, d.braked = min(room, most), room < most
	if d.capped = floods && room > floodedBytes; d.capped {
		room = floodedBytes
	}
	d.Loose = !busy && p.handed.Count(now, looseMemory) <= looseCount && len(p.queue) <= looseCount
	if d.spare = room; p.brake.queued() {
		d.spare = room / returningPart
	}
	if p.returningRate > 0 {
		d.spare = min(d.spare, int(p.returningRate*p.gap().Seconds()))
	}
	named := map[wire.ID]bool{} // cited or held
	for before := -1; before < len(d.Messages) && !d.full; {
		before = len(d.Messages)
		room = p.pass(now, &d, named, room)
	}
	d.Riders = min(room, p.brake.spare(now, p.gap()))
	if len(d.Messages) > 0 {
		d.Parents = append(p.heads.spread(now, p.Log.Heads(), named, spreadTrips*p.trip), p.recentBundles(now)...)
	}
	return d
}

// recentBundles returns the stream's last few bundles. A member that lost several in one outage learns of them all
// from the next, and asks for them in one round trip.
func (p *Pool) recentBundles(now mono.Time) (ids []wire.ID) {
	history := p.brake.history
	for _, published := range history[max(0, len(history)-citedBundles):] {
		if p.trip >= citedFrom && now.Sub(published.at) < citedFor && p.Log.Citable(published.id) {
			ids = append(ids, published.id)
		}
	}
	return ids
}

// pass adds to d the messages whose deps are met, as far as there is room, and returns the room that is left.
func (p *Pool) pass(now mono.Time, d *Draft, named map[wire.ID]bool, room int) int {
	unmet := func(dep wire.ID) bool { return !named[dep] && !p.Log.Citable(dep) }
	d.Lacking = d.Lacking[:0]
	for _, m := range p.queue {
		b := m.message
		if named[b.ID] || m.source.returning && d.spare <= 0 && room > 0 {
			continue
		}
		if at := slices.IndexFunc(b.Cites, unmet); at >= 0 {
			if dep := b.Cites[at]; m.turn%maxPooled == 0 && now.Sub(m.seenAt) > p.trip/2 && p.lacks(dep) && len(d.Lacking) < backlogged {
				d.Lacking = append(d.Lacking, dep)
			}
			continue
		}
		if d.full = room <= 0 || len(d.Messages) == wire.MaxMessages || len(named)+len(b.Cites) >= wire.MaxCites-maxParents; d.full {
			d.crowded = !m.source.returning
			break
		}
		if m.source.returning {
			d.spare -= packedSize(b)
		}
		for _, dep := range b.Cites {
			named[dep] = true
		}
		named[b.ID], room, d.Messages = true, room-packedSize(b), append(d.Messages, b)
	}
	return room
}

// packedSize returns about how many bytes a solo message takes in a bundle, where its deps are shared.
func packedSize(b *wire.Bundle) int { return len(b.Raw) - max(0, len(b.Cites)-1)*wire.HashSize }

func (p *Pool) lacks(dep wire.ID) bool { return p.byPrefix[dep.Prefix()] == nil && !p.Log.Has(dep) }

// lineUp orders the queue by each source's first message, then each one's second, and so on. So a backlog
// delays only its own author. Within a turn, the lowest goes first. Returning authors come after all others, since
// what they wrote is late already.
func (p *Pool) lineUp() {
	slices.SortStableFunc(p.queue, func(a, b *pooled) int { return cmp.Compare(a.message.ID.Height, b.message.ID.Height) })
	for _, m := range p.queue {
		if m.source.turns = 0; m.source.returning {
			m.source.turns = maxPooled
		}
	}
	returning, bytes := 0, 0
	for _, m := range p.queue {
		if m.turn = m.source.turns; m.turn == maxPooled {
			returning, bytes = returning+1, bytes+m.source.bytes
		}
		m.source.turns++
	}
	if returning >= returningCrowd {
		p.returningRate = min(max(p.returningRate, leastReturning, float64(bytes)/returningTime.Seconds()), mostReturning)
	} else if returning < returningCrowd/4 {
		p.returningRate = 0
	}
	slices.SortStableFunc(p.queue, func(a, b *pooled) int { return cmp.Compare(a.turn, b.turn) })
}

// Published notes that d has gone out as b.
func (p *Pool) Published(now mono.Time, d *Draft, b *wire.Bundle) {
	p.Delivered(b)
	p.carried.Add(now, time.Second, float64(len(b.Raw)))
	p.filling = max(p.carried.Rate(now, time.Second), usualMessage*p.handed.Rate(now, looseMemory))
	p.heavy = p.handed.Count(now, looseMemory) > heavyCount
	p.brake.published(now, b, d.full, p.gap(), p.trip)
	if !d.crowded {
		p.roomAt = now
	}
	// One full bundle only shows that a lost message has come, with all that waited for it.
	if now.Sub(p.roomAt) > 2*p.gap()+p.trip && !slices.ContainsFunc(p.queue, func(m *pooled) bool { return 2*m.source.bytes > p.bytes }) {
		p.fullUntil = now.Add(deliveryMemory)
	}
	p.publishedAt, p.notBefore = now, now.Add(p.gap())
	// The bounds on one bundle must not bound the stream. The brake and the uplink do that.
	if d.full && (d.capped || !d.braked && p.brake.rate >= startRate) {
		p.notBefore = now.Add(p.gap() / 4)
	}
}

// Forged drops the messages of d whose signatures are bad, and reports whether there were any.
func (p *Pool) Forged(d *Draft) (found bool) {
	for _, b := range d.Messages {
		if m := p.byPrefix[b.ID.Prefix()]; m != nil && !p.Codec.Verify(b) {
			p.drop(m)
			p.rejected++
			found = true
		}
	}
	return found
}

// heads keeps the stream from waiting for a bundle that has not spread yet.
type heads struct {
	// older were the heads at least one period ago, and newer at takenAt.
	older, newer []wire.ID
	takenAt      mono.Time
	// Until allUntil every head is cited.
	allUntil mono.Time
}

// CiteAll has the next bundles cite every head, since members wait for that to deliver a branch that they hold.
func (p *Pool) CiteAll(now mono.Time) { p.heads.allUntil = now.Add(2*p.gap() + p.trip) }

// spread returns the highest of the heads that a message cites anyway, or that have been heads for a period.
func (h *heads) spread(now mono.Time, current []wire.ID, cited map[wire.ID]bool, period time.Duration) []wire.ID {
	if now.Sub(h.takenAt) >= period {
		h.older, h.newer, h.takenAt = h.newer, append(h.older[:0], current...), now
	}
	parents := slices.DeleteFunc(slices.Clone(current), func(id wire.ID) bool {
		_, old := slices.BinarySearchFunc(h.older, id, wire.ID.Compare)
		return !old && !cited[id] && now >= h.allUntil
	})
	return parents[max(0, len(parents)-maxParents+citedBundles+1):]
}
