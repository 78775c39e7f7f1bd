// Package patient makes an error of an append that hangs, so that its caller's mutex is not held for good.
//
// The system cannot cancel such a call, so it may still take effect later. But an append can be undone before anything else
// is written. Any other write is waited for, or refused before it begins. So to its callers this is a disk whose writes fail with no effect.
package patient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/store/disk"
)

const (
	// The patience is counted in ticks, so that time in which the process was frozen counts as one at most.
	ticks = 10
	// longAppend is the size from which an append is waited for, since a slow disk may need any time for it.
	longAppend = 128 << 10
)

// ErrNotUndone comes with disk.ErrHung while a late append cannot be cut off. That disk is broken, and not just slow.
var ErrNotUndone = errors.New("a late write cannot be undone")

// FS is a file system with that rule. An append that is given up is disk.ErrHung, and so are all writes until it is undone.
type FS struct {
	disk.FS
	tick time.Duration
	// running counts the writers, and the appends that were given up until they are undone.
	running sync.WaitGroup
	closing chan struct{}
	started atomic.Bool
	syncs   atomic.Uint64

	mu sync.Mutex
	// appends holds the files with a late append.
	appends []*file
	// idle is a writer that waits for the next append, or nil.
	idle *writer
}

// New returns fsys with appends given up after patience, from Start on.
func New(fsys disk.FS, patience time.Duration) *FS {
	return &FS{FS: fsys, tick: patience / ticks, closing: make(chan struct{})}
}

// Start ends the time in which every call is waited for.
func (p *FS) Start() { p.started.Store(true) }

// Close waits for the appends that were given up. Until then no other node may have the folder.
func (p *FS) Close() {
	p.started.Store(false)
	p.keep(nil)
	close(p.closing)
	p.running.Wait()
}

// Syncs counts the syncs that have ended, well or not. It shows that a slow disk still moves.
func (p *FS) Syncs() uint64 { return p.syncs.Load() }

// SyncDir implements disk.FS.
func (p *FS) SyncDir(dir string) error {
	defer p.syncs.Add(1)
	return p.FS.SyncDir(dir)
}

func (p *FS) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

// write runs a call that changes a file, unless an append is late.
func (p *FS) write(call func() error) error {
	err := p.refusal(func(*file) bool { return true })
	if err != nil {
		return err
	}
	return call()
}

// refusal returns the error for the first of the late appends that concerns a call, if there is one.
func (p *FS) refusal(concerns func(*file) bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.IndexFunc(p.appends, concerns)
	if at < 0 {
		return nil
	}
	return cmp.Or(p.appends[at].undoErr, disk.ErrHung)
}

// Open implements disk.FS. It refuses a file with a late append, whose size may yet change.
func (p *FS) Open(name string) (disk.File, error) {
	err := p.refusal(func(f *file) bool { return f.name == name })
	if err != nil {
		return nil, err
	}
	opened, err := p.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: p, name: name}, nil
}

// Create implements disk.FS.
func (p *FS) Create(name string) (disk.File, error) {
	f := &file{fs: p, name: name}
	if err := p.write(func() (err error) { f.File, err = p.FS.Create(name); return err }); err != nil {
		return nil, err
	}
	return f, nil
}

// Remove implements disk.FS.
func (p *FS) Remove(name string) error { return p.write(func() error { return p.FS.Remove(name) }) }

// Rename implements disk.FS.
func (p *FS) Rename(from, to string) error {
	return p.write(func() error { return p.FS.Rename(from, to) })
}

type file struct {
	disk.File
	fs   *FS
	name string

	// The file system's mutex guards the rest. While an append is late, size is that from before it, and Close only sets closed.
	late, closed bool
	size         int64
	undoErr      error
}

func (f *file) Append(head, shared []byte) error {
	return f.fs.write(func() error {
		if len(head)+len(shared) >= longAppend || !f.fs.started.Load() {
			return f.File.Append(head, shared)
		}
		w, size := f.fs.takeWriter(), f.File.Size()
		if ended, err := w.append(f.File, head, shared, f.fs.tick); ended {
			f.fs.keep(w)
			return err
		}
		f.fs.locked(func() { f.late, f.size, f.fs.appends = true, size, append(f.fs.appends, f) })
		f.fs.running.Go(func() {
			<-w.results //nolint:errcheck // it is undone either way
			w.stop()
			f.undoAppend()
		})
		return disk.ErrHung
	})
}

// undoAppend cuts off what a late append has written. All writes are refused until that has worked.
func (f *file) undoAppend() {
	for trying := true; trying && f.File.Size() > f.size; {
		err := f.File.Truncate(f.size)
		if err == nil {
			break
		}
		f.fs.locked(func() { f.undoErr = fmt.Errorf("%w, and %w: %w", disk.ErrHung, ErrNotUndone, err) })
		select {
		case <-f.fs.closing: // the next start finds an unsynced frame, as after a crash
			trying = false
		case <-time.After(f.fs.tick):
		}
	}
	var closed bool
	f.fs.locked(func() {
		f.late, f.undoErr, closed = false, nil, f.closed
		f.fs.appends = slices.DeleteFunc(f.fs.appends, func(other *file) bool { return other == f })
	})
	if closed {
		_ = f.File.Close() // its owner has gone
	}
}

func (f *file) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.fs.write(func() (err error) { n, err = f.File.WriteAt(data, offset); return err })
	return n, err
}

func (f *file) Sync() error {
	defer f.fs.syncs.Add(1)
	return f.File.Sync()
}

func (f *file) Truncate(size int64) error {
	return f.fs.write(func() error { return f.File.Truncate(size) })
}

func (f *file) Size() int64 {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.late {
		return f.size
	}
	return f.File.Size()
}

func (f *file) Close() error {
	var late bool
	if f.fs.locked(func() { f.closed, late = true, f.late }); late {
		return nil
	}
	return f.File.Close()
}
