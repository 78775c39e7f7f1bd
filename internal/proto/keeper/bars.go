package keeper

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// bars is what a channel was last told.
type bars struct {
	// phones is true while an owned channel may lack a ban. Links is then true too, unless it needs one to a sibling, since a
	// link that it only kept quiet on would hold up the phone's Sync. It is also true while the channel is half attached.
	phones, links bool
	// trims is true while its retention may have been lifted.
	trims bool
}

// Informed implements engine.Keeper.
func (k *Keeper) Informed(id wire.ChannelID) bool { return k.seats.Informed(k.node.Now(), id) }

// ListHolds implements engine.Keeper.
func (k *Keeper) ListHolds(id wire.ChannelID) bool { return k.seats.ListHolds(k.node.Now(), id) }

// KeepsUp implements engine.Keeper.
func (k *Keeper) KeepsUp(id wire.ChannelID) bool { return k.seats.KeepsUp(k.node.Now(), id) }

// AfterOutage implements engine.Keeper. A channel that was attached later has had none.
func (k *Keeper) AfterOutage(id wire.ChannelID) bool {
	return k.inherited[id] && k.seats.AfterOutage(id)
}

// Stored implements engine.Keeper.
func (k *Keeper) Stored(id wire.ChannelID) {
	if c := k.channels[id]; c != nil && c.Channel != nil {
		k.quotas.measure(c, nil)
	}
	k.seats.Changed(k.node.Now(), id)
}

// Thawed implements engine.Keeper.
func (k *Keeper) Thawed(now mono.Time, unseen time.Duration) {
	k.pauses++
	k.seats.Slept(now, unseen)
	k.mirrors.Thawed(now)
	k.reviewChanged(now)
}

// halfAttached reports whether this may be the only keeper that an attach has reached. A link would tell the members of the fleet,
// so no app would repeat the attach, and the loss of one folder would undo it for good. A channel that has had a message or a
// neighbour is past that. In an owned one the members wait for the fleet's Grant, which follows two keepers' answers.
func (k *Keeper) halfAttached(c *kept) bool {
	if c.owned || c.End().Index > 0 || k.seats.Replicated(c.ID()) {
		return false
	}
	memberList := c.Settings().MemberList
	return len(memberList.Members) == 0 && !memberList.Crowd
}

func (k *Keeper) review(now mono.Time, c *kept) {
	id := c.ID()
	// One that has lost the seat is a member like any other, and needs links to leave.
	uninformed := c.owned && k.seats.Seated(id) && !k.seats.Informed(now, id)
	if !uninformed {
		c.linksForRecords = false
	}
	if next := (bars{uninformed, uninformed && !c.linksForRecords || k.halfAttached(c), !k.seats.ListHolds(now, id)}); next != c.bars {
		c.bars = next
		c.Bar(next.phones, next.links)
	}
	if c.Recovering() != "" && k.seats.View(id) != (fleet.View{}) { // or its next start would count the disk as lost again
		c.EndRecovery()
	}
	if damaged := c.damage(); !slices.Equal(damaged, c.damaged) {
		c.damaged = damaged
		k.seats.Changed(now, id)
	}
	k.mirrors.Review(now, id)
	if c.unsaved {
		k.savePasses(c)
	}
	if k.isTroubled(now, c) {
		k.planReview(c)
	}
}
