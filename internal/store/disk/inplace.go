package disk

import (
	"errors"
	"io/fs"
	"path"
)

// WriteInPlace gives a file new content, and makes it if need be. A power loss meanwhile may leave it damaged. Unless it is
// synced, a later one may too.
func WriteInPlace(fsys FS, name string, content []byte, synced bool) error {
	file, err := fsys.Open(name)
	made := errors.Is(err, fs.ErrNotExist)
	if made {
		file, err = fsys.Create(name)
	}
	if err != nil {
		return err
	}
	err = Overwrite(file, content)
	if err == nil && synced {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); !made || !synced {
		return err
	}
	if err == nil {
		err = fsys.SyncDir(path.Dir(name))
	}
	if err != nil { // or the next write would take its name for durable
		return errors.Join(err, fsys.Remove(name))
	}
	return nil
}

// Overwrite is WriteInPlace for an open file, with no sync.
func Overwrite(file File, content []byte) error {
	if _, err := file.WriteAt(content, 0); err != nil || file.Size() == int64(len(content)) {
		return err
	}
	return file.Truncate(int64(len(content)))
}
