package faultdisk

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

// shadow holds what a folder would keep through a power loss. Each real file has a twin with its
// synced bytes. The twins stand under "live" by the names that the real files have now, and are
// linked under "kept" by the names that they had when their folder was last synced.
type shadow struct {
	live, kept string

	mu    sync.Mutex
	twins map[string]*twin // by live name
}

func shadowOf(dir string) string { return filepath.Clean(dir) + ".shadow" }

// openShadow starts a new shadow with all of dir as synced, or carries on with the one that is there.
func openShadow(dir string) (*shadow, error) {
	root := shadowOf(dir)
	s := &shadow{live: filepath.Join(root, "live"), kept: filepath.Join(root, "kept"), twins: map[string]*twin{}}
	if _, err := os.Stat(root); !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	draft := root + ".draft"
	if err := Copy(filepath.Join(draft, "live"), dir); err != nil {
		return nil, err
	}
	if err := linkTree(filepath.Join(draft, "kept"), filepath.Join(draft, "live")); err != nil {
		return nil, err
	}
	return s, os.Rename(draft, root)
}

func linkTree(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		return os.Link(filepath.Join(from, name), filepath.Join(to, name))
	})
}

// twinOf returns the twin of a file. What an earlier process wrote is unknown, so all counts as unsynced.
func (s *shadow) twinOf(name string, size int64) (*twin, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.twins[name]; t != nil {
		return t, nil
	}
	at := filepath.Join(s.live, name)
	if err := os.MkdirAll(filepath.Dir(at), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(at, os.O_WRONLY|os.O_CREATE, 0o600) // closed by the collector, with the last handle of the real file
	if err != nil {
		return nil, err
	}
	s.twins[name] = &twin{file: f, size: size, unsynced: []span{{0, size}}, shortest: math.MaxInt64}
	return s.twins[name], nil
}

func (s *shadow) emptied(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.twins[path.Clean(name)].cut(0)
}

// move follows a rename, or a removal if to is empty, that ended with err.
func (s *shadow) move(err error, from, to string) error {
	if s == nil || err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.twins[path.Clean(from)]
	delete(s.twins, path.Clean(from))
	if to == "" {
		return os.RemoveAll(filepath.Join(s.live, from))
	}
	s.twins[path.Clean(to)] = t
	if err := os.MkdirAll(filepath.Dir(filepath.Join(s.live, to)), 0o700); err != nil {
		return err
	}
	return ignoreAbsent(os.Rename(filepath.Join(s.live, from), filepath.Join(s.live, to)))
}

// syncDir makes the kept names of one folder equal to its live ones, each in one step.
func (s *shadow) syncDir(dir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	live, kept := filepath.Join(s.live, dir), filepath.Join(s.kept, dir)
	now, liveErr := os.ReadDir(live)
	before, keptErr := os.ReadDir(kept)
	err := errors.Join(ignoreAbsent(liveErr), ignoreAbsent(keptErr), os.MkdirAll(kept, 0o700))
	spare := s.kept + ".link"
	for _, entry := range now {
		if !entry.IsDir() {
			err = errors.Join(err, os.RemoveAll(spare), os.Link(filepath.Join(live, entry.Name()), spare),
				os.Rename(spare, filepath.Join(kept, entry.Name())))
		}
	}
	for _, old := range before {
		if !slices.ContainsFunc(now, func(entry fs.DirEntry) bool { return entry.Name() == old.Name() }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(kept, old.Name())))
		}
	}
	return err
}

func ignoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

type span struct{ from, to int64 }

// twin holds the synced bytes of one file. A nil twin ignores changes.
type twin struct {
	file *os.File

	mu       sync.Mutex
	size     int64 // of the real file
	unsynced []span
	shortest int64 // the least size that the file was cut to since its last sync
}

func (t *twin) written(from, to int64) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.size = max(t.size, to)
	if last := len(t.unsynced) - 1; last >= 0 && t.unsynced[last].to == from {
		t.unsynced[last].to = to
	} else {
		t.unsynced = append(t.unsynced, span{from, to})
	}
}

func (t *twin) cut(size int64) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.size, t.shortest = min(t.size, size), min(t.shortest, size)
}

// sync syncs the real file, then copies what had been written to it before the call.
func (t *twin) sync(from disk.File) error {
	t.mu.Lock()
	spans, shortest, size := t.unsynced, t.shortest, t.size
	t.unsynced, t.shortest = nil, math.MaxInt64
	t.mu.Unlock()

	err := errors.Join(from.Sync(), t.file.Truncate(min(shortest, size)))
	for _, s := range spans {
		_, copyErr := io.Copy(io.NewOffsetWriter(t.file, s.from), io.NewSectionReader(from, s.from, max(0, min(s.to, size)-s.from)))
		err = errors.Join(err, copyErr)
	}
	return errors.Join(err, t.file.Truncate(size))
}

// PowerLoss leaves in dir only what was synced. The process that had dir open must be dead.
func PowerLoss(dir string) error {
	kept := filepath.Join(shadowOf(dir), "kept")
	if _, err := os.Stat(kept); err != nil {
		return ignoreAbsent(err) // killed before it had opened its disk
	}
	return errors.Join(os.RemoveAll(dir), os.Rename(kept, dir), os.RemoveAll(shadowOf(dir)))
}

// Wipe removes dir and its shadow.
func Wipe(dir string) error { return errors.Join(os.RemoveAll(dir), os.RemoveAll(shadowOf(dir))) }

// Copy replaces the folder to with a copy of the folder from, in which everything counts as synced.
func Copy(to, from string) error {
	if err := Wipe(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}
