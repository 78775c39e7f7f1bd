package store

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// A segment that was written under a higher limit, or none, can hold far more than has to go. Its later records,
// the rest, are then copied to a new file. They keep their chains, so positions stay valid.
//
//  1. A commit writes the copy under a temporary name, and then the floor file.
//  2. It gives the copy restSuffix, durably. That makes the change.
//  3. Finish, or after a crash Open, renames the copy to the segment's own name.
//  4. The next commit writes its index and the manifest. Until then, its first record says where the log starts.
const restSuffix = ".rest"

// writeRest copies the records of g from the one numbered first on, to a temporary file. The table describes
// all of g, with no damage. It reads only what no longer changes, so it may run on any goroutine.
func (s *Store) writeRest(g *summary, t *table, first int) (rest *segment, err error) {
	name := s.name(g.number, restSuffix)
	// What a failed trim has left may lack more than the next floor file records.
	if err := remove(s.fs, name); err != nil {
		return nil, err
	}
	from, err := s.fs.Open(s.name(g.number, logSuffix))
	if err != nil {
		return nil, err
	}
	defer release(from)
	last := t.place(first-1, g.start.last.Index)
	start := state{positionOf(last.through, last.chain), last.chain, g.start.top}
	for _, r := range t.records[:first] {
		start.top = max(start.top, r.contents.ID.Height)
	}
	rest = newSegment(g.number, start)
	data := make([]byte, headerSize(logMarkValues), g.size-last.body.end()+headerSize(logMarkValues))
	scan := s.rescanner(g)
	scan.window, scan.segment = newWindow(from), rest
	for offset := last.body.end(); offset < g.size; {
		h, body, b, _ := scan.record(offset)
		if b == nil {
			return nil, errors.Join(ErrDamaged, scan.err)
		}
		h.previous = rest.arrived
		head := h.append(beginFrame(nil))
		rest.add(&h, endFrame(head, int64(len(data)), b.Raw), b)
		data, offset = append(append(data, head...), b.Raw...), body.end()
	}
	rest.table.evict(0)
	copy(data, encodeHeader(nil, rest.mark()))
	return rest, writeSynced(s.fs, temporary(name), func(file disk.File) error { return file.Append(nil, data) })
}

// commitRest makes the file that writeRest wrote the one that counts.
func (s *Store) commitRest(number uint64) error {
	name := s.name(number, restSuffix)
	if err := s.fs.Rename(temporary(name), name); err != nil {
		return err
	}
	return s.fs.SyncDir(s.dir)
}

// renameRest puts a committed rest in place of its segment's files.
func (s *Store) renameRest(number uint64) error {
	s.dropReadCache()
	if err := remove(s.fs, s.name(number, indexSuffix)); err != nil {
		return err
	}
	s.namesUnsynced = true
	return s.fs.Rename(s.name(number, restSuffix), s.name(number, logSuffix))
}

// replaceOldest has the next commit write the index of a segment that has lost its front, and then the manifest.
func (s *Store) replaceOldest(rest *segment) {
	g := s.segments[0]
	rest.oldest, rest.newest, rest.heads = 0, g.newest, g.heads
	s.segments[0], s.cachedCut = rest, cachedCut{}
	s.forgetDamage(func(at recordRef) bool { return at.segment == g })
	s.indexDue, s.manifestDue, s.maintenanceDue = true, true, true
}

// fileStart returns where the oldest segment's file starts, if the manifest or the floor file says at.
func (s *Store) fileStart(at origin) (state, error) {
	file, err := s.fs.Open(s.name(at.number, logSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return at.start, nil
	} else if err != nil {
		return state{}, err
	}
	defer release(file)
	w := newWindow(file)
	w.size = min(w.size, headerSize(logMarkValues)+frameFixed+maxMeta)
	if f, ok := w.frame(headerSize(logMarkValues)); ok {
		if h, ok := parseRecordHead(f.meta); ok && h.before.index > at.start.last.Index {
			return state{positionOf(h.before.index, h.before.chain), h.before.chain, s.past.floor - 1}, nil
		}
	}
	return at.start, w.err
}

// recoverRest sees whether the oldest segment has lost its front since the manifest or the floor file was
// written. It takes and returns the start of the unsealed segments.
func (s *Store) recoverRest(names []string, next origin) (_ origin, err error) {
	if s.past.floor == 0 {
		return next, nil
	}
	oldest := next.number - uint64(s.sealed)
	if slices.Contains(names, path.Base(s.name(oldest, restSuffix))) {
		if err := s.renameRest(oldest); err != nil {
			return next, err
		}
	}
	if s.sealed == 0 {
		next.start, err = s.fileStart(next)
		return next, err
	}
	g := s.segments[0].summary
	if g.start, err = s.fileStart(g.origin()); err != nil || g.start == s.segments[0].start {
		return next, err
	}
	g.start.top = min(g.start.top, g.end.top)
	scan := s.rescanner(&g)
	if err := scan.scanFile(); err != nil {
		return next, err
	}
	if rest := scan.segment; rest.end == g.end {
		rest.table.evict(0)
		s.replaceOldest(rest)
		s.noteScan(rest, scan.scanResult(&rest.summary))
		return next, s.removeDurably(s.name(g.number, indexSuffix))
	}
	return next, nil
}
