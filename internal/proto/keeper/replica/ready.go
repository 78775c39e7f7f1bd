package replica

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
)

// ReadyViews returns the view of each shard in which View is the same for all channels, and zero for the others.
func (s *Seats) ReadyViews() (views [fleet.Shards]fleet.View) {
	for i := range s.shards {
		if sh := &s.shards[i]; sh.stage == ready {
			views[i] = sh.view
		}
	}
	return views
}

// InformedUntil returns, for each of those shards, a time before which Informed is true for all its channels.
// That holds until LeasesCut changes.
func (s *Seats) InformedUntil() (until [fleet.Shards]mono.Time) {
	for _, p := range s.peers {
		var asOf [fleet.Shards]mono.Time
		for i := range asOf {
			asOf[i] = p.readAt
		}
		for channel, c := range p.comparisons {
			asOf[fleet.ShardOf(channel)] = min(asOf[fleet.ShardOf(channel)], c.since)
		}
		for i := range fleet.Shard(fleet.Shards) {
			if s.shards[i].stage == ready && p.shared.has(i) && p.wasWhole(i, asOf[i]) {
				until[i] = max(until[i], asOf[i].Add(lease))
			}
		}
	}
	return until
}

// LeasesCut counts the leases that have ended early, because a sibling has reported that its folder is not whole.
func (s *Seats) LeasesCut() uint64 { return s.leasesCut }

// AwaitsList reports whether a newer list has come that is not yet in effect. Otherwise ListHolds is true in a shard for as long as InformedUntil says.
func (s *Seats) AwaitsList() bool { return s.offered != nil && s.offered != s.list }

// HoldsAny reports whether the keeper has an open channel in a shard.
func (s *Seats) HoldsAny(shard fleet.Shard) bool { return s.feed.channels[shard] > 0 }
