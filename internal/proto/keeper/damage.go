package keeper

import (
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func (h *host) Damaged(id wire.ChannelID) []wire.ID { return h.channels[id].damage() }

// damage is [seat.Host.Damaged].
func (c *kept) damage() []wire.ID {
	ids := c.Damaged()
	if c.Mending() {
		c.cut = c.cut || len(ids) == 0 && c.ReadFault() == nil
	} else if c.cut {
		c.cut, c.redelivered = false, c.Hosted().LogHeads()
	}
	if c.redelivered = slices.DeleteFunc(c.redelivered, c.Had); c.cut || len(c.redelivered) > 0 {
		return []wire.ID{{}}
	}
	return ids
}

// GiveUpDamaged leaves a gap only where the record may have been kept. What follows any other was never kept either. Logged past
// a gap it would become so, and no member's Sync could end without it.
func (h *host) GiveUpDamaged() (in []wire.ChannelID) {
	for _, c := range h.node.Channels() {
		if !c.Mending() || len(c.Status().Missing) == 0 {
			continue
		}
		backed, known := h.seats.Backed(h.node.Now(), c.ID())
		if backed && c.DropDamaged(h.seats.View(c.ID()) != fleet.View{}) || known && !backed && c.GiveUp(h.node.Now()) == nil {
			in = append(in, c.ID())
		}
	}
	return in
}
