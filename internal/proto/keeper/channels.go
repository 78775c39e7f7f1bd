package keeper

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// kept is a channel that was admitted.
type kept struct {
	// Channel is nil while its files are being made.
	*engine.Channel
	tenant
	// spare is what its ticket's spare token admits, or nil.
	spare *fleet.Admission
	// entries is the length of its log when last seen.
	entries uint64
}

// AdmitTicket implements engine.Keeper. A channel that is kept moves to another token only once its own takes no more.
// Otherwise any member could stop it, with a token that is nearly used up.
func (k *Keeper) AdmitTicket(ticket fleet.Ticket) fleet.Refusal {
	id, policy := ticket.Secret.Channel(), k.List().Policy
	if _, _, refusal := k.Seat(id); refusal != 0 && refusal != fleet.NoTicket {
		return refusal
	}
	admission, refusal := k.quotas.admits(policy, ticket.Token, k.config.Wall())
	switch c := k.channels[id]; {
	case refusal == 0 && c == nil:
		ticket.Spare = nil // it may have expired
		k.open(ticket, admission)
		return fleet.Opening
	case refusal == 0:
		k.setSpare(c, ticket.Token, admission)
	case c == nil || k.RefusesDeposit(c.Channel) != 0:
		return refusal
	}
	return 0
}

func (k *Keeper) setSpare(c *kept, token fleet.Token, admission *fleet.Admission) {
	if admission == c.admission || admission == c.spare {
		return
	}
	c.spare = admission
	k.amendTicket(c, func(t *fleet.Ticket) { t.Spare = token })
}

func (k *Keeper) amendTicket(c *kept, change func(*fleet.Ticket)) {
	settings := c.Settings()
	ticket, _ := fleet.ParseTicket(settings.Ticket) // opening the channel has checked it
	change(&ticket)
	if settings.Ticket = ticket.Append(nil); len(settings.Ticket) <= fleet.MaxTicket {
		k.node.Join(k.node.Now(), settings, func(*engine.Channel, error) {})
	}
}

// RefusesDeposit implements engine.Keeper.
func (k *Keeper) RefusesDeposit(channel *engine.Channel) fleet.Refusal {
	c, policy := k.channels[channel.ID()], k.List().Policy
	if c.spare != nil && k.quotas.refuses(policy, c.tenant) != 0 && k.quotas.refusesAnother(policy, c.spare) == 0 {
		k.quotas.leave(c.tenant)
		c.tenant, c.spare = k.quotas.enter(c.spare), nil
		k.quotas.resize(&c.tenant, c.DiskBytes())
		k.amendTicket(c, func(t *fleet.Ticket) {
			if len(t.Spare) > 0 {
				t.Token, t.Spare = t.Spare, nil
			}
		})
	}
	return k.quotas.refuses(policy, c.tenant)
}

func (k *Keeper) open(ticket fleet.Ticket, admission *fleet.Admission) {
	id, c := ticket.Secret.Channel(), &kept{tenant: k.quotas.enter(admission)}
	k.channels[id] = c
	c.spare, _ = k.quotas.open(ticket.Spare)
	ticket.Secret = ticket.Secret.Link()
	settings := engine.Settings{Secret: ticket.Secret, Ticket: ticket.Append(nil), Invited: true}
	if ticket.Secret.Traits()&wire.Owned != 0 {
		settings.Owned = &record.Ownership{Owner: ticket.Owner}
	}
	settings.Introducers, settings.IntroducerNames, _ = hosts.ParseIntroducers(ticket.Introducers) // parsing the ticket has checked them
	k.conform(&settings)
	k.node.JoinAmongMany(settings, func(opened *engine.Channel, err error) {
		if c.Channel = opened; err != nil {
			k.forget(id) // the phone or the sibling tries again
			return
		}
		k.opened(k.node.Now(), c)
	})
}

func (k *Keeper) opened(now mono.Time, c *kept) {
	k.follow(now, c)
	k.grown(now, c)
	k.unlinked, k.seekAt = append(k.unlinked, c), max(k.seekAt, now)
}

func (k *Keeper) grown(now mono.Time, c *kept) {
	c.entries = c.End().Index
	k.quotas.resize(&c.tenant, c.DiskBytes())
	k.seats.Changed(now, c.ID())
}

func (k *Keeper) forget(id wire.ChannelID) {
	k.quotas.leave(k.channels[id].tenant)
	delete(k.channels, id)
}

// conform gives settings the retention of the list, and reports whether that changed them.
func (k *Keeper) conform(s *engine.Settings) (changed bool) {
	policy := k.List().Policy
	changed = s.Departing || s.RetainBytes != policy.RetainBytes || s.RetainAge != policy.RetainAge
	s.Departing, s.RetainBytes, s.RetainAge = false, policy.RetainBytes, policy.RetainAge
	return changed
}

// follow brings an open channel in line with the list.
func (k *Keeper) follow(now mono.Time, c *kept) {
	c.ShowFleet()
	if settings := c.Settings(); k.seats.Seated(c.ID()) && k.conform(&settings) {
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
