package visit

import "time"

// CutAsOf completes the test keeper's Shelf. The tests of package keeper ask real keepers for their cuts.
func (n *node) CutAsOf(time.Duration) []byte { return nil }
