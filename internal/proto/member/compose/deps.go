package compose

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// foldWidth is the most heads that one empty bundle cites: what fits one packet.
	foldWidth = 40
	// maxFolds bounds the folds that are remembered as this member's own.
	maxFolds = 256
)

// ErrBranches means that a message cannot cite all that it must, until the log has more of that.
var ErrBranches = errors.New("too many concurrent messages for one message to follow: sync first")

// citation is the heads that a message of this member's covers. The next one need not name them again.
type citation struct {
	by    wire.ID
	heads []wire.ID // ascending
}

func (c *citation) covers(head wire.ID) bool {
	_, found := slices.BinarySearchFunc(c.heads, head, wire.ID.Compare)
	return found
}

// Deps returns IDs that cover all that the app can have read, and all that it has sent. Heads that are
// too many are folded into empty bundles first, which publish gets. Payload is the size of the new message's.
// Previewed covers what the app has read outside the log.
func (c *Composer) Deps(payload int, previewed []wire.ID, publish func(*wire.Bundle) error) ([]wire.ID, error) {
	deps, last := slices.Clone(c.Store.DurableHeads()), c.Outbox.Last()
	// The heads cover a message that has been in the log, also if it is trimmed by now.
	follows := last != nil && !c.Store.Durable(last.ID) && !c.Outbox.AllLogged()
	if follows && last.ID == c.cited.by {
		deps = slices.DeleteFunc(deps, c.cited.covers)
	}
	if len(deps) > 0 && deps[len(deps)-1].Height > wire.MaxHeight-uint64(len(deps)) || follows && last.ID.Height >= wire.MaxHeight {
		return nil, errors.New("the channel has reached its greatest height")
	}
	var former []wire.ID
	if last == nil {
		former = slices.DeleteFunc(c.Held.Follows(), func(id wire.ID) bool { return slices.Contains(deps, id) })
	}
	// A fold enters the log at once, so it can cite what was given up, but nothing that the log still waits for.
	var lacked []wire.ID
	for _, id := range append(former, previewed...) {
		if c.Held.Lacks(id) {
			lacked = append(lacked, id)
		} else {
			deps = append(deps, id)
		}
	}
	maxHeads := wire.DepsWith(payload) - 1 - len(lacked) // one is kept for the previous message
	if maxHeads < 1 {
		return nil, fmt.Errorf("the log lacks %d heads of what the app has read, which are %w", len(lacked), ErrBranches)
	}
	for len(deps) > maxHeads {
		width := min(foldWidth, len(deps))
		fold := wire.NewPacked(c.Channel, c.Author, deps[:width], nil)
		if err := publish(fold); err != nil {
			return nil, err
		}
		deps, c.folds = append(deps[width:], fold.ID), append(c.folds, fold.ID)
	}
	if follows {
		deps = append(deps, last.ID)
	}
	return append(deps, lacked...), nil
}

// ShownHeads returns the heads for a summary. It leaves out this member's folds until a message cites them.
// As other members' heads they would be folded in turn, and each Send would leave more heads than it found.
func (c *Composer) ShownHeads() []wire.ID {
	heads := c.Held.PublishedHeads()
	if c.Outbox.Last() == nil {
		c.folds = nil
	}
	if len(c.folds) == 0 {
		return heads
	}
	c.folds = c.folds[max(0, len(c.folds)-maxFolds):]
	return slices.DeleteFunc(slices.Clone(heads), func(id wire.ID) bool { return slices.Contains(c.folds, id) })
}
