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
	if !c.refusedKey {
		c.refusedKey = true
		c.emit(Event{Kind: RecoveryChanged, Err: &RecoveryError{Cause: causeNewFiles}})
	}
	return &RecoveryError{Cause: causeNewFiles, Missing: len(c.missing()) > 0}
}

// reviewCopy ends the wait of a member whose comparison cannot end, since a message is missing. It has all that it can get
// by then, so only a forgotten message of its own that waits behind the gap is a reason to go on.
func (c *Channel) reviewCopy() {
	if c.settings.Birth == c.node.birth || len(c.peers()) == 0 {
		return
	}
	forgotten := func(m *wire.Message) bool { return m.Author == c.node.Key() && c.forgot(m.ID) }
	if len(c.missing()) > 0 && !slices.ContainsFunc(c.graph.Blocked(math.MaxUint64, math.MaxInt), forgotten) {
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
	if c.refusedKey && c.mayLackKeys() {
		return cmp.Or(c.Recovering(), causeNewFiles)
	}
	return c.Recovering()
}
