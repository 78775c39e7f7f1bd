package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"kestrel.example/skein/internal/store/disk"
)

// copies is how often a file holds what no peer could give back.
const copies = 2

// WriteFile replaces a small file in one step, durably. It holds data twice, with checksums.
func WriteFile(fsys disk.FS, name string, data []byte) error {
	return replaceFile(fsys, name, smallWriter(data))
}

// WriteSteps is WriteFile in steps of one sync. Until the last, a power loss may bring back the old file.
func WriteSteps(fsys disk.FS, name string, data []byte) []disk.SyncFunc {
	return []disk.SyncFunc{
		func() error { return stageFile(fsys, name, smallWriter(data)) },
		func() error { return fsys.SyncDir(path.Dir(name)) },
	}
}

func smallWriter(data []byte) func(disk.File) error {
	return func(file disk.File) error { return file.Append(encodeSmall(data), nil) }
}

func encodeSmall(data []byte) []byte {
	whole := make([]byte, 0, copies*(int(headerSize(0))+len(data)))
	for range copies {
		whole = appendCopy(whole, data)
	}
	return whole
}

// appendCopy appends one copy of data to the content of a small file.
func appendCopy(content, data []byte) []byte {
	head := beginHeader(nil, nil)
	endFrame(head, int64(len(content)), data)
	return append(append(content, head...), data...)
}

// SmallImage returns an image of the file that WriteFile would write.
func SmallImage(name string, data []byte) Image {
	whole := encodeSmall(data)
	return Image{Name: name, Head: whole, Size: int64(len(whole))}
}

// WriteNote writes a small file in place. Unless it is synced, a power loss may leave it older, damaged or gone.
func WriteNote(fsys disk.FS, name string, data []byte, synced bool) error {
	return disk.WriteInPlace(fsys, name, encodeSmall(data), synced)
}

// replaceFile has write fill a new file, which then takes the name in one step, durably.
func replaceFile(fsys disk.FS, name string, write func(disk.File) error) error {
	if err := stageFile(fsys, name, write); err != nil {
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

func stageFile(fsys disk.FS, name string, write func(disk.File) error) error {
	if err := writeSynced(fsys, temporary(name), write); err != nil {
		return err
	}
	return fsys.Rename(temporary(name), name)
}

// ReadFile returns what WriteFile wrote, or fails with fs.ErrNotExist, ErrNewerFormat or, if both
// copies are bad, ErrDamaged. If only one is bad it writes the file anew.
func ReadFile(fsys disk.FS, name string) ([]byte, error) {
	good, err := readCopies(fsys, name)
	if err != nil {
		return nil, err
	}
	if len(good) < copies {
		_ = WriteFile(fsys, name, good[0]) // the good copy stays if this fails
	}
	return good[0], nil
}

// PeekFile is ReadFile that writes nothing.
func PeekFile(fsys disk.FS, name string) ([]byte, error) {
	good, err := readCopies(fsys, name)
	if err != nil {
		return nil, err
	}
	return good[0], nil
}

// FormatOf returns the format that a small file was written in, or 0 if its header is damaged.
func FormatOf(fsys disk.FS, name string) (int, error) {
	m, err := ImageOf(fsys, name)
	if at := frameFixed + len(magic); err == nil && len(m.Head) > at && string(m.Head[frameFixed:at]) == magic {
		return int(m.Head[at]), nil
	}
	return 0, err
}

// Renew writes a small file anew if its format is an older one, so that older versions refuse it.
func Renew(fsys disk.FS, name string) error {
	if format, err := FormatOf(fsys, name); err != nil || format == version {
		return err
	}
	data, err := ReadFile(fsys, name)
	if err != nil {
		return err
	}
	return WriteFile(fsys, name, data)
}

// RenewIfUnreadable replaces a small file whose bytes the disk will not read, or removes it if data is nil.
func RenewIfUnreadable(fsys disk.FS, name string, data []byte) error {
	if _, err := ImageOf(fsys, name); permanent(err) || !blamesBytes(err) {
		return nil
	}
	return replaceSmall(fsys, name, data)
}

// replaceSmall is WriteFile, but removes the file if data is nil.
func replaceSmall(fsys disk.FS, name string, data []byte) error {
	if data == nil {
		return errors.Join(remove(fsys, name), fsys.SyncDir(path.Dir(name)))
	}
	return WriteFile(fsys, name, data)
}

// IsSmallFile reports whether some version of WriteFile wrote the file. It changes nothing.
func IsSmallFile(fsys disk.FS, name string) bool {
	_, err := readCopies(fsys, name)
	return err == nil || errors.Is(err, ErrNewerFormat)
}

// readCopies returns the intact copies in a small file, or ErrDamaged if there is none.
func readCopies(fsys disk.FS, name string) (good [][]byte, err error) {
	file, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer release(file)
	for _, offset := range [copies]int64{0, file.Size() / 2} {
		w := newWindow(file)
		f, ok := w.frame(offset)
		if ok {
			if ok, err = parseHeader(name, f.meta, nil); err != nil {
				return nil, err
			}
		}
		if ok {
			if data, intact := w.body(f.body); intact {
				good = append(good, data)
			}
		}
		if w.err != nil {
			return nil, w.err
		}
	}
	if len(good) == 0 {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return good, nil
}

const temporarySuffix = ".new"

func temporary(name string) string { return name + temporarySuffix }

// writeSynced creates a file, has write fill it, and syncs it. It leaves no file if that fails.
func writeSynced(fsys disk.FS, name string, write func(disk.File) error) error {
	file, err := fsys.Create(name)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, remove(fsys, name))
	}
	return nil
}

// remove removes a file that may not exist.
func remove(fsys disk.FS, name string) error {
	if err := fsys.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// release closes a file, if any, that holds no write still counted on. Its error would change nothing.
func release(file disk.File) {
	if file != nil {
		_ = file.Close()
	}
}
