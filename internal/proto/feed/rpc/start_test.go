package rpc

import "time"

// CutAsOf completes the test keeper's Backend. The tests of package keeper ask real keepers for their cuts.
func (n *node) CutAsOf(time.Duration) []byte { return nil }
