package engine

import (
	"fmt"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// hungAfter is how long a commit may run before it counts as a fault of the disk. Slow flash takes a second or two.
const hungAfter = 10 * time.Second

var errHung = fmt.Errorf("the disk has not finished a sync in %v", hungAfter)

// hangWatch notices a commit that does not end. A node runs one at a time, so that holds up every channel.
type hangWatch struct {
	// at is when the running commit counts as hung, and err is set from then until it ends.
	at  mono.Time
	err error
}

func (n *Node) hangDeadline() mono.Time {
	if !n.committing || n.hang.err != nil {
		return mono.Never
	}
	return n.hang.at
}

// setHung has every channel tell its app that a hang has begun or ended.
func (n *Node) setHung(err error) {
	if (err != nil) == (n.hang.err != nil) {
		return
	}
	n.hang.err = err
	for _, c := range n.channels {
		c.touch()
	}
}
