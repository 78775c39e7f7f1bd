package engine

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/shared/commits"
)

// An app may be ended at any time, and on a thin line no run gets far. So a node stores which channel's turn is next, and which
// keeper has been slow. On a quick line both are back to zero within hintsDelay, and nothing is written.

const hintsDelay = 300 * time.Millisecond

// lineHints is what a node's next run needs of that.
type lineHints struct {
	Place rpc.Place `json:"place,omitzero"`
	Pace  feed.Pace `json:"pace,omitzero"`
}

// sharedLine is the state of the line that a node's clients share.
type sharedLine struct {
	gate rpc.Gate
	// grownAt is when a kept channel last had more on disk.
	grownAt mono.Time
	// stored is what the last write has had. The next begins at storeAt, unless that is 0 or the last is still storing.
	stored  lineHints
	storeAt mono.Time
	storing bool
}

func (n *Node) loadLineHints() {
	n.line.stored = folder.LoadPace[lineHints](n.config.FS)
	n.line.gate.Place, n.intake.Pace = n.line.stored.Place, n.line.stored.Pace
}

func (n *Node) lineDeadline() mono.Time {
	return min(n.line.gate.Deadline(), cmp.Or(n.line.storeAt, mono.Never))
}

// reviewLineHints has them stored once they have been out of date for hintsDelay, or the node sleeps.
func (n *Node) reviewLineHints() {
	l, hints := &n.line, lineHints{n.line.gate.Place, n.intake.Pace}
	if hints == l.stored || l.storing {
		l.storeAt = 0
		return
	}
	if l.storeAt = cmp.Or(l.storeAt, n.now.Add(hintsDelay)); n.now < l.storeAt && !n.asleep {
		return
	}
	l.stored, l.storeAt, l.storing = hints, 0, true
	n.commits.Enqueue(func() *commits.Task {
		return &commits.Task{
			Run:    func() error { return folder.StorePace(n.config.FS, hints) },
			Finish: func(error) { l.storing = false }, // without them, the next run only begins anew
		}
	})
}
