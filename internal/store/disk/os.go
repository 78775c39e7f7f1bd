package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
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

const lockName = "lock"

// Dir is a real folder, locked against other nodes until Close or the end of the process.
type Dir struct {
	root     string
	identity fs.FileInfo
	locks    []*flock.Flock
	files    descriptors
	// linked holds the folders whose own names this process has made durable.
	linked sync.Map
}

// Peek returns the folder dir for reading only. It makes nothing, and takes no lock.
func Peek(dir string) FS { return &Dir{root: dir} }

// OS opens the folder dir, and makes it if need be. It fails with ErrLocked if a node has it open.
func OS(dir string) (*Dir, error) {
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	d := &Dir{root: root, locks: append(folderLocks(root), flock.New(filepath.Join(root, lockName), flock.SetPermissions(fileMode)))}
	if err := makeFolders(root); err != nil {
		return nil, err
	}
	if d.identity, err = os.Stat(root); err != nil {
		return nil, err
	}
	d.files.root, d.files.folder = root, d.identity
	for _, lock := range d.locks {
		switch locked, err := lock.TryLock(); {
		case err != nil:
			return nil, errors.Join(fmt.Errorf("locking %s: %w", dir, named(err)), d.Close())
		case !locked:
			return nil, errors.Join(fmt.Errorf("%s: %w", dir, ErrLocked), d.Close())
		}
	}
	return d, nil
}

// Close releases the folder.
func (d *Dir) Close() (err error) {
	for _, lock := range d.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

func (d *Dir) path(name string) string { return filepath.Join(d.root, filepath.FromSlash(name)) }

// inPlace returns ErrGone unless the root still names the folder that was locked. All that takes a name asks first.
// Otherwise every file would pass for absent, or another node's for this one's.
func (d *Dir) inPlace() error {
	if d.identity == nil { // from Peek
		return nil
	}
	return stillThere(d.root, d.identity)
}

// ReadOnly implements FS.
func (d *Dir) ReadOnly() error {
	file, err := os.OpenFile(d.path(lockName), os.O_WRONLY, 0)
	if err == nil {
		_ = file.Close() // nothing was written
	} else if RefusesWrites(err) {
		return fmt.Errorf("the folder is read-only: %w", err)
	}
	return nil
}

// Scrub implements FS. There are no copies.
func (*Dir) Scrub(string) error { return nil }

// Open implements FS.
func (d *Dir) Open(name string) (File, error) {
	if err := d.inPlace(); err != nil {
		return nil, err
	}
	return d.files.open(d.path(name))
}

// Create implements FS.
func (d *Dir) Create(name string) (File, error) {
	if err := d.inPlace(); err != nil {
		return nil, err
	}
	dir := d.path(path.Dir(name))
	if _, err := os.Stat(dir); err != nil {
		if err := os.MkdirAll(dir, folderMode); err != nil {
			return nil, named(err)
		}
		d.linked.Clear()
	}
	return d.files.adopt(createOrEmpty(d.path(name)))
}

// Remove implements FS.
func (d *Dir) Remove(name string) error {
	if err := d.inPlace(); err != nil {
		return err
	}
	return named(os.Remove(d.path(name)))
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error {
	if err := d.inPlace(); err != nil {
		return err
	}
	return named(os.Rename(d.path(from), d.path(to)))
}

// List implements FS.
func (d *Dir) List(dir string) ([]string, error) {
	if err := d.inPlace(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(d.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, named(err)
}

// SyncDir implements FS. Create syncs nothing, so the first call for a folder syncs its parents too.
func (d *Dir) SyncDir(dir string) error {
	if _, linked := d.linked.Load(dir); !linked && dir != "." {
		if err := d.SyncDir(path.Dir(dir)); err != nil {
			return err
		}
		d.linked.Store(dir, true)
	}
	return named(syncFolder(d.path(dir)))
}

// SyncAll implements FS. The system can serve syncs that wait together with one flush of the device.
func (d *Dir) SyncAll(syncs []Syncer) error {
	switch len(syncs) {
	case 0:
		return nil
	case 1:
		return syncs[0].Sync()
	}
	var others sync.WaitGroup
	errs := make([]error, len(syncs))
	for i := 1; i < len(syncs); i++ {
		others.Go(func() { errs[i] = syncs[i].Sync() })
	}
	errs[0] = syncs[0].Sync()
	others.Wait()
	return errors.Join(errs...)
}

// makeFolders is os.MkdirAll, except that each new folder is durable on return.
func makeFolders(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeFolders(parent); err != nil {
		return err
	}
	if err := makePrivateFolder(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return named(err)
	}
	return named(syncFolder(parent))
}

// named marks the system's errors for a full disk and for a lack of descriptors.
func named(err error) error {
	switch {
	case isOneOf(err, fullErrors):
		return fmt.Errorf("%w: %w", ErrFull, err)
	case isOneOf(err, tooManyErrors):
		return fmt.Errorf("%w: %w", ErrTooManyFiles, err)
	}
	return err
}

func isOneOf(err error, all []error) bool {
	return slices.ContainsFunc(all, func(target error) bool { return errors.Is(err, target) })
}

// stillThere returns ErrGone unless path names the file that it did.
func stillThere(path string, identity fs.FileInfo) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, identity) {
		return fmt.Errorf("%s: %w", path, ErrGone)
	}
	return err
}
