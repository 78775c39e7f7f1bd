// Package deferred lets a start finish what a crash has left half done, although the volume is read-only.
//
// Such repairs only rename and remove files. They are noted in memory, reads see them as done, and they are made on the
// disk, in order, before anything else is written there.
package deferred

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

// change is a rename, or a removal if to is empty.
type change struct{ from, to string }

// FS is a file system with that rule. It is safe for concurrent use.
type FS struct {
	disk.FS

	mu      sync.Mutex
	started bool
	changes []change
	// renamed holds the open files that have other names on the disk. They are opened again once they have their own.
	renamed []*file
}

// New returns fsys with the renames and removals that it refuses put off, until Start.
func New(fsys disk.FS) *FS { return &FS{FS: fsys} }

// Start makes later ones fail as they would.
func (d *FS) Start() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.started = true
}

// catchUp makes the changes that were put off, each durably. The caller holds the mutex.
func (d *FS) catchUp() error {
	for ; len(d.changes) > 0; d.changes = d.changes[1:] {
		c := d.changes[0]
		if err := d.apply(c); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := d.FS.SyncDir(path.Dir(c.from)); err != nil {
			return err
		}
	}
	for ; len(d.renamed) > 0; d.renamed = d.renamed[1:] {
		f := d.renamed[0]
		opened, err := d.FS.Open(f.name)
		if err != nil {
			return err
		}
		_ = f.opened.Close() // it has only been read
		f.opened = opened
	}
	return nil
}

func (d *FS) apply(c change) error {
	if c.to == "" {
		return d.FS.Remove(c.from)
	}
	return d.FS.Rename(c.from, c.to)
}

func (d *FS) change(c change) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.catchUp()
	if err == nil {
		err = d.apply(c)
	}
	if !d.started && disk.RefusesWrites(err) {
		d.changes, err = append(d.changes, c), nil
	}
	return err
}

// write runs a call that changes a file's content, once the names are as they should be.
func (d *FS) write(call func() error) error {
	d.mu.Lock()
	err := d.catchUp()
	d.mu.Unlock()
	if err != nil {
		return err
	}
	return call()
}

// Remove implements disk.FS.
func (d *FS) Remove(name string) error { return d.change(change{from: name}) }

// Rename implements disk.FS.
func (d *FS) Rename(from, to string) error { return d.change(change{from, to}) }

// SyncDir implements disk.FS. Until Start it has nothing to do after a change that was put off, which is synced when it is made.
func (d *FS) SyncDir(dir string) error {
	d.mu.Lock()
	later := !d.started && len(d.changes) > 0
	d.mu.Unlock()
	if later {
		return nil
	}
	return d.FS.SyncDir(dir)
}

// open returns a file, and whether it has another name on the disk. The caller holds the mutex.
func (d *FS) open(name string) (_ disk.File, renamed bool, err error) {
	stored := name
	for _, c := range slices.Backward(d.changes) {
		switch stored {
		case c.from:
			return nil, false, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
		case c.to:
			stored = c.from
		}
	}
	opened, err := d.FS.Open(stored)
	return opened, stored != name, err
}

// Open implements disk.FS.
func (d *FS) Open(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	opened, renamed, err := d.open(name)
	if err != nil {
		return nil, err
	}
	f := &file{opened: opened, fs: d, name: name}
	if renamed {
		d.renamed = append(d.renamed, f)
	}
	return f, nil
}

// Create implements disk.FS.
func (d *FS) Create(name string) (made disk.File, err error) {
	err = d.write(func() (err error) { made, err = d.FS.Create(name); return err })
	return made, err
}

// List implements disk.FS.
func (d *FS) List(dir string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	names, err := d.FS.List(dir)
	for _, c := range d.changes {
		if i := slices.Index(names, path.Base(c.from)); i >= 0 && path.Dir(c.from) == dir {
			if names[i] = path.Base(c.to); c.to == "" {
				names = slices.Delete(names, i, i+1)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

type file struct {
	fs   *FS
	name string
	// The file system's mutex guards opened.
	opened disk.File
}

func (f *file) current() disk.File {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.opened
}

func (f *file) ReadAt(into []byte, offset int64) (int, error) {
	return f.current().ReadAt(into, offset)
}
func (f *file) Size() int64    { return f.current().Size() }
func (f *file) Present() error { return f.current().Present() }
func (f *file) Sync() error    { return f.current().Sync() }

func (f *file) Append(head, shared []byte) error {
	return f.fs.write(func() error { return f.current().Append(head, shared) })
}

func (f *file) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.fs.write(func() (err error) { n, err = f.current().WriteAt(data, offset); return err })
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.fs.write(func() error { return f.current().Truncate(size) })
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.renamed = slices.DeleteFunc(f.fs.renamed, func(other *file) bool { return other == f })
	return f.opened.Close()
}
