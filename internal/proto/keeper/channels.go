package keeper

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

// kept is a channel that was admitted.
type kept struct {
	// Channel is nil while its files are being made.
	*engine.Channel
	tenant
	wallet
	metadata metadata.Metadata
	owned    bool
	bars     bars
	// listed is true while it is among those to review.
	listed bool
	// handover is in use while the keeper is off the list.
	handover handover
	// entries is the length of its log when last seen, and edition that of its introducers.
	entries, edition uint64
	activity         activity
	// damaged is what the siblings are told of its bad records.
	damaged []wire.ID
	// cut is true while records that damage has cut off wait to be delivered again, and redelivered then holds the heads that are not on disk.
	cut         bool
	redelivered []wire.ID
	// linksForRecords is true once a sibling of the first release has had more records than it can send in a call, until the
	// keeper is informed.
	linksForRecords bool
}

func (k *Keeper) open(ticket fleet.Ticket, p *pass) {
	id, c := ticket.Secret.Channel(), &kept{tenant: k.quotas.enter(p)}
	k.channels[id] = c
	ticket.Secret = ticket.Secret.Link()
	settings := engine.Settings{Secret: ticket.Secret, Ticket: ticket.Append(nil), Invited: true}
	if ticket.Secret.Traits()&wire.Owned != 0 {
		settings.Owned = &record.Ownership{Owner: ticket.Owner}
	}
	settings.Introducers, settings.IntroducerNames, _ = hosts.ParseIntroducers(ticket.Introducers) // parsing the ticket has checked them
	k.conform(&settings)
	if settings.RetainAge > 0 && k.seats.View(id) == (fleet.View{}) {
		settings.Copies = engine.Refilling
	}
	k.node.JoinAmongMany(settings, func(opened *engine.Channel, err error) {
		if c.Channel = opened; err != nil {
			k.forget(id) // the phone or the sibling tries again
			return
		}
		k.opened(k.node.Now(), c)
	})
}

func (k *Keeper) opened(now mono.Time, c *kept) {
	settings := c.Settings()
	ticket, _ := fleet.ParseTicket(settings.Ticket) // admitting the channel has checked it
	c.passes = best(k.List().Policy, append(k.quotas.openAll(ticket.Token, ticket.Spare), k.quotas.openAll(settings.Spares...)...))
	c.metadata = slices.Concat(metadata.Metadata{passesPart{&c.wallet, k, c}}, c.Hosted().Parts(), metadata.Metadata{movePart{k, c}})
	c.owned = settings.Owned != nil
	k.review(now, c)
	k.follow(now, c)
	k.grown(now, c)
	k.unlinked, k.seekAt = append(k.unlinked, c), max(k.seekAt, now)
}

func (k *Keeper) grown(now mono.Time, c *kept) {
	c.entries = c.End().Index
	k.quotas.measure(c, nil)
	k.seats.Changed(now, c.ID())
}

func (k *Keeper) forget(id wire.ChannelID) {
	k.channels[id].handover.stop()
	k.stopAskingAboutCopies(id)
	k.quotas.leave(k.channels[id].tenant)
	delete(k.channels, id)
}

// conform gives settings the retention of the list, and reports whether that changed them. A former keeper
// would otherwise hand on only to successors that keep as much as its old settings say.
func (k *Keeper) conform(s *engine.Settings) (changed bool) {
	policy, departing := k.List().Policy, s.Departing && !k.seats.Seated(s.Secret.Channel())
	changed = s.Departing != departing || s.RetainBytes != policy.RetainBytes || s.RetainAge != policy.RetainAge
	s.Departing, s.RetainBytes, s.RetainAge = departing, policy.RetainBytes, policy.RetainAge
	return changed
}

// follow brings an open channel in line with the list.
func (k *Keeper) follow(now mono.Time, c *kept) {
	c.handover.stop()
	c.handover = handover{} // its successors may have lost their seats
	c.ShowFleet()
	if settings := c.Settings(); k.conform(&settings) {
		k.node.Join(now, settings, func(*engine.Channel, error) {})
	}
}

func (k *Keeper) turnsDeadline() mono.Time {
	if len(k.unlinked)+len(k.released) == 0 && !k.hasLeft {
		return mono.Never
	}
	return k.seekAt
}

// takeTurns has some channels seek links, the newest first, and some leave. Those leave like any member, so they also hand on
// what only this keeper holds.
func (k *Keeper) takeTurns(now mono.Time) {
	k.seekAt = now.Add(seekEvery)
	for _, c := range takeLast(&k.unlinked) {
		c.SeekLinks()
	}
	for _, id := range takeLast(&k.released) {
		if c := k.channels[id]; c != nil && c.Channel != nil && !c.Settings().Departing {
			c.SeekLinks()
			c.Depart(now)
		}
	}
	if k.hasLeft && len(k.released) == 0 { // it has written nothing, so it has nothing to recover if a seat comes back
		k.hasLeft = false
		k.node.ForgetLeft(now, func(error) {})
	}
}

func takeLast[T any](waiting *[]T) (last []T) {
	first := max(0, len(*waiting)-seekers)
	last, *waiting = (*waiting)[first:], (*waiting)[:first]
	return last
}
