package keeper

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A review brings a channel in line with what the siblings have lately told. A healthy keeper reviews only the channels that
// have had an input, so thousands of idle ones cost it nothing.

// reviewEvery is how often reviews take place. Visits and pushes do not wait for them.
const reviewEvery = 250 * time.Millisecond

type reviews struct {
	reviewAt mono.Time
	// toReview holds the channels that have had an input since the last review, or were troubled then.
	toReview []*kept
	// doubted is true for each shard that was in doubt at the last review.
	doubted [fleet.Shards]bool
	copyRounds
}

func (k *Keeper) planReview(c *kept) {
	if !c.listed {
		c.listed, k.toReview = true, append(k.toReview, c)
	}
}

func (k *Keeper) touched(id wire.ChannelID) {
	if c := k.channels[id]; c != nil && c.Channel != nil {
		k.planReview(c)
	}
}

// isOpen reports whether a channel has not been left since it was listed.
func (k *Keeper) isOpen(c *kept) bool { return k.channels[c.ID()] == c }

// isTroubled reports whether a channel's review, or its line in the status, can change with no input to the channel.
func (k *Keeper) isTroubled(now mono.Time, c *kept) bool {
	return c.bars != (bars{}) || c.unsaved || len(c.damaged) > 0 || c.Mending() || c.Recovering() != "" ||
		c.Hosted().Fault() != nil || c.Hosted().ResumingPushes(now)
}

func (k *Keeper) reviewChanged(now mono.Time) {
	k.reviewAt = now.Add(reviewEvery)
	if rate := k.node.ReviewBudget(); k.config.Budgeted != nil {
		k.config.Budgeted(rate)
	}
	k.planDoubtedShards(now)
	due := k.toReview
	k.toReview = nil
	for _, c := range due {
		if c.listed = false; k.isOpen(c) {
			k.review(now, c)
		}
	}
	k.handOnAll(now)
	k.reviewCopies(now)
}

// planDoubtedShards has all channels of a shard reviewed while the keeper may lack its newest list or one of its bans, and once more afterwards.
func (k *Keeper) planDoubtedShards(now mono.Time) {
	informedUntil := k.seats.InformedUntil()
	var due [fleet.Shards]bool
	for shard := range fleet.Shard(fleet.Shards) {
		doubted := k.seats.HoldsAny(shard) && (now >= informedUntil[shard] || k.seats.AwaitsList())
		due[shard], k.doubted[shard] = doubted || k.doubted[shard], doubted
	}
	if due == [fleet.Shards]bool{} {
		return
	}
	for _, c := range k.node.Channels() {
		if due[fleet.ShardOf(c.ID())] {
			k.touched(c.ID())
		}
	}
}
