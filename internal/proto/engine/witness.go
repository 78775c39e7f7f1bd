package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// IsWitness reports whether more than a timer has shown the member to be up to date, or it has long been in touch.
func (c *Channel) IsWitness() bool { return c.syncer.Witness(c.now()) }

// LinkKeeper reports whether the member compares its joins with a keeper, which takes a link. If not, it dials them.
func (c *Channel) LinkKeeper(now mono.Time) bool {
	c.node.now = now
	defer c.node.settle()
	linked := c.owned.Papers().Compares(func(key wire.Key) bool { return c.owned.Principal(key) != key })
	if !linked && c.meshed() {
		c.group.SummonAt(now, c.keeperAddrs())
	}
	return linked
}
