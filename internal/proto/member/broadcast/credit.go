package broadcast

import (
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// A stripe is relayed on its publisher's word that it is part of a bundle, and any member can give that
// word. So each bundle that is relayed this way takes credit, which comes back when the bundle is whole.
// Publishers that have lately made good have their own credit, and all others share one.

// provenPublishers is room for the crews of two sides of a partition that has healed.
const provenPublishers = 6

type account struct {
	publisher wire.Key
	bucket    flow.Bucket
}

type credit struct {
	proven []account // the latest to make good first
	shared flow.Bucket
}

func (c *credit) index(publisher wire.Key) int {
	return slices.IndexFunc(c.proven, func(a account) bool { return a.publisher == publisher })
}

// cost is a bundle's price in credit.
func cost(shape piece.Shape) int { return shape.N() / piece.Stripes }

func (c *credit) take(now mono.Time, publisher wire.Key, shape piece.Shape) bool {
	if at := c.index(publisher); at >= 0 {
		return c.proven[at].bucket.Take(now, creditLimit, cost(shape))
	}
	return c.shared.Take(now, creditLimit, cost(shape))
}

// repay notes that a publisher's bundle is whole and verified, and gives back so much credit. A liar may have used up the
// shared account, so a bundle that took none proves its publisher too.
func (c *credit) repay(now mono.Time, publisher wire.Key, taken int) {
	a, lender := account{publisher: publisher}, &c.shared
	if at := c.index(publisher); at >= 0 {
		a, lender = c.proven[at], &a.bucket
		c.proven = slices.Delete(c.proven, at, at+1)
	}
	lender.Spend(now, creditLimit, -taken)
	c.proven = slices.Insert(c.proven[:min(len(c.proven), provenPublishers-1)], 0, a)
}
