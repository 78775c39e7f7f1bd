package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"
)

// The folder holds keys and private messages, so only its owner may read it.
const (
	folderMode = 0o700
	fileMode   = 0o600
)

// Dir is a real folder, locked against other nodes until Close or the end of the process.
type Dir struct {
	root string
	lock *flock.Flock
}

// OS opens the folder dir, and makes it if need be. It fails with ErrLocked if a node has it open.
func OS(dir string) (*Dir, error) {
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := makeFolders(root); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(root, "lock"), flock.SetPermissions(fileMode))
	switch locked, err := lock.TryLock(); {
	case err != nil:
		return nil, fmt.Errorf("locking %s: %w", dir, named(err))
	case !locked:
		return nil, fmt.Errorf("%s: %w", dir, ErrLocked)
	}
	return &Dir{root, lock}, nil
}

// Close releases the lock.
func (d *Dir) Close() error { return d.lock.Close() }

func (d *Dir) path(name string) string { return filepath.Join(d.root, filepath.FromSlash(name)) }

// Open implements FS.
func (d *Dir) Open(name string) (File, error) { return openFile(d.path(name), 0) }

// Create implements FS.
func (d *Dir) Create(name string) (File, error) {
	path := d.path(name)
	if err := makeFolders(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return openFile(path, os.O_CREATE|os.O_TRUNC)
}

// Remove implements FS.
func (d *Dir) Remove(name string) error { return named(os.Remove(d.path(name))) }

// Rename implements FS.
func (d *Dir) Rename(from, to string) error { return named(os.Rename(d.path(from), d.path(to))) }

// List implements FS.
func (d *Dir) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(d.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// SyncDir implements FS.
func (d *Dir) SyncDir(dir string) error { return named(syncFolder(d.path(dir))) }

// makeFolders is os.MkdirAll, except that each new folder is durable on return.
func makeFolders(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeFolders(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, folderMode); err != nil {
		return named(err)
	}
	return named(syncFolder(parent))
}

// named marks the system's errors for a full disk as ErrFull.
func named(err error) error {
	if slices.ContainsFunc(fullErrors, func(full error) bool { return errors.Is(err, full) }) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

type osFile struct {
	*os.File
	size int64
}

func openFile(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|flags, fileMode)
	if err != nil {
		return nil, named(err)
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &osFile{f, info.Size()}, nil
}

// joins holds the buffers in which Append joins its two parts, to write them in one system call.
var joins = sync.Pool{New: func() any { return new([]byte) }}

func (f *osFile) Append(head, shared []byte) error {
	joined := joins.Get().(*[]byte)
	defer joins.Put(joined)
	*joined = append(append((*joined)[:0], head...), shared...)
	if _, err := f.WriteAt(*joined, f.size); err != nil {
		return errors.Join(err, f.File.Truncate(f.size))
	}
	return nil
}

func (f *osFile) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	if err != nil {
		return n, named(err)
	}
	f.size = max(f.size, offset+int64(n))
	return n, nil
}

func (f *osFile) Size() int64 { return f.size }

func (f *osFile) Truncate(size int64) error {
	size = min(size, f.size)
	if err := f.File.Truncate(size); err != nil {
		return named(err)
	}
	f.size = size
	return nil
}

func (f *osFile) Sync() error { return named(f.File.Sync()) }
