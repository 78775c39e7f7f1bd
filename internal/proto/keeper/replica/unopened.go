package replica

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A keeper may start before it has opened the channels on its disk. It then counts for each as soon as it is open and lacks nothing of
// what the siblings hold, just as while it fills. But it cannot tell all that it holds, so until the last is open it tells nothing,
// is ready in no shard, and lets go of no channel.
//
// If the opening hangs, a sibling that restarts would wait for good, and could not fence a keeper that it hears. So the keeper then
// tells what it has opened. In each shard with a channel that it has not, it speaks as a keeper with an empty disk does.

// Expect names those channels. It must precede all other calls.
func (s *Seats) Expect(channels []wire.ChannelID) {
	s.unopened = map[wire.ChannelID]bool{}
	for _, id := range channels {
		s.unopened[id] = true
	}
}

// OpeningFor says for how long the oldest running job has been opening channels.
func (s *Seats) OpeningFor(d time.Duration) { s.openingHangs = s.openingHangs || d > fenceAfter }

// unopenedShards returns the shards that have such a channel.
func (s *Seats) unopenedShards() (set shardSet) {
	for channel := range s.unopened {
		set |= 1 << fleet.ShardOf(channel)
	}
	return set
}

// Unopened reports whether a channel is one of them.
func (s *Seats) Unopened(channel wire.ChannelID) bool { return s.unopened[channel] }

// UnopenedCount returns how many are left.
func (s *Seats) UnopenedCount() int { return len(s.unopened) }

// Found ends the wait for one. It must precede Changed. Intact is false if the channel could not be opened, or may lack
// some of what it has had. What the keeper has compared as a whole disk then no longer holds.
func (s *Seats) Found(now mono.Time, channel wire.ChannelID, intact bool) {
	delete(s.unopened, channel)
	if i := fleet.ShardOf(channel); !intact && s.record.Whole[i]|s.record.Vouched[i] != 0 {
		s.Lost(now, channel)
	}
	if len(s.unopened) > 0 {
		return
	}
	for _, p := range s.peers { // the next report makes it ready
		if p.cancel == nil {
			p.pollAt = now
		}
	}
}
