package engine

import (
	"kestrel.example/skein/internal/folder"
)

// Settings are what a member stores about a channel.
type Settings = folder.Settings

// drawMark starts a new chain of messages. The member keeps its ID.
func (c *Channel) drawMark() {
	if c.markIsNew {
		return
	}
	c.amend(func(s *Settings) {
		s.Number = s.MemberNumber()
		s.DrawMark(c.node.rand)
	})
	c.store.SetMark(c.settings.Mark)
}

// drawOwnID has a backup draw its mark before it takes its member ID from it. Under the ID of the folder that it is a copy
// of, either could leave in the name of both.
func (c *Channel) drawOwnID() {
	if c.settings.Restored {
		c.drawMark()
		c.markIsNew = true
		c.leaveIDToOriginal()
	}
}

// leaveIDToOriginal has a copy that has drawn its mark take its ID from that, from its next start at the latest.
func (c *Channel) leaveIDToOriginal() { c.amend((*Settings).BecomeCopy) }

// amending is the state of the writing of a channel's settings.
type amending struct {
	// amended is true if the settings have changed since the last commit began.
	amended bool
	// markIsNew is true while the channel opens, if it has drawn a mark for that already.
	markIsNew bool
	// settingsErr is why they could not be written, until they are.
	settingsErr error
}

// amend is the one way to change the channel's settings. The change holds at once and the next commit writes it,
// so any number of changes cost one write. A write that fails is tried again. See [Channel.AfterCommit].
// The change must replace a slice and never write into one, since a running commit may be reading it.
func (c *Channel) amend(change func(*Settings)) {
	change(&c.settings)
	c.amended, c.upkeep.rollAt = true, 0
	c.touch()
}
