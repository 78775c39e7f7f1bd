package keeper

import "kestrel.example/skein/internal/format/wire"

func (h *host) Damaged(id wire.ChannelID) []wire.ID { return h.channels[id].damaged }

func (h *host) GiveUpDamaged() (in []wire.ChannelID) {
	for _, c := range h.node.Channels() {
		if c.Mending() && len(c.Status().Missing) > 0 && c.GiveUp(h.node.Now()) == nil {
			in = append(in, c.ID())
		}
	}
	return in
}
