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

// amend changes the channel's settings, on disk first.
func (c *Channel) amend(change func(*Settings)) error {
	settings := c.settings
	change(&settings)
	if err := saveSettings(c.node.config.FS, settings); err != nil {
		return err
	}
	c.settings = settings
	return nil
}
