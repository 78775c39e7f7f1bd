package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// After a start, only a backup reads the settings and the node's own small files. If it cannot, that is a disk error. A commit
// then writes them anew from memory, and the error ends once they can be read. The store does the same for its files.

// smallFiles is the node's part of that. A channel's is diskWatch.unread.
type smallFiles struct {
	// line is the data of that file.
	line []byte
	// unread is why the last look at the files has failed, and the next is at retryAt.
	unread  error
	retryAt mono.Time
}

// renewSmallFiles follows a snapshot that has failed.
func (n *Node) renewSmallFiles() {
	var unread []*Channel
	var ids []wire.ChannelID
	for _, c := range n.channels {
		if c.touch(); c.disk.unread != nil {
			unread, ids = append(unread, c), append(ids, c.ID())
			c.amend(func(*Settings) {})
		}
	}
	n.enqueue(n.now, func() *task {
		fsys, kept := n.config.FS, folder.Remembered{Key: n.key, Line: n.small.line, Budget: n.budget.bytes}
		finish := func(error) { // what has not been written is still unread
			n.lookAtSmallFiles()
			for _, c := range unread {
				if !c.left {
					c.storeNeighboursAgain()
				}
			}
		}
		return &task{run: func() error { return folder.RenewUnreadable(fsys, kept, ids) }, finish: finish}
	})
}

func (n *Node) lookAtSmallFiles() {
	n.small.unread, n.small.retryAt = folder.NewCopy(n.config.FS).AddNode(), n.now.Add(probeEvery)
}

// probeSmallFiles reads again what could not be read. All channels take turns at the node's files.
func (c *Channel) probeSmallFiles() {
	if c.disk.unread != nil {
		c.disk.unread = folder.NewCopy(c.node.config.FS).AddChannel(c.ID(), nil)
	}
	if n := c.node; n.small.unread != nil && n.small.retryAt <= n.now {
		n.lookAtSmallFiles()
	}
}
