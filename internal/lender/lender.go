// Package lender keeps the files that a backup has yet to read, whatever the node deletes meanwhile.
package lender

import (
	"errors"
	"fmt"
	"path"
	"sync"

	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// lentDir holds the files that the node has removed and a backup has yet to read.
const lentDir = "lent"

// Lender is a node's folder, in which a file that is lent to a backup outlasts its removal. So a channel may be
// deleted, and joined again, while the backup still reads it as it was. It serves one backup at a time.
type Lender struct {
	disk.FS
	mu sync.Mutex
	// lent gives each lent file's present name, which is another once the node has removed the file.
	lent  map[string]string
	moved int
}

// New deletes what a node that died during a backup has left.
func New(fsys disk.FS) *Lender {
	_ = store.Destroy(fsys, lentDir) // the next start tries again
	return &Lender{FS: fsys}
}

// Lend keeps these files until Recall, and returns the folder in which to read them.
func (l *Lender) Lend(names []string) disk.FS {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lent = map[string]string{}
	for _, name := range names {
		l.lent[name] = name
	}
	return borrowed{l}
}

// Recall ends a loan, and deletes the files that were removed meanwhile.
func (l *Lender) Recall() error {
	l.mu.Lock()
	moved := l.moved
	l.lent, l.moved = nil, 0
	l.mu.Unlock()
	if moved == 0 {
		return nil
	}
	return store.Destroy(l.FS, lentDir)
}

// Remove implements disk.FS.
func (l *Lender) Remove(name string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lent[name] != name {
		return l.FS.Remove(name)
	}
	l.moved++
	to := path.Join(lentDir, fmt.Sprint(l.moved))
	l.lent[name] = to
	file, err := l.Create(to) // which makes the folder
	if err == nil && errors.Join(file.Close(), l.Rename(name, to)) == nil {
		return nil
	}
	// Deleting must work on a full disk too. The backup then fails, as it finds no file.
	l.lent[name] = to + ".gone"
	return l.FS.Remove(name)
}

// borrowed is the folder as the backup sees it.
type borrowed struct{ *Lender }

func (b borrowed) Open(name string) (disk.File, error) {
	f := &borrowedFile{lender: b.Lender, name: name}
	if err := f.open(); err != nil {
		return nil, err
	}
	return f, nil
}

// borrowedFile follows its file to another name, since a folder keeps few descriptors and opens the others again by name.
type borrowedFile struct {
	disk.File
	lender *Lender
	name   string
}

func (f *borrowedFile) open() error {
	f.lender.mu.Lock()
	defer f.lender.mu.Unlock()
	file, err := f.lender.Open(f.lender.lent[f.name])
	if err != nil {
		return fmt.Errorf("copy %s: %s", f.name, err.Error()) // a lent file that is gone is a failure, and not absent
	}
	f.File = file
	return nil
}

func (f *borrowedFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	if !errors.Is(err, disk.ErrGone) || !f.moved() {
		return n, err
	}
	if err := errors.Join(f.Close(), f.open()); err != nil {
		return 0, err
	}
	return f.File.ReadAt(into, offset)
}

func (f *borrowedFile) moved() bool {
	f.lender.mu.Lock()
	defer f.lender.mu.Unlock()
	return f.lender.lent[f.name] != f.name
}
