package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// IsWitness reports whether more than a timer has shown the member to be up to date, or it has long been in touch.
func (c *Channel) IsWitness(now mono.Time) bool { return c.syncer.Witness(now) }

// LacksUnkept reports whether the member lacks a message that its keepers have named and could not take.
func (c *Channel) LacksUnkept() bool { return c.visitor != nil && c.visitor.LacksUnkept() }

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
