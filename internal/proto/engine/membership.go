package engine

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// Membership is the part of the settings that the node keeps by itself.
type Membership struct {
	// Mark goes in each message, and tells this folder's from others with the same key.
	Mark wire.FolderMark `json:"mark"`
	// Joining is true until the member has first been up to date.
	Joining bool `json:"joining,omitempty"`
	// Start is set once a member that joined from now has got there.
	Start *Start `json:"start,omitempty"`
	// FewHolders is true if others may lack messages that only this member and one or two more hold, so that Leave
	// hands the log on first.
	FewHolders bool `json:"few_holders,omitempty"`
	// Bypassed holds the saved messages that later ones do not depend on.
	Bypassed []wire.ID `json:"bypassed,omitempty"`
	// GivenUp holds the IDs that the app has given up lately.
	GivenUp []wire.ID `json:"given_up,omitempty"`
	// Doubted holds the damaged records that may be unconfirmed messages of this member's.
	Doubted []wire.ID `json:"doubted,omitempty"`
	// Shortened is true from the loss of the log's end until the member has had time to get it back.
	Shortened bool `json:"shortened,omitempty"`
}

// newMembership returns that of a folder that joins for the first time. Mark zero is that of format 1.
func (n *Node) newMembership() Membership {
	m := Membership{Joining: true}
	binary.BigEndian.PutUint16(m.Mark[:], uint16(1+n.rand.UintN(math.MaxUint16)))
	return m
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
