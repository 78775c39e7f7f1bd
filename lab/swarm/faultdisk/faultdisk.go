// Package faultdisk puts a real folder behind a file system that can fill up, die and lose power.
//
// Power loss needs to know what was synced, also after the process has been killed. So each sync is
// repeated into a shadow folder beside the real one, and [PowerLoss] swaps the two.
package faultdisk

import (
	"errors"
	"path"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

var errUnplugged = errors.New("faultdisk: the phone was killed")

// Disk is a [disk.FS] over a real folder.
type Disk struct {
	real   *disk.Dir
	shadow *shadow // nil unless power may be lost
	full   func() bool

	plug      sync.RWMutex // held for reading during each change
	unplugged bool
}

// Open locks dir and returns its file system. Only if mayLosePower is [PowerLoss] possible later.
// While full returns true, writes fail with [disk.ErrFull]; removing and shortening files still work.
func Open(dir string, mayLosePower bool, full func() bool) (*Disk, error) {
	folder, err := disk.OS(dir)
	if err != nil {
		return nil, err
	}
	d := &Disk{real: folder, full: full}
	if mayLosePower {
		if d.shadow, err = openShadow(dir); err != nil {
			return nil, errors.Join(err, folder.Close())
		}
	}
	return d, nil
}

// Unplug waits for changes under way and fails all later ones, as if the process had died.
func (d *Disk) Unplug() {
	d.plug.Lock()
	defer d.plug.Unlock()
	d.unplugged = true
}

// Hold waits for changes under way and makes later ones wait for Release.
func (d *Disk) Hold() { d.plug.Lock() }

// Release ends a Hold.
func (d *Disk) Release() { d.plug.Unlock() }

// Close releases the folder.
func (d *Disk) Close() error { return d.real.Close() }

// change runs op unless the disk is unplugged.
func (d *Disk) change(op func() error) error {
	d.plug.RLock()
	defer d.plug.RUnlock()
	if d.unplugged {
		return errUnplugged
	}
	return op()
}

// grow is change for an op that needs space.
func (d *Disk) grow(op func() error) error {
	if d.full() {
		return disk.ErrFull
	}
	return d.change(op)
}

// Open implements disk.FS.
func (d *Disk) Open(name string) (disk.File, error) {
	f, err := d.real.Open(name)
	if err != nil {
		return nil, err
	}
	return d.wrap(name, f)
}

// Create implements disk.FS.
func (d *Disk) Create(name string) (wrapped disk.File, err error) {
	err = d.grow(func() error {
		f, err := d.real.Create(name)
		if err != nil {
			return err
		}
		if d.shadow != nil {
			d.shadow.emptied(name)
		}
		wrapped, err = d.wrap(name, f)
		return err
	})
	return wrapped, err
}

func (d *Disk) wrap(name string, f disk.File) (disk.File, error) {
	wrapped := &file{File: f, disk: d}
	if d.shadow == nil {
		return wrapped, nil
	}
	var err error
	if wrapped.twin, err = d.shadow.twinOf(path.Clean(name), f.Size()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return wrapped, nil
}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error {
	return d.change(func() error { return d.shadow.move(d.real.Remove(name), name, "") })
}

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error {
	return d.change(func() error { return d.shadow.move(d.real.Rename(from, to), from, to) })
}

// List implements disk.FS.
func (d *Disk) List(dir string) ([]string, error) { return d.real.List(dir) }

// SyncAll implements disk.FS.
func (d *Disk) SyncAll(syncs []disk.Syncer) error { return d.real.SyncAll(syncs) }

// SyncVolume implements disk.FS. The shadow follows only the syncs of single files.
func (*Disk) SyncVolume(string) error { return errors.ErrUnsupported }

// Scrub implements disk.FS.
func (d *Disk) Scrub(dir string) error { return d.real.Scrub(dir) }

// ReadOnly implements disk.FS.
func (d *Disk) ReadOnly() error { return d.real.ReadOnly() }

// SyncDir implements disk.FS.
func (d *Disk) SyncDir(dir string) error {
	return d.change(func() error {
		if err := d.real.SyncDir(dir); err != nil || d.shadow == nil {
			return err
		}
		return d.shadow.syncDir(dir)
	})
}

type file struct {
	disk.File
	disk *Disk
	twin *twin // nil unless power may be lost
}

func (f *file) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.disk.grow(func() error {
		n, err = f.File.WriteAt(data, offset)
		f.twin.written(offset, offset+int64(n))
		return err
	})
	return n, err
}

func (f *file) Append(head, shared []byte) error {
	return f.disk.grow(func() error {
		from := f.Size()
		err := f.File.Append(head, shared)
		f.twin.written(from, f.Size())
		return err
	})
}

func (f *file) Truncate(size int64) error {
	return f.disk.change(func() error {
		err := f.File.Truncate(size)
		f.twin.cut(size)
		return err
	})
}

func (f *file) Sync() error {
	return f.disk.change(func() error {
		if f.twin == nil {
			return f.File.Sync()
		}
		return f.twin.sync(f.File)
	})
}
