package replica

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A start needs both siblings, so with one keeper dead a restart of another would stop the shard. The two that run
// therefore fence the third: they give it a generation that no run has, so that its word no longer counts with theirs. Each
// then copies from the other. From then on each has every kept message, and is all that the other needs after a start. That
// lasts until the third is back, which has to ask both.

// fenceAfter is for how long no keeper must have heard of one before it is fenced. Until then it can go on without comparing.
const fenceAfter = 5 * time.Second

// cover says that this keeper has every kept message of a shard, as long as the absent keeper has the fence for its generation.
type cover struct {
	absent *peer
	fence  Generation
}

// fencing is the cover for which a sibling has been ready, and has known the fence, since the poll that was sent at a time.
type fencing struct {
	cover
	at mono.Time
}

func (c cover) holds(sh *shard) bool {
	return slices.Contains(sh.siblings[:], c.absent) && c.absent.generation == c.fence
}

func (g Generation) isFence() bool { return g.Count > 0 && g.Salt == 0 }

func (s *Seats) silent(now mono.Time, p *peer) bool {
	return p != s.self && now.Sub(p.heardAt) > fenceAfter
}

// Silent reports whether a keeper of the list has long gone unheard.
func (s *Seats) Silent(now mono.Time, key wire.Key) bool {
	return s.silent(now, s.peers[s.list.Index(key)])
}

// vouchedFor reports whether a sibling has lately shown that this keeper is not fenced, so that it cannot be for as long again.
// One that is cut off hears of its fence only when it is back.
func (sh *shard) vouchedFor(now mono.Time) bool {
	return slices.ContainsFunc(sh.siblings[:], func(p *peer) bool { return now.Sub(p.vouchedAt) < fenceAfter/2 })
}

// silentToAll reports whether no keeper that this one hears has heard of p. If one bad link could fence, it would fence both its ends.
func (s *Seats) silentToAll(now mono.Time, p *peer) bool {
	index := s.list.Index(p.Key)
	return s.silent(now, p) && !slices.ContainsFunc(s.peers, func(other *peer) bool {
		return other != s.self && !s.silent(now, other) && (!other.ended || !other.rumours[index].silent)
	})
}

// coverAbsent follows a report that has ended a sibling's feed. What that sibling has stored after it knew the fence can be
// kept only with this keeper's word, so a busy shard need not be without debts.
func (s *Seats) coverAbsent(now mono.Time, present *peer) {
	for i := range fleet.Shard(fleet.Shards) {
		sh, fenced := &s.shards[i], &present.fenced[i]
		if !present.shared.has(i) || !present.ready.has(i) {
			continue
		}
		absent := sh.siblings[1-slices.Index(sh.siblings[:], present)]
		switch next := (cover{absent, absent.generation}); {
		case !absent.generation.isFence():
			if sh.stage == ready && s.silentToAll(now, absent) {
				s.hear(now, absent, Generation{Count: absent.generation.Count + 1})
			}
		case sh.cover != next && present.rumours[s.list.Index(absent.Key)].generation == absent.generation:
			if fenced.cover != next {
				*fenced = fencing{next, present.readAt}
			}
			if sh.stage == ready && s.copied(present, i, fenced.at) {
				sh.cover = next
			}
		}
	}
}

// copied reports whether all that a sibling had of a shard at some time is on this disk.
func (s *Seats) copied(p *peer, i fleet.Shard, asOf mono.Time) bool {
	return p.owing[i] == 0 || !slices.ContainsFunc(p.queue, func(d *debt) bool {
		return fleet.ShardOf(d.channel) == i && d.since < asOf && p.debts[d.channel] == d
	}) && !slices.ContainsFunc(p.turns, func(c *comparison) bool {
		return fleet.ShardOf(c.channel) == i && p.comparisons[c.channel] == c && (c.bars || c.named != 0 && c.onDisk < asOf)
	})
}

// leans reports whether the keeper has filled a shard from one sibling's cover, and has none of its own yet. If that sibling
// stopped now, it would wait for the absent one at its start.
func (sh *shard) leans() bool { return sh.borrowed.holds(sh) && !sh.cover.holds(sh) }
