package engine

import (
	"bytes"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// choresPerCommit is how many steps a commit runs that nobody waits for.
	choresPerCommit = 8
	// partsPerChore is for how many channels with work any other runs a step, besides the first.
	partsPerChore = 4
)

// chores are the writes of a channel's small files that nobody waits for. They come in steps of one sync, and a
// commit runs at most one step of a channel beside its own syncs, so they delay sends and reads little.
type chores struct {
	settings, neighbours []disk.SyncFunc
	// remembered is what the last steps for the neighbours write, or nil.
	remembered []byte
}

// addChores gives the commit as many steps as it has room for: first of its own channels, and then of those that have nothing else to do.
func (n *Node) addChores(commit *Commit, idle []*Channel) {
	room := choresPerCommit
	if len(commit.parts) > 0 {
		room = min(room, 1+(len(commit.parts)+len(idle))/partsPerChore) - min(1, len(commit.chores))
	}
	for i := range commit.parts {
		if part := &commit.parts[i]; room > 0 && part.channel.chores.due() && (part.commit == nil || part.commit.HasRoom()) {
			part.takeChore()
			room--
		}
	}
	for i, c := range idle {
		if i < room {
			commit.parts = append(commit.parts, c.beginPart())
			commit.parts[len(commit.parts)-1].takeChore()
		} else {
			c.dirty, n.dirty = true, append(n.dirty, c)
		}
	}
}

func (p *commitPart) takeChore() {
	p.ofSettings = len(p.channel.chores.settings) > 0
	p.chore = p.channel.chores.next()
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
	settingsDue := c.amended || c.keptMoved || c.upkeep.rollAt != 0 || c.settingsErr != nil || len(c.chores.settings) > 0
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
