// Package disk is the small file system that a node keeps its state on. [OS] is the real one;
// package memdisk has one that can crash.
package disk

import (
	"errors"
	"io"
)

var (
	// ErrFull means that the disk has no room for a write.
	ErrFull = errors.New("the disk is full")
	// ErrTooManyFiles means that the process or the system may open no more files.
	ErrTooManyFiles = errors.New("no more files can be opened: raise the limit (ulimit -n, or LimitNOFILE in a systemd unit)")
	// ErrGone means that the folder, or a file in it, was deleted or moved while the node ran.
	ErrGone = errors.New("it was deleted or moved while the node ran")
	// ErrHung means that an append, this call or an earlier one, has not ended in time. The call has had no effect.
	ErrHung = errors.New("the disk does not answer")
	// ErrLocked means that another node has the folder open.
	ErrLocked = errors.New("the folder is in use by another node")
)

// FS is a node's folder. Names are slash-separated and relative to it; the folder itself is ".".
// What Create, Remove and Rename do to a folder may be undone by a power loss until SyncDir.
type FS interface {
	// Open opens an existing file for reading and writing, or fails with fs.ErrNotExist.
	Open(name string) (File, error)
	// Create makes an empty file, and its parent folders. It truncates a file that exists.
	Create(name string) (File, error)
	// Remove removes a file or an empty folder, or fails with fs.ErrNotExist.
	Remove(name string) error
	// Rename moves a file within its folder, replacing any other, in one step.
	Rename(from, to string) error
	// List returns the sorted base names in a folder. A folder that does not exist is empty.
	List(dir string) ([]string, error)
	// SyncDir makes the names in a folder durable. It may run on any goroutine.
	SyncDir(dir string) error
	// SyncVolume makes all files on a folder's volume durable, other programs' too, or fails with errors.ErrUnsupported.
	SyncVolume(dir string) error
	// SyncAll runs syncs at the same time, so in no order. It may run on any goroutine.
	SyncAll(syncs []Syncer) error
	// Scrub durably erases the copies that a [Journal] has of what was written to the files in a folder, and of the notes
	// that have been removed. It may run on any goroutine.
	Scrub(dir string) error
	// ReadOnly returns why the folder takes no writes at all, or nil. It writes nothing.
	ReadOnly() error
}

// Syncer is a File, or other work that ends in a sync.
type Syncer interface{ Sync() error }

// SyncFunc is a function as a Syncer.
type SyncFunc func() error

// Sync implements Syncer.
func (f SyncFunc) Sync() error { return f() }

// InTurn runs steps one after another, up to the first that fails.
func InTurn(steps []SyncFunc) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// File is an open file.
type File interface {
	io.ReaderAt
	// WriteAt may run on another goroutine during the other calls, if it does not extend the file.
	io.WriterAt
	// Append writes head and then shared at Size. The caller may reuse head, but must never change
	// shared, so that simulated disks can share one copy. After an error, Size is as it was.
	Append(head, shared []byte) error
	// Size returns the length in bytes.
	Size() int64
	// Truncate cuts the file to at most size bytes.
	Truncate(size int64) error
	// Sync makes earlier writes durable. It may run on another goroutine during the other calls.
	Sync() error
	// Present fails with ErrGone if the file has lost its name, as Sync does. It may run on another goroutine too.
	Present() error
	Close() error
}
