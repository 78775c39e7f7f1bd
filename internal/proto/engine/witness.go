package engine

import "kestrel.example/skein/internal/base/mono"

// IsWitness reports whether more than a timer has shown the member to be up to date, or it has long been in touch.
// Links to keepers alone show nothing: two keepers would end its Sync themselves, and one may be cut off from the other two.
func (c *Channel) IsWitness(now mono.Time) bool {
	return c.syncer.Witness(now) && (c.client == nil || c.AmongMembersSince() != mono.Never)
}

// LacksUnkept reports whether the member lacks a message that its keepers have named and could not take.
func (c *Channel) LacksUnkept() bool { return c.client != nil && c.client.LacksUnkept() }

// LinkKeeper dials the keepers that the member has no link to, and reports whether it compares its joins with one.
func (c *Channel) LinkKeeper(now mono.Time) bool {
	if c.node.now = now; !c.owned.ComparesWithKeeper() && c.meshed() {
		c.group.SummonAt(now, c.keeperAddrs())
		c.node.settle()
	}
	return c.owned.ComparesWithKeeper()
}
