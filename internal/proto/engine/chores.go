package engine

import "kestrel.example/skein/internal/store/disk"

// chores are the writes of a channel's small files that nobody waits for. They come in steps of one sync, and a
// commit runs at most one step beside its own syncs, so they delay sends and reads little.
type chores struct {
	settings, neighbours []disk.SyncFunc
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

// storeNeighboursAgain follows a failed write. In a quiet channel no change may come to cause another.
func (c *Channel) storeNeighboursAgain() {
	c.group.NotStored()
	c.chores.neighbours, c.upkeep.moved = nil, true
	c.planUpkeep(firstStore)
}
