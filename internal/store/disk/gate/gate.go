// Package gate keeps a folder from being written to until a first step has worked.
package gate

import (
	"sync"
	"sync/atomic"

	"kestrel.example/skein/internal/store/disk"
)

type gated struct {
	disk.FS
	first  func() error
	mu     sync.Mutex
	passed atomic.Bool
}

// New returns fsys with the rule that first succeeds before any byte is written. Until then each write calls
// it, and fails with its error. Reading and deleting work meanwhile.
func New(fsys disk.FS, first func() error) disk.FS { return &gated{FS: fsys, first: first} }

func (g *gated) pass() error {
	if g.passed.Load() {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.passed.Load() {
		return nil
	}
	err := g.first()
	g.passed.Store(err == nil)
	return err
}

func (g *gated) Create(name string) (disk.File, error) {
	if err := g.pass(); err != nil {
		return nil, err
	}
	return g.FS.Create(name)
}

func (g *gated) Open(name string) (disk.File, error) {
	opened, err := g.FS.Open(name)
	if err != nil || g.passed.Load() {
		return opened, err
	}
	return file{opened, g}, nil
}

type file struct {
	disk.File
	gate *gated
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.gate.pass(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f file) Append(head, shared []byte) error {
	if err := f.gate.pass(); err != nil {
		return err
	}
	return f.File.Append(head, shared)
}
