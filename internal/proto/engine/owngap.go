package engine

import "slices"

// logOwnGaps delivers the saved messages up to the last that is a gap here, so that no member waits for what is in its own
// outbox. Whoever cites or names one has had them all, and the bundles that carried them may be trimmed everywhere.
func (c *Channel) logOwnGaps() {
	for _, last := range slices.Backward(c.history.GapIDs(maxListed)) {
		if c.Unconfirmed(last) == nil {
			continue
		}
		for b := range c.outbox.Unlogged {
			if b.ID.Compare(last) > 0 {
				break
			}
			if !c.holds(b.ID) {
				c.keepOwn(b)
			}
		}
		return
	}
}
