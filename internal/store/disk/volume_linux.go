package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncVolume implements FS.
func (d *Dir) SyncVolume(dir string) error {
	folder, err := os.Open(d.path(dir))
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(folder.Fd())), folder.Close())
}
