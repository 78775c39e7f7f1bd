package replica

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// grace is how long news of a sibling's is left to come by itself. Authors give a message to all three keepers.
	grace = 300 * time.Millisecond
	// longestIntakeWait bounds what is added to that while deposits wait.
	longestIntakeWait = 2 * time.Second
	// longLag is more than one fetch takes.
	longLag = time.Second
	// chaseEvery is how soon a debt is fetched again, and chasedAtOnce how many are after one poll.
	chaseEvery, chasedAtOnce = 400 * time.Millisecond, 256
	// A debt is asked for in polls shortTries times, for up to shortBytes. Nearly all are short, and a link for each would cost
	// a handshake. A longer one is left to the channel's own catch-up.
	shortTries, shortBytes = 3, 64 << 10
)

// Want asks a sibling for some bundles, and those above a height that they follow. With no IDs it asks for the ticket.
type Want struct {
	Channel wire.ChannelID
	Above   uint64
	IDs     []wire.ID
}

// debt is what a sibling holds of a channel and this keeper lacks. A channel that is not open here lacks even no heads.
type debt struct {
	channel wire.ChannelID
	heads   []wire.ID
	// later, unless nil, are the sibling's newest heads. They wait their turn, so that a debt ends under any load.
	later []wire.ID
	// since is as of when this keeper has all that the sibling had. The polls that brought heads and later were sent at headsAt and laterAt.
	since, headsAt, laterAt mono.Time
	// bars is true if the keeper may not count for the channel until it has the heads.
	bars    bool
	chaseAt mono.Time
	// overdue is true once these heads have had to be fetched, or if those before them took over longLag.
	overdue bool
	// tries counts the answers to wants of these heads.
	tries int
	// damaged is that of the sibling's last entry, and inVain counts the last fetches at which nothing else was lacking.
	damaged []wire.ID
	inVain  int
}

// ledger holds the debts to one sibling.
type ledger struct {
	debts map[wire.ChannelID]*debt
	// queue has them in the order in which to chase them, and some that are paid.
	queue []*debt
	// owing counts them by shard, and barring those that bar.
	owing, barring [fleet.Shards]int
	// wants are those of the next poll.
	wants []Want
}

// SetIntakeWait says for how long deposits now wait before the keeper takes them. A debt is fetched that much later, since its
// messages are probably among them. Fetching them as well would double the work of a keeper that is already behind.
func (s *Seats) SetIntakeWait(wait time.Duration) { s.intakeWait = min(wait, longestIntakeWait) }

// Changed says that a channel has opened, or has more of its log or its metadata on disk. It must precede any receipt for that.
func (s *Seats) Changed(now mono.Time, channel wire.ChannelID) {
	s.feed.touch(channel)
	if sh := &s.shards[fleet.ShardOf(channel)]; sh.stage != unseated {
		for _, p := range sh.siblings {
			if d := p.debts[channel]; d != nil {
				s.pay(now, p, d)
			}
			if c := p.comparisons[channel]; c != nil {
				s.settle(now, p, c)
			}
		}
	}
}

// Closed says that a channel is no longer on the keeper's disk.
func (s *Seats) Closed(now mono.Time, channel wire.ChannelID) {
	delete(s.replicated, channel)
	if s.feed.remove(channel); s.Seated(channel) {
		s.Lost(now, channel)
	}
}

func (s *Seats) lacks(channel wire.ChannelID, heads []wire.ID) bool {
	return !s.feed.has(channel) || slices.ContainsFunc(heads, func(id wire.ID) bool { return !s.host.Has(channel, id) })
}

// bars reports whether what a keeper now tells of a shard must be copied before this one counts there.
func (s *Seats) bars(p *peer, i fleet.Shard) bool {
	return s.shards[i].stage == comparing && p.shared.has(i)
}

// shares reports whether a channel is open here, and another keeper has a seat for it.
func (s *Seats) shares(p *peer, channel wire.ChannelID) bool {
	return p.seats.has(fleet.ShardOf(channel)) && s.feed.has(channel)
}

// Replicated reports whether another keeper has shown, in this run, that it has a channel of one of this keeper's seats.
func (s *Seats) Replicated(channel wire.ChannelID) bool { return s.replicated[channel] }

// owe takes an entry of a sibling's feed.
func (s *Seats) owe(now, sentAt mono.Time, p *peer, e entry) {
	i := fleet.ShardOf(e.channel)
	if s.Seated(e.channel) {
		s.replicated[e.channel] = true
	}
	d := p.debts[e.channel]
	if d == nil {
		if !s.Seated(e.channel) || !s.lacks(e.channel, e.heads) && !s.awaitsCut(e.channel, e.damaged) {
			return
		}
		if p.debts == nil {
			p.debts = map[wire.ChannelID]*debt{}
		}
		d = &debt{channel: e.channel, heads: e.heads, since: p.readAt, headsAt: sentAt, chaseAt: now.Add(grace)}
		p.debts[e.channel], p.queue = d, append(p.queue, d)
		p.owing[i]++
	}
	bars := s.bars(p, i) || d.bars && s.awaitsCut(d.channel, d.damaged)
	if d.later, d.laterAt, d.damaged = e.heads, sentAt, e.damaged; bars {
		if !d.bars {
			p.barring[i]++
			d.bars, d.chaseAt = true, now
		}
		d.heads, d.headsAt = e.heads, sentAt
	}
}

// pay ends as much of a debt as the keeper now has, and reports whether that is all.
func (s *Seats) pay(now mono.Time, p *peer, d *debt) bool {
	if s.lacks(d.channel, d.heads) || d.bars && s.awaitsCut(d.channel, d.damaged) {
		return false
	}
	p.unbar(d)
	d.since, d.headsAt = d.headsAt, d.laterAt
	d.overdue = d.overdue && now.Sub(d.since) > longLag
	if d.heads, d.chaseAt, d.tries = d.later, now.Add(grace), 0; s.lacks(d.channel, d.heads) {
		return false
	}
	delete(p.debts, d.channel)
	p.owing[fleet.ShardOf(d.channel)]--
	return true
}

func (l *ledger) unbar(d *debt) {
	if d.bars {
		d.bars = false
		l.barring[fleet.ShardOf(d.channel)]--
	}
}

// unpack takes the answer to a want.
func (s *Seats) unpack(p *peer, got parcel) {
	if len(got.ticket) > 0 {
		s.host.Open(got.ticket)
		s.askRecords(p, got.channel)
	} else if d := p.debts[got.channel]; d != nil && s.feed.has(got.channel) {
		d.tries++
		// A gap under the heads is left to the channel's own search.
		expired := slices.DeleteFunc(got.expired, func(id wire.ID) bool { return !slices.Contains(d.heads, id) || s.host.Has(got.channel, id) })
		if len(expired) > 0 && len(got.cut) > 0 {
			s.host.SkipExpired(got.channel, highest(expired), got.cut)
		}
		s.host.Take(got.channel, p.Key, got.bundles, expired)
	}
}

// pack answers a sibling's wants, as far as one report has room.
func (s *Seats) pack(p *peer, wants []Want) (parcels []parcel) {
	room := parcelsBytes
	for _, w := range wants {
		switch {
		case !s.shares(p, w.Channel) || room <= 0:
			continue
		case len(w.IDs) == 0:
			parcels = append(parcels, parcel{channel: w.Channel, ticket: s.host.Ticket(w.Channel)})
		default:
			bundles, expired := s.host.Supply(w, shortBytes)
			parcels = append(parcels, parcel{channel: w.Channel, bundles: bundles, expired: expired, cut: s.expiredCut(w.Channel, expired)})
		}
		room -= parcels[len(parcels)-1].size()
	}
	return parcels
}

// expiredCut returns the cut that goes with some expired IDs, or nil.
func (s *Seats) expiredCut(channel wire.ChannelID, expired []wire.ID) []byte {
	if len(expired) == 0 {
		return nil
	}
	return s.host.ExpiredCut(channel, highest(expired))
}

func highest(ids []wire.ID) uint64 { return slices.MaxFunc(ids, wire.ID.Compare).Height }

// chase has the debts fetched whose turn has come. They go to the back of the queue.
func (s *Seats) chase(now mono.Time, p *peer) {
	var chased []*debt
	p.wants = nil
	p.queue = slices.DeleteFunc(p.queue, func(d *debt) bool {
		switch {
		case p.debts[d.channel] != d:
			return true
		case d.chaseAt > now || !d.bars && d.chaseAt.Add(s.intakeWait) > now || s.unopened[d.channel] || len(chased) == chasedAtOnce:
			return false
		case s.pay(now, p, d):
			return true
		case !s.feed.has(d.channel):
			p.wants = append(p.wants, Want{Channel: d.channel})
		case !s.lacks(d.channel, d.heads): // it awaits a cut
		case d.tries >= shortTries:
			s.host.Fetch(d.channel, p.Keeper, d.heads)
			s.excuseDamaged(p, d)
		default:
			if w := s.host.Want(d.channel, d.heads); len(w.IDs) > 0 {
				p.wants = append(p.wants, w)
			}
		}
		d.chaseAt, d.overdue, chased = now.Add(chaseEvery), true, append(chased, d)
		return true
	})
	p.queue = append(p.queue, chased...)
}
