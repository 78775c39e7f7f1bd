package engine

import "kestrel.example/skein/internal/folder"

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
