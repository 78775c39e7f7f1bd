package engine

import "kestrel.example/skein/internal/base/mono"

// Proof reports whether more than a timer has shown the member to be up to date, and whether it lacks a message that its keepers could not take.
func (c *Channel) Proof(now mono.Time) (witness, lacksUnkept bool) {
	return c.syncer.Witness(now), c.visitor != nil && c.visitor.LacksUnkept()
}

// LinkKeeper dials the keepers that the member has no link to, and reports whether it compares its joins with one.
func (c *Channel) LinkKeeper(now mono.Time) bool {
	if c.node.now = now; !c.owned.ComparesWithKeeper() && c.meshed() {
		c.group.SummonAt(now, c.keeperAddrs())
		c.node.settle()
	}
	return c.owned.ComparesWithKeeper()
}
