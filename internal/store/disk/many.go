package disk

import (
	"errors"
	"slices"
)

// syncWidth is how many syncs run side by side, so that the system can serve them with one flush of the device.
const syncWidth = 32

// SyncMany is SyncAll for any number of syncs. It goes on after an error.
func SyncMany(fsys FS, syncs []Syncer) (err error) {
	for batch := range slices.Chunk(syncs, syncWidth) {
		err = errors.Join(err, fsys.SyncAll(batch))
	}
	return err
}
