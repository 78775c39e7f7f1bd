//go:build unix

package disk

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// CreatePrivate makes an empty file that only its owner can read. It fails if there is one.
func CreatePrivate(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
}

func createOrEmpty(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, fileMode)
}

func makePrivateFolder(path string) error { return os.Mkdir(path, folderMode) }

// CheckOwner fails if a file belongs to a user who could not read the files that this process makes.
func CheckOwner(path string) error {
	var stat syscall.Stat_t
	if syscall.Stat(path, &stat) == nil && os.Geteuid() == 0 && stat.Uid != 0 {
		return fmt.Errorf("%w: user %d owns it, and could not read root's files: run this as that user", fs.ErrPermission, stat.Uid)
	}
	return nil
}
