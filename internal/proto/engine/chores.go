package engine

import (
	"bytes"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// choresPerCommit is how many channels get a step in one commit. They fit beside a few others' syncs in one round.
const choresPerCommit = 8

// chores are the writes of a channel's small files that nobody waits for. They come in steps of one sync, and a
// commit runs at most one step of a channel beside its own syncs, so they delay sends and reads little.
type chores struct {
	settings, neighbours []disk.SyncFunc
	// remembered is what the last steps for the neighbours write, or nil.
	remembered []byte
}

func (h *chores) due() bool { return len(h.settings)+len(h.neighbours) > 0 }

// next takes the next step, if any.
func (h *chores) next() (step disk.SyncFunc) {
	for _, steps := range [...]*[]disk.SyncFunc{&h.settings, &h.neighbours} {
		if len(*steps) > 0 {
			if step, *steps = (*steps)[0], (*steps)[1:]; len(*steps) == 0 {
				*steps = nil
			}
			break
		}
	}
	return step
}

// planNeighbours has the neighbours stored if they have changed. A link that comes back as it was changes nothing.
func (c *Channel) planNeighbours() {
	if state, changed := c.group.Remembered(); changed && !bytes.Equal(state, c.chores.remembered) {
		c.chores.remembered = slices.Clone(state)
		c.chores.neighbours = folder.NeighbourSteps(c.node.config.FS, c.ID(), c.chores.remembered)
	}
}

// lastWrites returns all that the channel has yet to store as the node closes, or nil.
func (c *Channel) lastWrites() disk.SyncFunc {
	c.planNeighbours()
	settingsDue := c.amended || c.keptMoved || c.settingsErr != nil || len(c.chores.settings) > 0
	if !settingsDue && len(c.chores.neighbours) == 0 {
		return nil
	}
	return func() error {
		// A node that cannot store its neighbours finds them again through older ones or the invite.
		if _ = disk.InTurn(c.chores.neighbours); settingsDue {
			return folder.SaveSettings(c.node.config.FS, c.settings)
		}
		return nil
	}
}

// storeNeighboursAgain follows a failed write. In a quiet channel no change may come to cause another.
func (c *Channel) storeNeighboursAgain() {
	c.group.NotStored()
	c.chores.neighbours, c.chores.remembered, c.upkeep.moved = nil, nil, true
	c.planUpkeep(firstStore)
}
