package keeper

import (
	"errors"
	"fmt"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// passOf returns the pass that a stored channel is charged to.
func (k *Keeper) passOf(settings *engine.Settings) (*pass, error) {
	ticket, err := fleet.ParseTicket(settings.Ticket)
	p, tokenErr := k.quotas.open(ticket.Token)
	if err := errors.Join(err, tokenErr); err != nil {
		return nil, fmt.Errorf("the folder is no keeper's of this fleet: channel %v: %w", settings.Secret.Channel(), err)
	}
	return p, nil
}

// enter takes up a stored channel that is open.
func (k *Keeper) enter(c *engine.Channel) error {
	p, err := k.passOf(new(c.Settings()))
	if err == nil {
		k.channels[c.ID()] = &kept{Channel: c, tenant: k.quotas.enter(p)}
	}
	return err
}

// openRest has the channels opened that the node has started without.
func (k *Keeper) openRest() {
	check := func(settings *engine.Settings) error {
		_, err := k.passOf(settings)
		return err
	}
	k.node.OpenRest(check, func(id wire.ChannelID, c *engine.Channel) {
		if k.seats.Found(k.node.Now(), id, c != nil && c.Recovering() == ""); c != nil {
			_ = k.enter(c) // check has passed it
			k.opened(k.node.Now(), k.channels[id])
		}
	})
}
