package disk

import "io/fs"

// Closed is a file system that fails every call.
type Closed struct{}

func (Closed) Open(string) (File, error)     { return nil, fs.ErrClosed }
func (Closed) Create(string) (File, error)   { return nil, fs.ErrClosed }
func (Closed) Remove(string) error           { return fs.ErrClosed }
func (Closed) Rename(_, _ string) error      { return fs.ErrClosed }
func (Closed) List(string) ([]string, error) { return nil, fs.ErrClosed }
func (Closed) SyncAll([]Syncer) error        { return fs.ErrClosed }
func (Closed) Scrub(string) error            { return fs.ErrClosed }
func (Closed) SyncVolume(string) error       { return fs.ErrClosed }
func (Closed) ReadOnly() error               { return fs.ErrClosed }
func (Closed) SyncDir(string) error          { return fs.ErrClosed }
