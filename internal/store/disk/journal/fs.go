package journal

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

// before must precede a change to a file that a replay would undo, if clashes says so. While the journal cannot be emptied
// it fails at once, since its caller may be holding up the node.
func (j *Journal) before(name string, clashes func(*heldFile) bool) error {
	j.mu.Lock()
	f, failure := j.files[name], j.failure
	free := f == nil || !clashes(f)
	j.mu.Unlock()
	if free {
		return nil
	} else if failure != nil {
		return failure
	}
	return j.releaseOne(f)
}

func (j *Journal) releaseOne(f *heldFile) error {
	j.writing.Lock()
	defer j.writing.Unlock()
	return j.release(func(other *heldFile) bool { return other == f })
}

func (j *Journal) beforeReplacing(name string) error {
	err := j.before(name, func(*heldFile) bool { return true })
	if err == nil {
		_ = j.takeUnreported(name) // it is of the old file
	}
	return err
}

func (j *Journal) takeUnreported(name string) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	defer delete(j.unreported, name)
	return j.unreported[name]
}

// Create implements disk.FS.
func (j *Journal) Create(name string) (disk.File, error) {
	if err := j.beforeReplacing(name); err != nil {
		return nil, err
	}
	made, err := j.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return &file{made, j, name}, nil
}

// Rename implements disk.FS.
func (j *Journal) Rename(from, to string) error {
	if err := errors.Join(j.beforeReplacing(from), j.beforeReplacing(to)); err != nil {
		return err
	}
	return j.FS.Rename(from, to)
}

// Remove implements disk.FS. It needs no room, so it releases nothing: until the next Scrub, a replay may bring back a note or a
// file that the journal has made.
func (j *Journal) Remove(name string) error {
	err := j.FS.Remove(name)
	j.mu.Lock()
	defer j.mu.Unlock()
	if f := j.files[name]; f != nil && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		if f.note, f.unwritten, f.removed = nil, nil, true; isNote(f) || f.created {
			f.owedFrom = 0
		}
	}
	return err
}

// List implements disk.FS. It adds the files that a replay has yet to make, but for notes.
func (j *Journal) List(dir string) ([]string, error) {
	names, err := j.FS.List(dir)
	j.mu.Lock()
	defer j.mu.Unlock()
	unmade := slices.DeleteFunc(j.unmade[dir], func(f *heldFile) bool { return f.unwritten == nil })
	if delete(j.unmade, dir); len(unmade) > 0 {
		j.unmade[dir] = unmade
	}
	for _, f := range unmade {
		if at, listed := slices.BinarySearch(names, path.Base(f.name)); !listed {
			names = slices.Insert(names, at, path.Base(f.name))
		}
	}
	return names, err
}

// Open implements disk.FS.
func (j *Journal) Open(name string) (disk.File, error) {
	j.mu.Lock()
	var view *patchedFile
	f := j.files[name]
	if f != nil && (f.note != nil || f.unwritten != nil) {
		view = &patchedFile{journal: j, held: f, patches: f.unwritten}
	}
	if view != nil && f.note != nil {
		defer j.mu.Unlock()
		view.patches, view.size, view.note = []patch{{data: f.note}}, int64(len(f.note)), true
		return view, nil
	}
	created := view != nil && f.created
	j.mu.Unlock()
	switch opened, err := j.FS.Open(name); {
	case created && errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case view == nil:
		return &file{opened, j, name}, nil
	default:
		view.file, view.size = &file{opened, j, name}, opened.Size()
	}
	view.patches, view.size = reaching(view.patches, view.size)
	return view, nil
}

// file is any that was opened through the journal.
type file struct {
	disk.File
	journal *Journal
	name    string
}

// WriteAt lets the owner write over its appends, since it only mends them, or erases what it has had scrubbed.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.journal.before(f.name, isNote); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) Truncate(size int64) error {
	if err := f.journal.before(f.name, func(held *heldFile) bool { return size < held.end || isNote(held) }); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

// Sync saves the journal one of its own, and lets neither use up an error that the other must see.
func (f *file) Sync() error {
	j := f.journal
	j.mu.Lock()
	held, writes := j.files[f.name], 0
	if held != nil && held.unwritten == nil && !isNote(held) && !held.doubted {
		writes = held.writes
	}
	unnamed := held != nil && held.unnamed
	j.mu.Unlock()
	err := f.File.Sync()
	if err == nil && unnamed { // its owner has left that to the journal
		err = j.SyncDir(path.Dir(f.name))
	}
	if unreported := j.takeUnreported(f.name); err == nil {
		err = unreported
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if unnamed && err == nil {
		held.unnamed = false
	}
	switch {
	case held == nil || held.owedFrom == 0 || isNote(held):
	case err != nil:
		held.doubted = true
	case held.writes == writes && !held.doubted:
		held.owedFrom = 0
	}
	return err
}

// patchedFile shows a file with what the journal has yet to write to it. Its first write waits for that, and then it is
// an ordinary one.
type patchedFile struct {
	journal *Journal
	held    *heldFile
	note    bool

	mu sync.Mutex
	// Until then, file is nil for a note, or one that has yet to be made.
	file    disk.File
	patches []patch
	size    int64
	written bool
}

func (p *patchedFile) ReadAt(into []byte, offset int64) (read int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.written {
		return p.file.ReadAt(into, offset)
	}
	if p.file != nil { // another handle may have made it longer since
		if read, err = p.file.ReadAt(into, offset); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	for _, patch := range p.patches {
		if from := max(offset, patch.offset); from < min(patch.end(), offset+int64(len(into))) {
			copy(into[from-offset:], patch.data[from-patch.offset:])
		}
	}
	if n := max(int64(read), p.size-offset); n < int64(len(into)) {
		return int(n), io.EOF
	}
	return len(into), nil
}

func (p *patchedFile) Size() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.written {
		return p.file.Size()
	}
	return p.size
}

// write runs a change once the file has all that it shows.
func (p *patchedFile) write(change func(disk.File) error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.written {
		opened, err := p.journal.openWritten(p.held, p.note)
		if err != nil {
			return err
		}
		if p.file != nil {
			_ = p.file.Close() // it has only been read
		}
		p.file, p.patches, p.written = &file{opened, p.journal, p.held.name}, nil, true
	}
	return change(p.file)
}

func (j *Journal) openWritten(f *heldFile, note bool) (disk.File, error) {
	if note {
		if err := j.before(f.name, isNote); err != nil {
			return nil, err
		}
	}
	f.settling.Lock()
	defer f.settling.Unlock()
	opened, err := j.restore(f)
	if opened == nil && err == nil {
		return nil, disk.ErrGone
	}
	return opened, err
}

func (p *patchedFile) Append(head, shared []byte) error {
	return p.write(func(f disk.File) error { return f.Append(head, shared) })
}

func (p *patchedFile) WriteAt(data []byte, offset int64) (n int, err error) {
	err = p.write(func(f disk.File) (err error) { n, err = f.WriteAt(data, offset); return err })
	return n, err
}

func (p *patchedFile) Truncate(size int64) error {
	return p.write(func(f disk.File) error { return f.Truncate(size) })
}

// use runs a call that changes nothing, with the mutex free.
func (p *patchedFile) use(call func(disk.File) error) error {
	p.mu.Lock()
	file := p.file
	p.mu.Unlock()
	if file == nil {
		return nil
	}
	return call(file)
}

func (p *patchedFile) Sync() error    { return p.use(disk.File.Sync) }
func (p *patchedFile) Present() error { return p.use(disk.File.Present) }
func (p *patchedFile) Close() error   { return p.use(disk.File.Close) }
