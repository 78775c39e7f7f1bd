package engine

import (
	"cmp"
	"io"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// Snapshot is a node's folder as it was at one moment. Until Release, retention waits and the outboxes' files only grow.
type Snapshot struct {
	*folder.Copy
	frozen []*Channel
	failed error
}

// Each is that of the Copy. Release tells the channels of a read that has failed.
func (s *Snapshot) Each(visit func(name string, size int64, content io.Reader) error) error {
	s.failed = s.Copy.Each(visit)
	return s.failed
}

// AwaitTidy begins or ends a wait for Tidy.
func (n *Node) AwaitTidy(now mono.Time, waiting bool) {
	n.now = now
	for _, c := range n.channels {
		c.trimming.awaited, c.trimming.awaitedEnd = waiting, c.store.End().Index
		if c.limited() {
			c.planUpkeep(0)
		}
	}
	n.settle()
}

// Tidy reports whether a snapshot would hold no text that is due to be deleted. If not, the next commit works on that.
// No commit may be running.
func (n *Node) Tidy() bool {
	tidy := true
	for _, c := range n.channels {
		if !c.cutting && !c.store.Tidy() {
			tidy = false
			c.touch()
		}
	}
	n.settle()
	return tidy
}

// Snapshot takes a snapshot. It reads only small files. No commit may be running.
func (n *Node) Snapshot() (*Snapshot, error) {
	s := &Snapshot{Copy: folder.NewCopy(n.config.FS)}
	var errs []error
	for _, c := range n.channels {
		images, err := c.store.Freeze()
		if err == nil {
			s.frozen = append(s.frozen, c)
		}
		c.disk.unread = s.AddChannel(c.ID(), images)
		errs = append(errs, err, c.disk.unread)
		c.memberList.NoteCopy(c.now())
	}
	if err := cmp.Or(append(errs, n.folder.AddTo(s.Copy))...); err != nil {
		s.Release()
		n.renewSmallFiles()
		return nil, err
	}
	return s, nil
}

// renewSmallFiles has the files that a snapshot could not read written anew, from memory.
func (n *Node) renewSmallFiles() {
	var unread []*Channel
	var ids []wire.ChannelID
	for _, c := range n.channels {
		if c.touch(); c.disk.unread != nil {
			unread, ids = append(unread, c), append(ids, c.ID())
			c.amend(func(*Settings) {})
			c.owned.RewriteRecords()
		}
	}
	n.folder.Renew(ids, func() {
		n.folder.Look(n.now)
		for _, c := range unread {
			if !c.left {
				c.writer.StoreNeighboursAgain()
			}
		}
	})
}

// Release ends the snapshot. It is a call on the node, like any other.
func (s *Snapshot) Release() {
	for _, c := range s.frozen {
		c.store.Thaw()
		c.store.CopyFailed(s.failed)
		c.touch()
	}
	s.frozen = nil
}
