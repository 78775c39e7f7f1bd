package replica

import (
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// AfterOutage reports whether this run began while neither sibling was ready. Members
// may have confirmed messages among themselves meanwhile, which no keeper has.
func (s *Seats) AfterOutage(channel wire.ChannelID) bool {
	return s.shards[fleet.ShardOf(channel)].afterOutage
}

// findsOutage reports whether both siblings have reported, and neither is ready. After an outage the first to become ready has seen that.
func (sh *shard) findsOutage(i fleet.Shard) bool {
	told := sh.told()
	for _, p := range told {
		if p.ready.has(i) {
			return false
		}
	}
	return len(told) == len(sh.siblings)
}
