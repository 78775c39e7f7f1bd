package framed

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"kestrel.example/skein/internal/store/disk"
)

// Copies is how often a file holds what no peer could give back.
const Copies = 2

var (
	// ErrDamaged means that stored bytes fail their checksum.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrNewerFormat means that a later version of Skein wrote the folder.
	ErrNewerFormat = errors.New("the folder was written by a newer version of Skein")
	// ErrForeign means that a file is another channel's.
	ErrForeign = errors.New("the file belongs to another channel")
)

// Permanent reports whether err would come again, since the bytes are gone.
func Permanent(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

// BlamesBytes reports whether the error of a read may be due to the place that was read.
func BlamesBytes(err error) bool {
	for _, other := range [...]error{io.EOF, disk.ErrTooManyFiles, disk.ErrGone, disk.ErrFull, fs.ErrClosed, fs.ErrPermission} {
		if errors.Is(err, other) {
			return false
		}
	}
	return err != nil
}

// Dir is the folder of one store.
type Dir struct {
	FS   disk.FS
	Path string
}

// Join returns the full name of a file in it.
func (d Dir) Join(name string) string { return path.Join(d.Path, name) }

// Numbered is Join for a file that is named by a number.
func (d Dir) Numbered(number uint64, suffix string) string {
	return d.Join(fmt.Sprintf("%08d%s", number, suffix))
}

// RemoveDurably removes a file that may not exist, and syncs the folder, so that a later Open never finds what this one ignored.
func (d Dir) RemoveDurably(name string) error {
	if err := Remove(d.FS, name); err != nil {
		return err
	}
	return d.FS.SyncDir(d.Path)
}

// ReadFull is ReadAt for bytes that should be there: a short file is a damaged one.
func ReadFull(file disk.File, into []byte, offset int64) error {
	_, err := file.ReadAt(into, offset)
	if errors.Is(err, io.EOF) {
		return ErrDamaged
	}
	return err
}

// ReadWhole returns a file's bytes.
func ReadWhole(fsys disk.FS, name string) ([]byte, error) {
	file, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer Release(file)
	w := NewWindow(file)
	data := w.At(0, w.Size)
	return data, w.Err
}

// ReplaceFile has write fill a new file, which then takes the name in one step, durably.
func ReplaceFile(fsys disk.FS, name string, write func(disk.File) error) error {
	if err := StageFile(fsys, name, write); err != nil {
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

func StageFile(fsys disk.FS, name string, write func(disk.File) error) error {
	if err := WriteSynced(fsys, Temporary(name), write); err != nil {
		return err
	}
	return fsys.Rename(Temporary(name), name)
}

const TemporarySuffix = ".new"

func Temporary(name string) string { return name + TemporarySuffix }

// WriteSynced creates a file, has write fill it, and syncs it. It leaves no file if that fails.
func WriteSynced(fsys disk.FS, name string, write func(disk.File) error) error {
	file, err := fsys.Create(name)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, Remove(fsys, name))
	}
	return nil
}

// Remove removes a file that may not exist.
func Remove(fsys disk.FS, name string) error {
	if err := fsys.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Release closes a file, if any, that holds no write still counted on. Its error would change nothing.
func Release(file disk.File) {
	if file != nil {
		_ = file.Close()
	}
}
