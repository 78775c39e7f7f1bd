package disk

import (
	"errors"
	"slices"
)

const (
	// syncWidth is how many syncs run side by side, so that the system can serve them with one flush of the device.
	syncWidth = 64
	// jobWidth is that for jobs that have several files open, and sync some of those side by side.
	jobWidth = 16
)

// SyncMany is SyncAll for any number of syncs. It goes on after an error.
func SyncMany(fsys FS, syncs []Syncer) error { return inBatches(fsys, syncs, syncWidth) }

// SideBySide is SyncMany for larger jobs, such as all that one channel writes in a commit. They must share no file.
func SideBySide(fsys FS, jobs []SyncFunc) error {
	syncs := make([]Syncer, len(jobs))
	for i, job := range jobs {
		syncs[i] = job
	}
	return inBatches(fsys, syncs, jobWidth)
}

func inBatches(fsys FS, syncs []Syncer, width int) (err error) {
	for batch := range slices.Chunk(syncs, width) {
		err = errors.Join(err, fsys.SyncAll(batch))
	}
	return err
}
