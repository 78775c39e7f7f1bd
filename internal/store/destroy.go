package store

import (
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/outfile"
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

// Destroy removes dir and every file in it. The store must be closed.
func Destroy(fsys disk.FS, dir string) error {
	return removeAllBut(fsys, dir, func(string) bool { return false })
}

// DestroyHistory is Destroy that leaves one copy of what SalvageKeys reads.
func DestroyHistory(fsys disk.FS, dir string) error {
	return removeAllBut(fsys, dir, func(name string) bool { return name == outfile.Name || path.Ext(name) == keyring.Suffixes[0] })
}

// removeAllBut removes dir too, if nothing stays.
func removeAllBut(fsys disk.FS, dir string, stays func(name string) bool) error {
	names, err := fsys.List(dir)
	all := !slices.ContainsFunc(names, stays)
	if names = slices.DeleteFunc(names, stays); err != nil || len(names) == 0 {
		return err
	}
	for _, name := range slices.Backward(names) {
		if err := framed.Remove(fsys, path.Join(dir, name)); err != nil && owned(name) {
			return err
		}
	}
	if err := fsys.SyncDir(dir); err != nil || !all {
		return err
	}
	_ = framed.Remove(fsys, dir) // it may hold another program's folders
	return fsys.SyncDir(path.Dir(dir))
}
