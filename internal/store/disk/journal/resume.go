package journal

import (
	"cmp"
	"slices"
)

// A keeper's journal may hold the last commits of thousands of files, and a sync of each takes seconds. So a start copies those
// commits to a new journal with a few syncs, and the files get theirs during the next generation, as they would have without the restart.

const (
	// manyFiles is the count of owed files from which a start does that.
	manyFiles = 512
	// resumedBytes bounds what it copies. The files with the most bytes are synced instead, and a few busy ones have most of them.
	resumedBytes = maxZone / 4
)

// resume makes durable what a start has found. The caller holds writing.
func (j *Journal) resume() error {
	owed := j.pick(isOwed)
	if len(owed) < j.resumesFrom || j.lost || j.failure != nil || j.state != spoiled {
		return j.empty()
	}
	if j.settleAll(j.largestOf(owed)) != nil || j.stageOwed() != nil {
		return j.empty()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.forgetEmptied()
	return nil
}

// largestOf returns the files without which the others fit into resumedBytes.
func (j *Journal) largestOf(files []*heldFile) []*heldFile {
	j.mu.Lock()
	defer j.mu.Unlock()
	slices.SortStableFunc(files, func(a, b *heldFile) int { return cmp.Compare(a.owedBytes(), b.owedBytes()) })
	room := resumedBytes
	for i, f := range files {
		if room -= f.owedBytes(); room < 0 {
			return files[i:]
		}
	}
	return nil
}

// owedBytes returns about the room that the file takes in a new journal. The caller holds mu.
func (f *heldFile) owedBytes() int {
	bytes := len(f.name) + len(f.twin) + len(f.note)
	for _, p := range f.unwritten {
		bytes += len(f.name) + len(p.data)
	}
	return bytes
}
