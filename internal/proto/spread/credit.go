package spread

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// A stripe is relayed on its publisher's word that it is part of a bundle, and any member can give that
// word. So each bundle that is relayed this way takes credit, which comes back when the bundle is whole.
// Publishers that have lately made good have their own credit, and all others share one.

// creditLimit is in bundles. The burst is over two seconds of the stream, and the rate makes up for the
// bundles of a publisher that died while sending them.
var creditLimit = flow.Limit{Rate: 4, Burst: 48}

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

func (c *credit) take(now mono.Time, publisher wire.Key) bool {
	if at := c.index(publisher); at >= 0 {
		return c.proven[at].bucket.Take(now, creditLimit, 1)
	}
	return c.shared.Take(now, creditLimit, 1)
}

// Whole notes that a carried bundle is whole and verified, however it came.
func (s *Spreader) Whole(b *wire.Bundle) {
	c, a := &s.credit, account{publisher: b.Publisher}
	if at := c.index(b.Publisher); at >= 0 {
		a = c.proven[at]
		c.proven = slices.Delete(c.proven, at, at+1)
		a.bucket.Spend(s.links.Now, creditLimit, -1)
	}
	c.proven = slices.Insert(c.proven[:min(len(c.proven), provenPublishers-1)], 0, a)
}
