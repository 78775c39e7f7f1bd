package store

import (
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// shelvedSuffix ends the name of a file that Shelve has put out of a store's sight.
const shelvedSuffix = ".aside"

// Shelve renames the files of a store that cannot be opened, so that it opens empty and they are kept.
func Shelve(fsys disk.FS, dir string) error {
	names, err := fsys.List(dir)
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		if !owned(name) {
			continue
		}
		free := name
		for slices.Contains(names, free) {
			free += shelvedSuffix
		}
		if err := fsys.Rename(path.Join(dir, name), path.Join(dir, free)); err != nil {
			return err
		}
	}
	return fsys.SyncDir(dir)
}

// Shelved returns how many such files Open found.
func (s *Store) Shelved() int { return len(s.shelved) }

// Destroy removes dir and every file in it. The store must be closed. Each step
// leaves a folder that opens, so a crash on the way does no harm.
func Destroy(fsys disk.FS, dir string) error {
	names, err := fsys.List(dir)
	if err != nil || len(names) == 0 {
		return err
	}
	// Descending order takes the outbox and the manifest first, and then the log from its end.
	for _, name := range slices.Backward(names) {
		if err := remove(fsys, path.Join(dir, name)); err != nil && owned(name) {
			return err
		}
	}
	if err := fsys.SyncDir(dir); err != nil {
		return err
	}
	_ = remove(fsys, dir) // it may hold another program's folders
	return fsys.SyncDir(path.Dir(dir))
}
