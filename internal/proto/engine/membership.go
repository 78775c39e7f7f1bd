package engine

import (
	"cmp"
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// Membership is the part of the settings that the node keeps by itself.
type Membership struct {
	// Mark goes in each message, and tells this folder's from others with the same key.
	Mark wire.FolderMark `json:"mark"`
	// FirstMark is the mark that the folder joined with, once it has drawn another.
	FirstMark *wire.FolderMark `json:"first_mark,omitempty"`
	// Joining is true until the member has first been up to date.
	Joining bool `json:"joining,omitempty"`
	// Start is set once a member that joined from now has got there.
	Start *Start `json:"start,omitempty"`
	// FewHolders is true if others may lack messages that only this member and one or two more hold, so that Leave
	// hands the log on first.
	FewHolders bool `json:"few_holders,omitempty"`
	// Bypassed holds the saved messages that later ones do not depend on. Only a folder of format 2 has any.
	Bypassed []wire.ID `json:"bypassed,omitempty"`
	// GivenUp holds the IDs that the app has given up lately.
	GivenUp []wire.ID `json:"given_up,omitempty"`
	// Restored is true in a backup, until a node opens it.
	Restored bool     `json:"restored,omitempty"`
	Recovery Recovery `json:"recovery,omitzero"`
	// Discarded holds this member's bundles that were given up with something that they follow.
	Discarded []wire.ID `json:"discarded,omitempty"`
	// Shortened is true in a folder of format 2 that had yet to get back the end of its log.
	Shortened bool `json:"shortened,omitempty"`
}

func (m *Membership) firstMark() wire.FolderMark { return *cmp.Or(m.FirstMark, &m.Mark) }

// newMembership returns that of a folder that joins for the first time.
func (n *Node) newMembership() Membership { return Membership{Mark: n.newMark(), Joining: true} }

// newMark never returns zero, which is the mark of format 1.
func (n *Node) newMark() (mark wire.FolderMark) {
	binary.BigEndian.PutUint16(mark[:], uint16(1+n.rand.UintN(math.MaxUint16)))
	return mark
}

// drawMark starts a new chain of messages, for a folder that might otherwise repeat heights of its old one.
func (c *Channel) drawMark() {
	first, mark := c.settings.firstMark(), c.settings.Mark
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
