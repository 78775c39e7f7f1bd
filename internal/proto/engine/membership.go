package engine

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// Settings are what a member stores about a channel.
type Settings = folder.Settings

// newMembership returns that of a folder that joins for the first time.
func (n *Node) newMembership() folder.Membership {
	return folder.Membership{Mark: n.newMark(), Joining: true}
}

// newMark never returns zero, which is the mark of format 1.
func (n *Node) newMark() (mark wire.FolderMark) {
	binary.BigEndian.PutUint16(mark[:], uint16(1+n.rand.UintN(math.MaxUint16)))
	return mark
}

// drawMark starts a new chain of messages, for a folder that might otherwise repeat heights of its old one.
func (c *Channel) drawMark() {
	first, mark := c.settings.JoinedWith(), c.settings.Mark
	for mark == c.settings.Mark || mark == first {
		mark = c.node.newMark()
	}
	c.amend(func(s *Settings) { s.FirstMark, s.Mark = &first, mark })
	c.store.SetMark(mark)
}

// amending is the state of the writing of a channel's settings.
type amending struct {
	// amended is true if the settings have changed since the last commit began.
	amended bool
	// settingsErr is why they could not be written, until they are.
	settingsErr error
}

// amend is the one way to change the channel's settings. The change holds at once and the next commit writes it,
// so any number of changes cost one write. A write that fails is tried again. See [Channel.AfterCommit].
// The change must replace a slice and never write into one, since a running commit may be reading it.
func (c *Channel) amend(change func(*Settings)) {
	change(&c.settings)
	c.amended = true
	c.touch()
}
