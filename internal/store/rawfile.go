package store

import "kestrel.example/skein/internal/store/disk"

// ReplaceRaw is WriteFile for a file whose owner gives it a format: it holds just data.
func ReplaceRaw(fsys disk.FS, name string, data []byte) error {
	return replaceFile(fsys, name, func(file disk.File) error { return file.Append(data, nil) })
}
