package keeper

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

func (h *host) Damaged(id wire.ChannelID) []wire.ID { return h.channels[id].damage() }

// damage is [replica.Host.Damaged].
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

func (h *host) GiveUpDamaged() (in []wire.ChannelID) {
	for _, c := range h.node.Channels() {
		if c.Mending() && len(c.Status().Missing) > 0 && c.GiveUp(h.node.Now()) == nil {
			in = append(in, c.ID())
		}
	}
	return in
}
