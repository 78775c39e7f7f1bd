// Package journal lets a commit over any number of files take one sync.
//
// A commit appends to its files as usual, writes those bytes and its notes to the journal as one entry, and syncs only
// that. A start replays the entries. The journal is a layer on the folder, so it sees to it that a replay never meets
// a file that was cut or replaced since, and that reads show all that a replay has yet to write.
//
// The code uses these terms:
//
//   - A zone is one of the journal's two files. They take turns, and each turn is a generation.
//   - A file is held while a replay would write to it, and owed until it has been synced with all that.
//   - A generation is settled once no file is owed for the one before. Only then may the next overwrite that.
//   - To release a file is to sync it, and to write an entry that cancels its earlier ones.
package journal

import (
	"errors"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

const (
	// maxBatch is the size from which a batch is left to its own files, since the journal would write it twice more.
	maxBatch = 128 << 10
	// restAfterFailure is for how many commits a journal that has failed is not made again.
	restAfterFailure = 64
)

type state uint8

const (
	// absent: the folder has no entry. The zones may be in the making.
	absent state = iota
	inUse
	// spoiled: the zones may have entries, and take no more. That is so at a start, and after a failed write.
	spoiled
)

// Journal implements disk.Journal and disk.FS. It is safe for concurrent use.
type Journal struct {
	disk.FS
	settler *settler // or nil

	// writing guards the zones and all down to mu. It is held during syncs.
	writing sync.Mutex
	salt    [8]byte
	state   state
	// begun is true if the folder may have files of the journal, and lost if its marker must stay.
	begun, lost bool
	zones       [2]*zone
	// flags are those of the generation's last entry.
	flags flags
	pacing
	mishaps
	making making
	buffer []byte
	// resumesFrom is manyFiles, which tests lower.
	resumesFrom int

	// mu guards the rest, and what changes in a heldFile. The generation changes only under both mutexes.
	mu         sync.Mutex
	generation uint32
	files      map[string]*heldFile
	// overdue holds the files that may be owed for the generation before.
	overdue []*heldFile
	// unmade holds the files that the start may have had to make, by their folders.
	unmade map[string][]*heldFile
	// unreported holds the errors of the journal's syncs, by file. Such a failure may have cost later bytes too, so the
	// owner's next sync fails with it.
	unreported map[string]error
	// failure is why the journal could not be emptied, until it has been.
	failure error
	// unproven is true if the start could sync neither the entries that it found nor their files.
	unproven bool
}

func (j *Journal) current() *zone { return j.zones[j.generation%2] }
func (j *Journal) other() *zone   { return j.zones[(j.generation+1)%2] }

// Write implements disk.Journal.
func (j *Journal) Write(batches []*disk.Batch) error {
	j.writing.Lock()
	defer j.writing.Unlock()
	j.admit(batches)
	var items []item
	for _, b := range batches {
		if b.Taken {
			items = j.appendItems(items, b)
		}
	}
	if len(items) == 0 && (j.state != inUse || !j.cramped || j.nextFlags() == j.flags) {
		return nil
	}
	err := j.write(items)
	// A journal with no room, or one that somebody has deleted, is no reason for the commit to fail.
	if err != nil && j.empty() == nil && (errors.Is(err, disk.ErrFull) || errors.Is(err, disk.ErrGone)) {
		for _, b := range batches {
			b.Taken = false
		}
		return nil
	}
	return err
}

// admit marks the batches that the next entry can take, and returns their size. Appends leave the last eighth of a zone
// to notes and releases, which have no other way that is as cheap.
func (j *Journal) admit(batches []*disk.Batch) (taken int64) {
	if j.state == inUse && j.flags&closing != 0 {
		j.turn()
	}
	for _, b := range batches {
		size := sizeOf(b)
		if b.Taken = j.state == inUse && size <= maxBatch && !j.hasUnreported(b); !b.Taken {
			continue
		}
		room := j.current().room() - 3*headSize - taken // two empty entries can always settle and close it
		if len(b.Appends) > 0 {
			room -= j.current().half / 8
		}
		if b.Taken = size <= room; b.Taken {
			taken += size
		}
		j.cramped = j.cramped || !b.Taken
	}
	return taken
}

// hasUnreported reports whether the owner of a file must sync it, and so learn of a failure.
func (j *Journal) hasUnreported(b *disk.Batch) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, a := range b.Appends {
		if j.unreported[a.Name] != nil {
			return true
		}
	}
	return false
}

func (j *Journal) appendItems(items []item, b *disk.Batch) []item {
	for _, a := range b.Appends {
		if items = append(items, item{kind: kindAppend, name: a.Name, offset: a.Offset, parts: a.Parts}); a.Creates {
			items[len(items)-1].kind = kindCreate
		}
	}
	for _, n := range b.Notes {
		items = append(items, item{kind: kindNote, name: n.Name, twin: n.Twin, parts: [][]byte{n.Content}})
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, name := range b.Releases {
		if f := j.files[name]; f != nil && f.owedFrom == 0 {
			items = append(items, item{kind: kindRelease, name: name})
		}
	}
	return items
}

// turn begins the next generation.
func (j *Journal) turn() {
	j.mu.Lock()
	j.generation++
	j.overdue = j.held(isOwed)
	j.mu.Unlock()
	j.current().reopen()
	j.flags, j.cramped = 0, false
}

func (j *Journal) nextFlags() flags {
	switch {
	case j.flags&settled == 0 && !j.isSettled():
		return 0
	case j.shouldClose():
		return settled | closing
	}
	return settled
}

// write adds an entry that has room, and syncs it. After a failure the journal is spoiled.
func (j *Journal) write(items []item) error {
	z, flags := j.current(), j.nextFlags()
	at := z.end
	parts := encodeEntry(head{j.salt, j.generation, flags}, at, items)
	err := z.append(parts, items, &j.buffer)
	if err == nil {
		err = z.file.Sync()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil {
		for _, it := range items {
			j.hold(it) // a replay may yet find the entry
		}
		j.state, j.rest, j.failedIn, j.failedAt = spoiled, restAfterFailure, j.generation, at
		return err
	}
	for _, it := range items {
		j.apply(it)
	}
	if flags&^j.flags&settled != 0 {
		j.forgetOlder()
	}
	j.flags = flags
	return nil
}
