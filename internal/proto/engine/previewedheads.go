package engine

import (
	"fmt"

	"kestrel.example/skein/internal/format/wire"
)

// previewedDeps returns what a message with a payload of that size must cite for the sake of previews.
func (c *Channel) previewedDeps(payload int) ([]wire.ID, error) {
	heads := c.seen.Heads()
	if len(heads) > wire.DepsWith(payload)/2 {
		return nil, fmt.Errorf("%w: the preview ends in %d branches, which are too many for one message to follow: sync first", ErrBusy, len(heads))
	}
	return heads, nil
}

// awaitsPreviewed reports whether the member's messages follow a preview that the feed is about to bring. To park them meanwhile
// would start a search for it.
func (c *Channel) awaitsPreviewed() bool {
	v := c.client
	return v != nil && (c.onVisit || c.fed) && c.seen.Ahead() && v.Deposits() && !v.Stuck() && (v.Pulling() || !v.Current() && !v.Idle())
}
