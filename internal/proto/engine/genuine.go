package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Codec returns the node's.
func (n *Node) Codec() wire.Codec { return n.config.Codec }

// TakeGenuine leaves the channel untouched if the deposit has only made its log longer. The commit that must follow touches it within
// milliseconds, and until then the channel has nothing new to say. Looking at its timers and its post twice would cost a tenth of the engine's time.
func (v *visited) TakeGenuine(from wire.Key, messages []*wire.Bundle) (handed bool) {
	c, count, busy := (*Channel)(v), len(messages), v.Busy()
	messages = slices.DeleteFunc(messages, func(b *wire.Bundle) bool { return c.holds(b.ID) && !c.damaged(b.ID) })
	delivered := c.counters.Delivered
	handed = c.takeDeposit(c.now(), from, messages)
	onlyLogged := c.counters.Delivered-delivered == uint64(count) && c.store.Awaited() && !handed
	if onlyLogged && len(c.peers())+len(c.store.Gaps()) == 0 && v.Busy() == busy {
		c.writer.Queue(c.now(), len(c.confirming))
	} else {
		c.touch()
	}
	return handed
}
