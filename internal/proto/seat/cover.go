package seat

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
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

func (c cover) holds(sh *shard) bool {
	return slices.Contains(sh.siblings[:], c.absent) && c.absent.generation == c.fence
}

func (g Generation) isFence() bool { return g.Count > 0 && g.Salt == 0 }

func (s *Seats) silent(now mono.Time, p *peer) bool {
	return p != s.self && now.Sub(p.heardAt) > fenceAfter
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

// coverAbsent follows a report that has ended a sibling's feed.
func (s *Seats) coverAbsent(now mono.Time, present *peer) {
	for i := range fleet.Shard(fleet.Shards) {
		sh := &s.shards[i]
		if sh.stage != ready || !present.shared.has(i) || !present.ready.has(i) {
			continue
		}
		absent := sh.siblings[1-slices.Index(sh.siblings[:], present)]
		switch {
		case !absent.generation.isFence():
			if s.silentToAll(now, absent) {
				s.hear(now, absent, Generation{Count: absent.generation.Count + 1})
			}
		case present.rumours[s.list.Index(absent.Key)].generation == absent.generation && present.owing[i] == 0:
			sh.cover = cover{absent, absent.generation}
		}
	}
}
