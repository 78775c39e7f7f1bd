package cut

import (
	"cmp"
	"slices"
)

// Highest returns a copy with only so many chains, namely those that have reached the greatest heights. It covers nothing that
// c does not, but may leave out some of the history. So it can show that a message is old, and never that it is new.
func (c Cut) Highest(chains int) Cut {
	rows := c.rows()
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.height, a.height) })
	highest := c.Clone()
	for _, r := range rows[min(chains, len(rows)):] {
		delete(highest.chains, r.chain)
	}
	return highest
}
