package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// A plain copy of a folder has the same bytes as the folder had, so it may lack a key that the app is about to retry. But
// its files were made later. A folder that sees that takes no unknown key until it has compared with its neighbours.
// It may only have been moved, so it changes nothing else: a message of its own that it lacks then starts a recovery.

// causeNewFiles is what the status and the error say meanwhile.
const causeNewFiles = "the folder has been copied, and may lack idempotency keys that were used since"

// copying is the state of that.
type copying struct {
	// refusedKey is true once a send has been refused for it.
	refusedKey bool
}

// mayLackKeys reports whether the folder's files are not the ones that were last up to date, and it has somebody to ask.
func (c *Channel) mayLackKeys() bool {
	return c.settings.Birth != 0 && c.settings.Birth != c.node.birth && (len(c.peers()) > 0 || c.unreached())
}

// checkNewKey returns an error if a key that the folder does not know may be that of a retry.
func (c *Channel) checkNewKey(key string) error {
	if key == "" || !c.mayLackKeys() {
		return nil
	}
	if c.hasAllInReach() {
		stamp := c.stamp(key)
		if !c.parksForgotten(func(m *wire.Message) bool { return m.Nonce == stamp.Nonce(m.Mark()) }) {
			return nil
		}
	} else if !c.refusedKey {
		c.refusedKey = true
		c.emit(Event{Kind: RecoveryChanged, Err: &RecoveryError{Cause: causeNewFiles}})
	}
	return &RecoveryError{Cause: causeNewFiles, Missing: len(c.missing()) > 0}
}

// hasAllInReach reports whether a comparison cannot end, since a message is missing, and nothing else is left to fetch.
func (c *Channel) hasAllInReach() bool {
	return len(c.peers()) > 0 && len(c.missing()) > 0 && c.fetcher.Behind() == 0 && c.reconciler.Unlisted() == 0 && !c.fruitful()
}

// parksForgotten reports whether a message that passes a test waits behind a gap, and may be one that the folder has forgotten.
func (c *Channel) parksForgotten(test func(*wire.Message) bool) bool {
	return slices.ContainsFunc(c.graph.Blocked(math.MaxUint64, math.MaxInt), func(m *wire.Message) bool {
		return m.Author == c.node.Key() && test(m) && c.forgot(m.ID)
	})
}

// reviewCopy ends the wait of a member that has all in reach, unless the keys of parked messages must still be refused.
func (c *Channel) reviewCopy() {
	if c.settings.Birth == c.node.birth || len(c.peers()) == 0 {
		return
	}
	if c.hasAllInReach() && !c.parksForgotten(func(*wire.Message) bool { return true }) {
		c.adoptFiles()
	} else {
		c.planUpkeep(time.Second)
	}
}

// adoptFiles is called when the member has compared with its neighbours, or the app no longer waits for that.
func (c *Channel) adoptFiles() {
	if c.settings.Birth != c.node.birth {
		c.amend(func(s *Settings) { s.Birth = c.node.birth })
	}
	if c.refusedKey && c.Recovering() == "" {
		c.emit(Event{Kind: RecoveryChanged})
	}
	c.refusedKey = false
}

// refusalCause returns why sends are refused, for the status. An app that uses no keys is not troubled with a copy.
func (c *Channel) refusalCause() string {
	if c.refusedKey && c.mayLackKeys() && !c.hasAllInReach() {
		return cmp.Or(c.Recovering(), causeNewFiles)
	}
	return c.Recovering()
}
