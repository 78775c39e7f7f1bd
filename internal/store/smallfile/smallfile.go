// Package smallfile keeps files that are replaced whole. Each holds its data twice, and Twins keeps it in two files.
package smallfile

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
)

// Write replaces a small file in one step, durably. It holds data twice, with checksums.
func Write(fsys disk.FS, name string, data []byte) error {
	return framed.ReplaceFile(fsys, name, SmallWriter(data))
}

// WriteSteps is Write in steps of one sync. Until the last, a power loss may bring back the old file.
// The caller must never change data.
func WriteSteps(fsys disk.FS, name string, data []byte) []disk.SyncFunc {
	return []disk.SyncFunc{
		func() error { return framed.StageFile(fsys, name, sharingWriter(data)) },
		func() error { return fsys.SyncDir(path.Dir(name)) },
	}
}

// sharingWriter writes the copies straight from data, which must never change.
func sharingWriter(data []byte) func(disk.File) error {
	return func(file disk.File) (err error) {
		for i := 0; i < framed.Copies && err == nil; i++ {
			head := framed.BeginHeader(nil, nil)
			framed.End(head, file.Size(), data)
			err = file.Append(head, data)
		}
		return err
	}
}

func SmallWriter(data []byte) func(disk.File) error {
	return func(file disk.File) error { return file.Append(Encode(data), nil) }
}

func Encode(data []byte) []byte {
	whole := make([]byte, 0, framed.Copies*(int(framed.HeaderSize(0))+len(data)))
	for range framed.Copies {
		whole = AppendCopy(whole, data)
	}
	return whole
}

// AppendCopy appends one copy of data to the content of a small file.
func AppendCopy(content, data []byte) []byte {
	head := framed.BeginHeader(nil, nil)
	framed.End(head, int64(len(content)), data)
	return append(append(content, head...), data...)
}

// WriteNote writes a small file in place. Unless it is synced, a power loss may leave it older, damaged or gone.
func WriteNote(fsys disk.FS, name string, data []byte, synced bool) error {
	return disk.WriteInPlace(fsys, name, Encode(data), synced)
}

// Read returns what Write wrote, or fails with fs.ErrNotExist, ErrNewerFormat or, if both
// copies are bad, ErrDamaged. If only one is bad it writes the file anew.
func Read(fsys disk.FS, name string) ([]byte, error) {
	good, err := readCopies(fsys, name)
	if err != nil {
		return nil, err
	}
	if len(good) < framed.Copies {
		_ = Write(fsys, name, good[0]) // the good copy stays if this fails
	}
	return good[0], nil
}

// Peek is Read that writes nothing.
func Peek(fsys disk.FS, name string) ([]byte, error) {
	good, err := readCopies(fsys, name)
	if err != nil {
		return nil, err
	}
	return good[0], nil
}

// FormatOf returns the format that a small file was written in, or 0 if its header is damaged.
func FormatOf(fsys disk.FS, name string) (int, error) {
	data, err := framed.ReadWhole(fsys, name)
	if at := framed.Fixed + len(framed.Magic); err == nil && len(data) > at && string(data[framed.Fixed:at]) == framed.Magic {
		return int(data[at]), nil
	}
	return 0, err
}

// Renew writes a small file anew if its format is an older one, so that older versions refuse it.
func Renew(fsys disk.FS, name string) error {
	if format, err := FormatOf(fsys, name); err != nil || format == framed.Version {
		return err
	}
	data, err := Read(fsys, name)
	if err != nil {
		return err
	}
	return Write(fsys, name, data)
}

// RenewIfUnreadable replaces a small file whose bytes the disk will not read, or removes it if data is nil.
func RenewIfUnreadable(fsys disk.FS, name string, data []byte) error {
	if _, err := framed.ReadWhole(fsys, name); framed.Permanent(err) || !framed.BlamesBytes(err) {
		return nil
	}
	return Replace(fsys, name, data)
}

// Replace is Write, but removes the file if data is nil.
func Replace(fsys disk.FS, name string, data []byte) error {
	if data == nil {
		return errors.Join(framed.Remove(fsys, name), fsys.SyncDir(path.Dir(name)))
	}
	return Write(fsys, name, data)
}

// Is reports whether some version of Write wrote the file. It changes nothing.
func Is(fsys disk.FS, name string) bool {
	_, err := readCopies(fsys, name)
	return err == nil || errors.Is(err, framed.ErrNewerFormat)
}

// readCopies returns the intact copies in a small file, or ErrDamaged if there is none.
func readCopies(fsys disk.FS, name string) (good [][]byte, err error) {
	file, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer framed.Release(file)
	for _, offset := range [framed.Copies]int64{0, file.Size() / 2} {
		w := framed.NewWindow(file)
		f, ok := w.Frame(offset)
		if ok {
			if ok, err = framed.ParseHeader(name, f.Meta, nil); err != nil {
				return nil, err
			}
		}
		if ok {
			if data, intact := w.Body(f.Body); intact {
				good = append(good, data)
			}
		}
		if w.Err != nil {
			return nil, w.Err
		}
	}
	if len(good) == 0 {
		return nil, fmt.Errorf("%s: %w", name, framed.ErrDamaged)
	}
	return good, nil
}

// ReadOptional returns nil for a small file that is absent or beyond repair: the other files stand in.
func ReadOptional(d framed.Dir, names []string, name string) ([]byte, error) {
	if !slices.Contains(names, name) {
		return nil, nil
	}
	data, err := Read(d.FS, d.Join(name))
	if errors.Is(err, framed.ErrDamaged) {
		return nil, nil
	}
	return data, err
}
