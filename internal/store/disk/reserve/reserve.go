// Package reserve holds room back on a disk, for the writes that must come before history can be deleted.
package reserve

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

const (
	fileName = "reserve"
	// step is the unit in which the file grows.
	step = 64 << 10
	// block is the unit in which most disks give room.
	block = 4096
)

var errLent = fmt.Errorf("%w: old history is being deleted", disk.ErrFull)

// Reserve is a file that is as large as the greatest need of its owners, who take turns with it, and all that
// they owe. Its content means nothing, so it is never synced. It is safe for concurrent use.
type Reserve struct {
	fs disk.FS

	mu           sync.Mutex
	needs, debts map[string]int64
	// owed is the sum of debts, and greatest the greatest of needs. wanted is both, and held how much of it the file is known to have.
	owed, greatest, wanted, held int64
	lent                         bool
}

// New returns the reserve of a folder. It writes nothing yet.
func New(fsys disk.FS) *Reserve {
	return &Reserve{fs: fsys, needs: map[string]int64{}, debts: map[string]int64{}}
}

// Hold notes what an owner needs, in whole steps. It fails with disk.ErrFull while the file is short of what any owner
// needs. The caller must then take no room itself.
func (r *Reserve) Hold(owner string, bytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if bytes -= bytes % step; bytes != r.needs[owner] {
		r.setNeed(owner, bytes)
	}
	if r.lent {
		return errLent
	}
	return r.fit()
}

// setNeed looks at the other owners only if the greatest need falls, since a keeper has thousands.
func (r *Reserve) setNeed(owner string, bytes int64) {
	before, wasGreatest := r.greatest, r.needs[owner] == r.greatest
	if r.needs[owner] = bytes; bytes >= r.greatest {
		r.greatest = bytes
	} else if wasGreatest {
		r.greatest = slices.Max(slices.Collect(maps.Values(r.needs)))
	}
	r.wanted += r.greatest - before
}

// Owe notes room that an owner is bound to take later. The next Hold holds back the sum of that too, in whole steps.
// If that is less than before, the difference is free at once.
func (r *Reserve) Owe(owner string, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.owed / step
	r.owed, r.debts[owner] = r.owed+bytes-r.debts[owner], bytes
	more := (r.owed/step - before) * step
	if r.wanted += more; more < 0 {
		r.shrink(func(int64) int64 { return r.wanted })
	}
}

// Draw runs a write of about that many bytes. While that finds the disk full, it frees as much of the file and tries again,
// but leaves keep bytes. It frees no more, since another program may take the rest.
// Hold then fails until the file has what is wanted again.
func (r *Reserve) Draw(bytes, keep int64, write func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lent {
		return errLent
	}
	err := write()
	for errors.Is(err, disk.ErrFull) && r.shrink(func(size int64) int64 { return max(keep, size-(bytes+block-1)/block*block) }) {
		err = write()
	}
	return err
}

// shrink cuts the file to the size that to returns for its present one, and reports whether that has freed any room.
func (r *Reserve) shrink(to func(size int64) int64) (freed bool) {
	_ = r.edit(func(file disk.File) error { // the write that needs the room shows a fault
		size := file.Size()
		freed = to(size) < size && file.Truncate(to(size)) == nil
		r.held = min(r.held, file.Size())
		return nil
	})
	return freed
}

// Lend frees the room that is not owed while work runs, and then takes back what is left of it.
func (r *Reserve) Lend(work func() error) error {
	r.mu.Lock()
	r.lent, r.held = true, 0
	r.shrink(func(int64) int64 { return r.owed + min(2*r.owed, step) }) // a draw may lose its room to another program, and need more
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.lent = false
		_ = r.fit() // Hold tries again
	}()
	return work()
}

// fit grows the file, or shrinks one that has come to be far too large. Any other fault than a full disk is left for the
// node's own files to show.
func (r *Reserve) fit() error {
	if r.wanted <= r.held && r.held <= 2*r.wanted+step {
		return nil
	}
	err := r.edit(func(file disk.File) (err error) {
		if r.held > r.wanted {
			err = file.Truncate(r.wanted)
		}
		filler := fillers.Get().(*[step]byte)
		defer fillers.Put(filler)
		for err == nil && file.Size() < r.wanted {
			fillWithNoise(filler[:], file.Size())
			err = file.Append(filler[:], nil)
		}
		r.held = min(file.Size(), r.wanted)
		return err
	})
	if errors.Is(err, disk.ErrFull) {
		return err
	}
	return nil
}

var fillers = sync.Pool{New: func() any { return new([step]byte) }}

// fillWithNoise makes the part of the file at an offset. A file system that compresses, or shares equal blocks, would keep
// less room for parts that repeat.
func fillWithNoise(part []byte, offset int64) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(offset))
	_, _ = rand.NewChaCha8(seed).Read(part)
}

func (r *Reserve) edit(change func(disk.File) error) error {
	file, err := r.fs.Open(fileName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = r.fs.Create(fileName)
	}
	if err != nil {
		return err
	}
	return errors.Join(change(file), file.Close())
}
