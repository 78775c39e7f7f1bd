// Package branch merges the messages that come late, as from the other side of a partition, into a busy channel's stream
// of bundles. The carrier leads, and every member takes part.
//
// Once anybody cites such a branch, the stream stalls for all who lack it. So the carrier alone fetches it, and passes it
// on in the stream's own bundles as it delivers it. The others leave it to the carrier meanwhile. If they must fetch it
// after all, everybody keeps it parked until hand-overs show the carrier that members hold it (poll.go).
package branch

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

type keptConvoy struct {
	bundle *wire.Bundle
	until  mono.Time
}

// Merge is one member's part in that, in one channel. The zero value is ready.
type Merge struct {
	// Riders have come lately until ridesUntil.
	ridesUntil mono.Time
	// pace bounds what the carrier has loaded. It does not fall as the branch shrinks.
	pace   flow.Limit
	loaded flow.Bucket
	// rival counts the messages of another stream that keeps pace. Until evenUntil, it has lately been about as large.
	rival     flow.Meter
	evenUntil mono.Time
	// fetched says that much is still parked of such a stream's branch. Members have fetched that, so it need not ride.
	fetched bool
	// ours and theirs count the live messages of the member's own stream, and of others.
	ours, theirs flow.Meter
	// bulkAt is when a late bundle last came with many more to follow, or 0.
	bulkAt mono.Time
	// lowest is the least height of the branch that began to come at beganAt. Until defersUntil, some of it waits for its turn.
	lowest               uint64
	beganAt, defersUntil mono.Time
	// So much of it has come.
	bundles, messages float64

	convoys []keptConvoy // oldest first
	answers []answer     // oldest first
}

// Rides reports whether a branch of so many messages is passed through the stream.
func (m *Merge) Rides(now mono.Time, messages int) bool {
	return messages <= longestRide && !m.Rivalled(now) && !m.fetched
}

// Short reports whether a branch of so many messages rides even in a channel that is smaller than Crowd. An example is the
// last few bundles of a carrier that was replaced. Many members never hear of such a branch, so the carrier's poll would
// never release it, and the members that have delivered it could not get their messages packed until the carrier lost patience.
func (m *Merge) Short(now mono.Time, messages int) bool {
	return messages <= shortRide && !m.Rivalled(now)
}

// Remains says how many messages are still parked.
func (m *Merge) Remains(now mono.Time, messages int) {
	m.fetched = (m.fetched || m.Rivalled(now)) && messages > shortRide
}

// Rival takes a bundle of another stream. Size is its messages, as a share of a usual bundle's.
// If the sides are about even, each fetches the other's branch: the stream would send both branches to both.
func (m *Merge) Rival(now mono.Time, size float64) {
	if m.rival.Add(now, time.Second, min(size, 1)); m.rival.Count(now, time.Second) >= evenBundles {
		m.evenUntil = now.Add(grace)
	}
}

// Rivalled reports whether another such stream reaches the same members.
func (m *Merge) Rivalled(now mono.Time) bool { return now < m.evenUntil }

// Live takes a bundle of so many messages that is spreading, in the member's own stream or in another.
func (m *Merge) Live(now mono.Time, messages int, own bool) {
	if own {
		m.ours.Add(now, time.Second, float64(messages))
	} else {
		m.theirs.Add(now, time.Second, float64(messages))
	}
}

// Outnumbered reports whether another stream is so much larger that this side's branch will ride in it.
func (m *Merge) Outnumbered(now mono.Time) bool {
	return m.Rivalled(now) && m.theirs.Count(now, time.Second) > outnumbered*m.ours.Count(now, time.Second)
}

// Room returns how many bytes of riders the carrier may send now, with so many messages still to go.
func (m *Merge) Room(now mono.Time, messages int) int {
	rate := max(leastRide, float64(messages*usualMessage)/rideTime.Seconds())
	if rate > m.pace.Rate || now >= m.ridesUntil {
		m.pace = flow.Limit{Rate: rate, Burst: rate / 8}
	}
	return int(m.loaded.Left(now, m.pace))
}

// Loaded counts the bytes that it has sent.
func (m *Merge) Loaded(now mono.Time, bytes int) { m.loaded.Spend(now, m.pace, bytes) }

// Leaves reports whether a member that follows the stream still leaves to the carrier a bundle that it has known of since then.
func (m *Merge) Leaves(now, since mono.Time) bool {
	return now < min(max(since.Add(grace), m.ridesUntil), since.Add(longestLeave))
}

// Underway reports whether a branch is coming, in the stream or otherwise.
func (m *Merge) Underway(now mono.Time) bool {
	return now < m.ridesUntil || m.bulky(now)
}

func (m *Merge) bulky(now mono.Time) bool { return m.bulkAt != 0 && now.Sub(m.bulkAt) < bulkMemory }

// Rode notes a convoy of the carrier's.
func (m *Merge) Rode(now mono.Time) { m.ridesUntil = now.Add(grace) }

// Keep keeps a convoy for neighbours that lack pieces of it.
func (m *Merge) Keep(now mono.Time, convoy *wire.Bundle) {
	m.convoys = append(slices.Delete(m.convoys, 0, max(0, len(m.convoys)+1-maxConvoys)), keptConvoy{convoy, now.Add(convoyLife)})
}

// Convoy returns the kept convoy of a bundle, or nil.
func (m *Merge) Convoy(id wire.ID) *wire.Bundle {
	if at := slices.IndexFunc(m.convoys, func(k keptConvoy) bool { return k.bundle.ID == id }); at >= 0 {
		return m.convoys[at].bundle
	}
	return nil
}

// InConvoy returns b in the form in which it travels.
func (m *Merge) InConvoy(b *wire.Bundle) *wire.Bundle { return cmp.Or(m.Convoy(b.ID), b) }

// Deadline returns when Tick is next due.
func (m *Merge) Deadline() mono.Time {
	if len(m.convoys) == 0 {
		return mono.Never
	}
	return m.convoys[0].until
}

// Tick drops the convoys whose time is up.
func (m *Merge) Tick(now mono.Time) {
	m.convoys = slices.DeleteFunc(m.convoys, func(k keptConvoy) bool { return k.until <= now })
}

// Parked notes a late bundle. Bulk says that many more are to follow.
func (m *Merge) Parked(now mono.Time, b *wire.Bundle, bulk bool) {
	height := b.ID.Height
	if !m.bulky(now) {
		m.lowest, m.beganAt, m.bundles, m.messages = height, now, 0, 0
	}
	m.bundles, m.messages = m.bundles+1, m.messages+float64(max(1, len(b.Messages)))
	m.lowest, bulk = min(m.lowest, height), bulk || m.Deferring(now)
	if bulk && now < m.evenUntil {
		m.evenUntil = now.Add(grace)
	}
	if bulk {
		m.bulkAt = now
	}
}

// Defers reports whether it is too early to fetch a height of a branch that ends at top. Each bundle adds stride heights.
// Whole sides fetch the branch at once, and at full speed they would crowd out the stream.
func (m *Merge) Defers(now mono.Time, height, top uint64, stride float64) bool {
	if !m.bulky(now) {
		return false
	}
	within := fetchTime
	if now < m.evenUntil {
		within = evenFetchTime
	}
	rate := max(max(leastPace, leastMessages*m.bundles/m.messages)*stride, float64(top-min(top, m.lowest))/within.Seconds())
	if height <= m.lowest+uint64(rate*(now.Sub(m.beganAt)+headStart).Seconds()) {
		return false
	}
	m.defersUntil = now.Add(deferral)
	return true
}

// Deferring reports whether some of the branch waits for its turn.
func (m *Merge) Deferring(now mono.Time) bool { return now < m.defersUntil }

// Overdue returns when a late bundle that came at that time is delivered, whatever others hold.
func (m *Merge) Overdue(came mono.Time, carrying bool) mono.Time {
	wait := lastResort
	if carrying && !m.fetched { // members keep to a pace, and the carrier does not
		wait = patience
	}
	return min(max(came, m.bulkAt, m.ridesUntil), came.Add(longestLeave)).Add(wait)
}
