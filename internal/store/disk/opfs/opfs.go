//go:build js

// Package opfs is a disk.FS on a browser's origin private file system. It works only in a dedicated worker.
//
// A browser cannot rename or remove a file that is open. So the stored files have numbers, and a table gives them names.
package opfs

import (
	"cmp"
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
	// deleted reports whether the browser has deleted the folder, and fails if it cannot tell.
	deleted func() (bool, error)

	mu    sync.Mutex // guards all below, and each file's users
	table *table
	open  map[uint64]*file
}

// Open takes a FileSystemDirectoryHandle. The caller must keep other workers out of it until this one ends.
// Open fails with disk.ErrLocked while a worker of an earlier release has the folder, or in Firefox any other.
func Open(dir js.Value, deleted func() (bool, error)) (*FS, error) {
	f := &FS{dir: dir, deleted: deleted, open: map[uint64]*file{}}
	if err := f.present(); err != nil {
		return nil, err
	}
	stored, err := numbersIn(dir)
	if err == nil {
		f.table, err = openTable(dir, stored)
	}
	if err != nil {
		return nil, cmp.Or(f.present(), err)
	}
	for _, number := range stored {
		f.sweep(number)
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

// present fails if the browser has deleted the folder, or may have. Writes to open files would not show that.
func (f *FS) present() error {
	deleted, err := f.deleted()
	if deleted {
		return fmt.Errorf("the browser's storage: %w", disk.ErrGone)
	}
	return named(err)
}

// sweep deletes a stored file that has neither a name nor a user. If that fails, the next Open tries again.
func (f *FS) sweep(number uint64) {
	if f.open[number] != nil || slices.Contains(slices.Collect(maps.Values(f.table.Names)), number) {
		return
	}
	// Chromium takes a removed file's size from a count that it never added it to. After a restart the site then seems to use 4 GB.
	f.empty(number)
	if f.table.checkRoom() == nil {
		_, _ = jscall.Await(f.dir, "removeEntry", entryOf(number))
	}
}

// empty takes a stored file's room, and any redacted text, even if the file itself has to stay.
func (f *FS) empty(number uint64) {
	if h, err := openHandle(f.dir, entryOf(number)); err == nil {
		_ = h.Truncate(0)
		h.close()
	}
}

func (f *FS) use(number uint64) (disk.File, error) {
	if f.open[number] == nil {
		if err := f.present(); err != nil { // or this could be a new folder's file
			return nil, err
		}
		h, err := openHandle(f.dir, entryOf(number))
		if err != nil {
			return nil, cmp.Or(f.present(), err)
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
		if err := f.table.checkRoom(); err != nil {
			return nil, fmt.Errorf("create %s: %w", name, cmp.Or(f.present(), err))
		}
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
