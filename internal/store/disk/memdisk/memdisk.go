// Package memdisk is a disk in memory that can lose power, fill up, fail and rot. It keeps
// references to the shared part of each append, so many disks hold one history at little cost.
package memdisk

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

// Op is a kind of operation, as a Hook sees it.
type Op string

// The operations. Append and WriteAt are both OpWrite.
const (
	OpOpen     Op = "open"
	OpCreate   Op = "create"
	OpRemove   Op = "remove"
	OpRename   Op = "rename"
	OpList     Op = "list"
	OpSyncDir  Op = "syncdir"
	OpRead     Op = "read"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
)

// Hook is called before each operation. If it returns an error, the operation fails with it and does
// nothing. It may call the methods of Disk that disk.FS lacks, such as Clone and PowerLoss.
type Hook func(op Op, name string) error

// Disk implements disk.FS. It is safe for concurrent use. Folders exist as long as they hold a file.
type Disk struct {
	mu         sync.Mutex
	entries    []entry  // sorted by name
	changes    []change // to entries, not yet synced, oldest first
	library    *Library
	hook       Hook
	syncs      int
	overlapped int
	boot       int // counts power losses, each of which closes all files
	full       bool
}

type entry struct {
	name string
	node *inode
}

// change is a creation (no from), a removal (no to) or a rename.
type change struct {
	from, to       string
	node, replaced *inode
}

// New returns an empty disk.
func New() *Disk { return new(Disk) }

// UseLibrary makes the files that are created from now on, also on clones, store large appends in l.
func (d *Disk) UseLibrary(l *Library) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.library = l
}

// begin runs the hook and, if it allows the operation, takes the lock.
func (d *Disk) begin(op Op, name string) error {
	d.mu.Lock()
	if hook := d.hook; hook != nil {
		d.mu.Unlock()
		if err := hook(op, name); err != nil {
			return err
		}
		d.mu.Lock()
	}
	if d.full && (op == OpWrite || op == OpCreate) {
		d.mu.Unlock()
		return failure(op, name, disk.ErrFull)
	}
	return nil
}

func failure(op Op, name string, err error) error {
	return &fs.PathError{Op: string(op), Path: name, Err: err}
}

func (d *Disk) search(name string) (int, bool) {
	return slices.BinarySearchFunc(d.entries, name, func(e entry, name string) int { return strings.Compare(e.name, name) })
}

func (d *Disk) find(name string) *inode {
	if i, found := d.search(name); found {
		return d.entries[i].node
	}
	return nil
}

// bind makes name stand for node, or for nothing if node is nil.
func (d *Disk) bind(name string, node *inode) {
	switch i, found := d.search(name); {
	case name == "":
	case found && node == nil:
		d.entries = slices.Delete(d.entries, i, i+1)
	case found:
		d.entries[i].node = node
	case node != nil:
		d.entries = slices.Insert(d.entries, i, entry{name, node})
	}
}

func (d *Disk) move(from, to string, node *inode) {
	d.changes = append(d.changes, change{from, to, node, d.find(to)})
	d.bind(from, nil)
	d.bind(to, node)
}

// Open implements disk.FS.
func (d *Disk) Open(name string) (disk.File, error) {
	if err := d.begin(OpOpen, name); err != nil {
		return nil, err
	}
	defer d.mu.Unlock()
	node := d.find(name)
	if node == nil {
		return nil, failure(OpOpen, name, fs.ErrNotExist)
	}
	return &file{d, node, name, d.boot}, nil
}

// Create implements disk.FS.
func (d *Disk) Create(name string) (disk.File, error) {
	if err := d.begin(OpCreate, name); err != nil {
		return nil, err
	}
	defer d.mu.Unlock()
	node := d.find(name)
	if node == nil {
		node = &inode{content: content{library: d.library}}
		d.move("", name, node)
	}
	node.truncate(0)
	return &file{d, node, name, d.boot}, nil
}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error { return d.rename(OpRemove, name, "") }

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error { return d.rename(OpRename, from, to) }

func (d *Disk) rename(op Op, from, to string) error {
	if err := d.begin(op, from); err != nil {
		return err
	}
	defer d.mu.Unlock()
	node := d.find(from)
	if node == nil {
		return failure(op, from, fs.ErrNotExist)
	}
	d.move(from, to, node)
	return nil
}

// List implements disk.FS.
func (d *Disk) List(dir string) ([]string, error) {
	if err := d.begin(OpList, dir); err != nil {
		return nil, err
	}
	defer d.mu.Unlock()
	prefix := strings.TrimPrefix(path.Clean(dir)+"/", "./")
	var names []string
	first, _ := d.search(prefix)
	for _, e := range d.entries[first:] {
		rest, inside := strings.CutPrefix(e.name, prefix)
		if !inside {
			break
		}
		name, _, _ := strings.Cut(rest, "/")
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// SyncAll implements disk.FS. It takes the syncs in turn, and starts one further on at each call, so that
// faults meet every order and a run can be repeated.
func (d *Disk) SyncAll(syncs []disk.Syncer) (err error) {
	first, synced := d.Overlapped(), 0
	for i := range syncs {
		before := d.Syncs()
		failure := syncs[(first+i)%len(syncs)].Sync()
		if err = errors.Join(err, failure); failure != nil || d.Syncs() > before {
			synced++
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.overlapped += max(0, synced-1)
	return err
}

// Overlapped returns how many syncs have run beside another. Of a Syncer that makes several, one counts.
func (d *Disk) Overlapped() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.overlapped
}

// SyncVolume implements disk.FS.
func (*Disk) SyncVolume(string) error { return errors.ErrUnsupported }

// Scrub implements disk.FS. There are no copies.
func (*Disk) Scrub(string) error { return nil }

// ReadOnly implements disk.FS. A hook that refuses writes shows only when they are made.
func (d *Disk) ReadOnly() error { return nil }

// SyncDir implements disk.FS.
func (d *Disk) SyncDir(dir string) error {
	if err := d.begin(OpSyncDir, dir); err != nil {
		return err
	}
	defer d.mu.Unlock()
	d.syncs++
	dir = path.Clean(dir)
	d.changes = slices.DeleteFunc(d.changes, func(c change) bool { return path.Dir(max(c.from, c.to)) == dir })
	if len(d.changes) == 0 {
		d.changes = nil
	}
	return nil
}
