package folder

import (
	"errors"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// MarkOldBackup has a backup of format 2 say that it is one, as later backups do. Only the lack of the file "lock" tells
// it from a folder that has run. So this must come before the folder is locked, and no node can be running on such a folder.
func MarkOldBackup(fsys disk.FS) error {
	names, err := fsys.List(".")
	if err != nil || slices.Contains(names, "lock") {
		return err
	}
	format, err := store.FormatOf(fsys, keyFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && format != 2 {
		return nil
	} else if err != nil {
		return err
	}
	ids, err := Channels(fsys)
	if err != nil {
		return err
	}
	for _, id := range ids {
		settings, err := PeekSettings(fsys, id)
		if settings.Restored = true; err == nil && settings.Secret.Channel() == id {
			err = SaveSettings(fsys, settings)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
