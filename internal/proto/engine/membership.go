package engine

import "kestrel.example/skein/internal/folder"

// Settings are what a member stores about a channel.
type Settings = folder.Settings

// drawMark starts a new chain of messages.
func (c *Channel) drawMark() {
	c.amend(func(s *Settings) { s.DrawMark(c.node.rand) })
	c.store.SetMark(c.settings.Mark)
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
