package replica

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Views make an old word harmless, but not an old deed. A keeper that has started, thawed or been cut off would trim by a
// list that is gone, and serve a member that is banned. So it acts only on what its siblings have told it lately.

// lease is for how long, from the sending of a poll, its report may be acted on.
const lease = 4 * time.Second

// Informed reports whether the keeper has all of a channel's metadata that was kept up to a moment ago.
func (s *Seats) Informed(now mono.Time, channel wire.ChannelID) bool {
	sh := &s.shards[fleet.ShardOf(channel)]
	if sh.stage == unseated || sh.stuck() {
		return false
	}
	// What two keepers have and this one has never had, both siblings have.
	oneWillDo := sh.abreast || sh.stage >= filling
	var asOf [fleet.Seats - 1]mono.Time
	for j, p := range sh.siblings {
		asOf[j] = p.readAt
		if c := p.comparisons[channel]; c != nil {
			asOf[j] = c.since
			if c.bars && slices.Contains(sh.sources, p) {
				oneWillDo = false
			}
		}
	}
	both, one := s.heardLately(now, fleet.ShardOf(channel), asOf)
	return both || one && oneWillDo
}

// heardLately takes the times as of which the keeper has what its siblings have. It reports whether both are within the
// lease, and whether one is whose word counts alone. That of a newcomer or an empty folder does not, since the third keeper
// may have kept something with its predecessor. A fenced third cannot have.
func (s *Seats) heardLately(now mono.Time, i fleet.Shard, asOf [fleet.Seats - 1]mono.Time) (both, one bool) {
	sh := &s.shards[i]
	both = true
	for j, p := range sh.siblings {
		fresh := now < asOf[j].Add(lease)
		both = both && fresh
		one = one || fresh && (p.wasWhole(i, asOf[j]) || sh.cover.holds(sh))
	}
	return both, one
}

// catchesUp reports whether this run has yet to copy from siblings that answer. Its folder may be an old copy, so a sibling that
// cannot hear the third must wait for that. If the third is silent to both, nobody can tell, and the two go on.
func (s *Seats) catchesUp(now mono.Time, sh *shard) bool {
	quiet := func(p *peer) bool { return now.Sub(p.heardAt) > quietAfter }
	return sh.stage < ready && !sh.abreast && !sh.stuck() && !slices.ContainsFunc(sh.siblings[:], quiet)
}

// wasWhole reports whether a sibling's folder was whole in a shard, and it was not catching up, at the time of one of its reports, and in all since.
func (p *peer) wasWhole(i fleet.Shard, asOf mono.Time) bool { return asOf > p.partialAt[i] }

// ListHolds reports whether a channel's other keepers have shown that the list is the newest, and one of them lately.
// A former keeper must trim too, once they have copied from it, since none of them inherits what has expired.
func (s *Seats) ListHolds(now mono.Time, channel wire.ChannelID) bool {
	sh := &s.shards[fleet.ShardOf(channel)]
	lately := sh.released && now < s.confirmedAt.Add(lease) ||
		sh.stage >= filling && slices.ContainsFunc(sh.siblings[:], func(p *peer) bool { return now < p.readAt.Add(lease) })
	return lately && (s.offered == nil || s.offered == s.list)
}

// KeepsUp reports whether the keeper has all that one of a channel's other keepers had a moment ago. Every kept message is on one
// of any two whole folders, so it then lacks none but the newest.
func (s *Seats) KeepsUp(now mono.Time, channel wire.ChannelID) bool {
	if !s.Seated(channel) || !s.ListHolds(now, channel) {
		return false
	}
	var asOf [fleet.Seats - 1]mono.Time
	for j, p := range s.shards[fleet.ShardOf(channel)].siblings {
		asOf[j] = p.readAt
		if d := p.debts[channel]; d != nil {
			asOf[j] = d.since
		}
	}
	both, one := s.heardLately(now, fleet.ShardOf(channel), asOf)
	return both || one
}

// Slept says that so much time has passed which the clock has not counted, as in a suspended machine.
func (s *Seats) Slept(now mono.Time, unseen time.Duration) {
	if unseen == 0 {
		return
	}
	for _, p := range s.peers {
		s.readAgain(now, p)
		p.readAt, p.vouchedAt = max(mono.LongAgo, p.readAt.Add(-unseen)), max(mono.LongAgo, p.vouchedAt.Add(-unseen))
	}
	s.noteGaps(now.Add(min(unseen, lease)))
}

// noteGaps finds the shards in which the other two may have kept messages unseen. It precedes all that is heard.
func (s *Seats) noteGaps(now mono.Time) {
	for i := range s.shards {
		if sh := &s.shards[i]; sh.stage != unseated && sh.cover.holds(sh) {
			sh.touchAt = now
		} else if now >= sh.touchAt.Add(lease) {
			sh.abreast = false
		}
	}
}

// noteUnpaid precedes the forgetting of what a sibling has told. What this keeper has failed to copy may be gone.
func (s *Seats) noteUnpaid(p *peer) {
	for channel, d := range p.debts {
		if d.overdue {
			s.shards[fleet.ShardOf(channel)].abreast = false
		}
	}
}

// lagging returns the shards in which this keeper is still fetching what a sibling has told of.
func (s *Seats) lagging() (set shardSet) {
	for _, p := range s.peers {
		for channel, d := range p.debts {
			if d.overdue {
				set |= 1 << fleet.ShardOf(channel)
			}
		}
	}
	return set
}

// noteTouch follows a report that has ended a sibling's feed.
func (s *Seats) noteTouch(now, sentAt mono.Time, p *peer) {
	for i := range fleet.Shard(fleet.Shards) {
		if !p.whole.has(i) || p.catchingUp.has(i) {
			if p.wasWhole(i, p.readAt) {
				s.leasesCut++
			}
			p.partialAt[i] = sentAt
		}
		if sh := &s.shards[i]; p.shared.has(i) {
			sh.touchAt, sh.abreast = now, sh.abreast || sh.stage == ready && p.ready.has(i)
		}
	}
	p.readAt = sentAt
}

// missedLoss reports whether the keeper is ready in a shard in which it has lost touch, and both siblings their disks.
func (s *Seats) missedLoss() bool {
	return s.where(func(i fleet.Shard, sh *shard) bool {
		a, b := sh.siblings[0], sh.siblings[1]
		return sh.stage == ready && !sh.abreast && a.ended && b.ended && !(a.whole | b.whole).has(i)
	}) != 0
}
