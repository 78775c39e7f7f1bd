package folder

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// manyChannels is the count from which a sync of the volume is worth its wait for other programs' writes.
const manyChannels = 256

// Settle makes a node's files durable as they are. A folder that has just been copied or unpacked may be only in the
// system's cache, and all that the node confirms rests on it. Settle goes on after an error.
func Settle(fsys disk.FS) error {
	logs, err := fsys.List(logsDir)
	if len(logs) >= manyChannels && errors.Join(fsys.SyncVolume("."), fsys.SyncVolume(logsDir)) == nil {
		return nil
	}
	errs, dirs, files := []error{err}, []string{channelsDir}, append(slices.Clone(nodeFiles), lineFile, TokenFile)
	for _, name := range logs {
		if _, ok := channelOf(name); ok {
			dirs = append(dirs, path.Join(logsDir, name))
		}
	}
	for _, dir := range dirs {
		names, err := fsys.List(dir)
		errs = append(errs, err)
		for _, name := range names {
			files = append(files, path.Join(dir, name))
		}
	}
	var syncs []disk.Syncer
	for _, name := range files {
		syncs = append(syncs, ifThere(func() error { return syncFile(fsys, name) }))
	}
	for _, dir := range append(dirs, logsDir, ".") {
		syncs = append(syncs, ifThere(func() error { return fsys.SyncDir(dir) }))
	}
	return errors.Join(append(errs, disk.SyncMany(fsys, syncs))...)
}

func ifThere(sync func() error) disk.SyncFunc {
	return func() error {
		if err := sync(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
}

func syncFile(fsys disk.FS, name string) error {
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MayPass reports whether an error of Open is a fault of the disk, and says nothing of what the files hold.
func MayPass(err error) bool { return !lostForGood(err) }
