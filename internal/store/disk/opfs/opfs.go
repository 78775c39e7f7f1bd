//go:build js

// Package opfs is a disk.FS on a browser's origin private file system. It works only in a dedicated worker.
//
// A browser cannot rename or remove a file that is open. So the stored files have numbers, and a table gives them names.
package opfs

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall/js"

	"kestrel.example/skein/internal/base/jscall"
	"kestrel.example/skein/internal/store/disk"
)

// FS is one folder. Each change of a name is durable when it returns.
type FS struct {
	dir js.Value
	// onGone is called whenever the folder is found to be deleted.
	onGone func()
	// marker is an empty file whose name no other folder has. A handle finds whichever folder now has its path, even a new one.
	marker string

	mu    sync.Mutex // guards all below, and each file's users
	table *table
	open  map[uint64]*file
}

// Open takes a FileSystemDirectoryHandle, and holds it until the worker ends. It fails with disk.ErrLocked while another
// worker does. A browser may delete the folder at any time: syncs then call onGone, and fail with disk.ErrGone.
func Open(dir js.Value, onGone func()) (*FS, error) {
	stored, err := numbersIn(dir)
	if err != nil {
		return nil, err
	}
	t, err := openTable(dir, len(stored) == 0)
	if err != nil {
		return nil, err
	}
	f := &FS{dir: dir, onGone: onGone, table: t, open: map[uint64]*file{}}
	for _, number := range stored {
		f.sweep(number)
	}
	f.marker = "id-" + t.ID
	if _, err := jscall.Await(dir, "getFileHandle", f.marker, map[string]any{"create": true}); err != nil {
		f.marker = slotNames[0] // a folder that has none yet must open on a full quota too
	}
	return f, nil
}

func numbersIn(dir js.Value) (numbers []uint64, err error) {
	entries, err := jscall.Await(js.Global().Get("Array"), "fromAsync", dir.Call("keys"))
	if err != nil {
		return nil, named(err)
	}
	for i := range entries.Length() {
		if number, err := strconv.ParseUint(entries.Index(i).String(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

func entryOf(number uint64) string { return strconv.FormatUint(number, 10) }

// ID is random, and differs for a folder that was deleted and made again.
func (f *FS) ID() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.table.ID
}

// Marker names a file that exists for as long as this folder does.
func (f *FS) Marker() string { return f.marker }

// present fails if the browser has deleted the folder. Writes to open files would not show that.
func (f *FS) present() error {
	_, err := jscall.Await(f.dir, "getFileHandle", f.marker)
	if jscall.Is(err, "NotFoundError") {
		f.onGone()
	}
	return named(err)
}

// sweep deletes a stored file that has neither a name nor a user.
func (f *FS) sweep(number uint64) {
	if f.open[number] == nil && !slices.Contains(slices.Collect(maps.Values(f.table.Names)), number) {
		_, _ = jscall.Await(f.dir, "removeEntry", entryOf(number)) // the next Open tries again
	}
}

func (f *FS) use(number uint64) (disk.File, error) {
	if f.open[number] == nil {
		if err := f.present(); errors.Is(err, disk.ErrGone) { // or this could be a new folder's file
			return nil, err
		}
		h, err := openHandle(f.dir, entryOf(number))
		if err != nil {
			_ = f.present() // for its call of onGone
			return nil, err
		}
		f.open[number] = &file{handle: h, fs: f, number: number}
	}
	f.open[number].users++
	return &user{file: f.open[number]}, nil
}

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	number, exists := f.table.Names[name]
	if !exists {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return f.use(number)
}

// Create implements disk.FS.
func (f *FS) Create(name string) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	number, exists := f.table.Names[name]
	if !exists {
		number = f.table.Serial // no two changes have the same serial, so no two names get the same number
	}
	// The stored file comes first, since a name that lacks one cannot be opened on a full quota.
	created, err := f.use(number)
	if err != nil {
		return nil, err
	}
	err = created.Truncate(0)
	if err == nil && !exists {
		err = f.table.change(func(names map[string]uint64) { names[name] = number })
	}
	if err != nil {
		f.open[number].release()
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	return created, nil
}

// Remove implements disk.FS. A folder exists only while it has files.
func (f *FS) Remove(name string) error { return f.move("remove", name, "") }

// Rename implements disk.FS.
func (f *FS) Rename(from, to string) error { return f.move("rename", from, to) }

// move gives a file another name, or none.
func (f *FS) move(op, from, to string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	number, exists := f.table.Names[from]
	if !exists {
		return &fs.PathError{Op: op, Path: from, Err: fs.ErrNotExist}
	}
	replaced, replaces := f.table.Names[to]
	err := f.table.change(func(names map[string]uint64) {
		if delete(names, from); to != "" {
			names[to] = number
		}
	})
	if err != nil {
		return &fs.PathError{Op: op, Path: from, Err: err}
	}
	if f.sweep(number); replaces {
		f.sweep(replaced)
	}
	return nil
}

// List implements disk.FS.
func (f *FS) List(dir string) ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var names []string
	for name := range f.table.Names {
		if rest, inside := strings.CutPrefix(name, dir+"/"); inside || dir == "." {
			base, _, _ := strings.Cut(rest, "/")
			names = append(names, base)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// SyncDir implements disk.FS.
func (f *FS) SyncDir(string) error { return f.present() }

// SyncVolume implements disk.FS.
func (*FS) SyncVolume(string) error { return errors.ErrUnsupported }

// SyncAll implements disk.FS. A worker has one thread, so it takes the syncs in turn.
func (*FS) SyncAll(syncs []disk.Syncer) (err error) {
	for _, s := range syncs {
		err = errors.Join(err, s.Sync())
	}
	return err
}

// Scrub implements disk.FS. There are no copies.
func (*FS) Scrub(string) error { return nil }

// ReadOnly implements disk.FS.
func (*FS) ReadOnly() error { return nil }
