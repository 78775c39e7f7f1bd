//go:build unix

package disk

import "os"

// CreatePrivate makes an empty file that only its owner can read. It fails if there is one.
func CreatePrivate(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
}

func createOrEmpty(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, fileMode)
}

func makePrivateFolder(path string) error { return os.Mkdir(path, folderMode) }
