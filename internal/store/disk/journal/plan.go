package journal

import (
	"errors"
	"math/bits"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

const (
	// batchesPerSync is how many batches a zone should hold for each file, which takes a sync in every generation.
	batchesPerSync = 32
	// Before anything is known of the load, a half has firstZone bytes, or 1/firstShare of what the limit allows. Busy channels
	// fill that no sooner than a larger is made.
	firstZone, firstShare = 64 << 10, 16
	// limitLife is for how many commits a limit is taken to hold.
	limitLife = 16
)

// pacing is what decides the size of the zones, and when they turn.
type pacing struct {
	// typical is the size of the recent batches, and wanted the largest half that the load has called for.
	typical, wanted int64
	// largest is the half that the limit allows, or 0 for none. Plans counts the commits since that was asked.
	largest int64
	plans   int
	// cramped is true if a batch has found no room in this generation.
	cramped bool
	// rest counts the commits until the journal is made again.
	rest int
}

// making is the state of the zones that are being made, in steps of one sync.
type making struct {
	// mu is held during a step, and comes after the journal's writing.
	mu sync.RWMutex
	// abandoned counts the times that the journal was emptied, which cancels the steps that were planned.
	abandoned int
	steps     int
	zones     [2]*zone
	errs      [2]error
}

// Plan implements disk.Journal.
func (j *Journal) Plan(batches []*disk.Batch, limit func() int64) []disk.Syncer {
	j.writing.Lock()
	defer j.writing.Unlock()
	for _, b := range batches {
		j.typical += (min(maxBatch, sizeOf(b)) - j.typical) / 4
	}
	j.finishMaking()
	j.reviewSize(len(batches), limit)
	size := j.admit(batches)
	switch {
	case j.state == spoiled:
		return []disk.Syncer{disk.SyncFunc(j.Empty)}
	case j.making.steps > 0:
		return j.planNaming()
	case j.state == inUse && j.flags&settled == 0:
		return j.handOver(j.planSettling(size))
	case j.state == absent && (j.lost || j.rest > 0 || j.largest == 0):
		j.rest--
		return nil
	}
	half := min(j.wanted, j.largest)
	if j.state == inUse {
		z, other := j.current(), j.other()
		if needed := other.half < z.half || z.end > z.half/8 || j.cramped; other.half >= half || other.half > z.half || !needed {
			return nil
		}
		other.closeFile()
		j.zones[(j.generation+1)%2] = nil
	}
	return j.planStaging(half)
}

// reviewSize has a journal emptied that is over its limit.
func (j *Journal) reviewSize(batches int, limit func() int64) {
	j.mu.Lock()
	files := int64(max(len(j.files), 2*batches))
	j.mu.Unlock()
	j.wanted = max(j.wanted, firstZone, powerOfTwoFrom(j.typical*batchesPerSync*files))
	if j.plans++; j.plans < limitLife && j.largest > 0 && batches > 0 {
		return
	}
	j.plans, j.largest = 0, 0
	if bytes := limit(); bytes > 0 {
		j.largest = max(minZone, min(maxZone, powerOfTwoFrom(bytes/8+1)))
		j.wanted = max(j.wanted, j.largest/firstShare)
	}
	if j.state == inUse && j.current().half > j.largest {
		j.state = spoiled
	}
}

// powerOfTwoFrom returns the least that is n or more.
func powerOfTwoFrom(n int64) int64 { return 1 << bits.Len64(uint64(max(n, 1)-1)) }

// shouldClose reports whether the next entry of a settled generation is its last. The last quarter is for one that settles late.
func (j *Journal) shouldClose() bool {
	z, next := j.current(), j.other()
	return next != nil && (next.half > z.half || next.half >= min(j.wanted, j.largest) && (j.cramped || z.room() < z.half/4+2*j.typical))
}

// planSettling spreads the syncs of the overdue files over half of the room, given the size of the next entry.
func (j *Journal) planSettling(size int64) (chores []disk.Syncer) {
	j.mu.Lock()
	defer j.mu.Unlock()
	z := j.current()
	count := 1 + int(int64(len(j.overdue))*size/max(1, z.half/2-z.end))
	for ; len(j.overdue) > 0 && (len(chores) < count || j.cramped); j.overdue = j.overdue[:len(j.overdue)-1] {
		if f := j.overdue[len(j.overdue)-1]; j.isOverdue(f) {
			chores = append(chores, disk.SyncFunc(func() error { return j.settleOverdue(f) }))
		}
	}
	return chores
}

func (j *Journal) isOverdue(f *heldFile) bool { return f.owedFrom != 0 && f.owedFrom < j.generation }

func (j *Journal) isSettled() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.overdue) == 0 && len(j.held(j.isOverdue)) == 0
}

// settleOverdue makes one step. After a failure the next commit empties the journal.
func (j *Journal) settleOverdue(f *heldFile) error {
	done, err := j.settleStep(f)
	if err != nil {
		j.writing.Lock()
		defer j.writing.Unlock()
		j.state = spoiled
	} else if !done {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.overdue = append(j.overdue, f)
	}
	return err
}

// planStaging returns the first step in making the zones that the journal lacks.
func (j *Journal) planStaging(half int64) (chores []disk.Syncer) {
	j.making.steps, j.begun = 1, true
	for i, z := range j.zones {
		if z == nil {
			chores = append(chores, j.making.step(i, func() (err error) {
				j.making.zones[i], err = stageZone(j.FS, zoneNames[i], half, nil, nil)
				return err
			}))
		}
	}
	return chores
}

// planNaming returns a later step. The marker is made once the zones' names are durable, and entries once its own is.
func (j *Journal) planNaming() []disk.Syncer {
	if j.making.steps++; j.making.steps == 3 {
		return []disk.Syncer{j.making.step(0, j.syncMarker)}
	}
	marks := j.state == absent && j.making.steps == 2
	return []disk.Syncer{j.making.step(0, func() error {
		if err := j.SyncDir("."); err != nil || !marks {
			return err
		}
		return writeMarker(j.FS)
	})}
}

func (j *Journal) syncMarker() error { return j.SyncDir(markerDir) }

func writeMarker(fsys disk.FS) error {
	return disk.WriteInPlace(fsys, markerName, []byte(markerText), false)
}

func (m *making) step(i int, run func() error) disk.Syncer {
	planned := m.abandoned
	return disk.SyncFunc(func() error {
		m.mu.RLock()
		defer m.mu.RUnlock()
		if m.abandoned == planned {
			m.errs[i] = run()
		}
		return nil // commits do without a journal
	})
}

// finishMaking takes the result of the last step, which has ended.
func (j *Journal) finishMaking() {
	m := &j.making
	switch {
	case errors.Join(m.errs[:]...) != nil:
		j.state, j.rest = spoiled, restAfterFailure
	case m.steps == 3 || m.steps == 2 && j.state == inUse:
		for i, z := range m.zones {
			if z != nil {
				j.zones[i] = z
			}
		}
		j.state, m.steps, m.zones = inUse, 0, [2]*zone{}
	}
}

// abandon waits for a step that is running.
func (m *making) abandon() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, z := range m.zones {
		z.closeFile()
	}
	m.abandoned, m.steps, m.zones, m.errs = m.abandoned+1, 0, [2]*zone{}, [2]error{}
}
