package store

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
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
func (s *Store) writeRest(g *logfile.Summary, t *logfile.Table, first int) (rest *segment, err error) {
	name := s.name(g.Number, restSuffix)
	// What a failed trim has left may lack more than the next floor file records.
	if err := framed.Remove(s.fs, name); err != nil {
		return nil, err
	}
	from, err := s.fs.Open(s.name(g.Number, logfile.LogSuffix))
	if err != nil {
		return nil, err
	}
	defer framed.Release(from)
	last := t.Place(first-1, g.Start.Last.Index)
	start := logfile.State{Last: logfile.PositionOf(last.Through, last.Chain), Chain: last.Chain, Top: g.Start.Top}
	for _, r := range t.Records[:first] {
		start.Top = max(start.Top, r.Contents.ID.Height)
	}
	rest = newSegment(g.Number, start)
	data := make([]byte, framed.HeaderSize(logfile.LogMarkValues), g.Size-last.Body.End()+framed.HeaderSize(logfile.LogMarkValues))
	scan := s.rescanner(g)
	scan.Window, scan.segment = framed.NewWindow(from), rest
	for offset := last.Body.End(); offset < g.Size; {
		h, body, b, _ := scan.record(offset)
		if b == nil {
			return nil, errors.Join(ErrDamaged, scan.Err)
		}
		h.Previous = rest.Arrived
		head := h.Append(framed.Begin(nil))
		rest.add(&h, framed.End(head, int64(len(data)), b.Raw), b)
		data, offset = append(append(data, head...), b.Raw...), body.End()
	}
	rest.table.Evict(0)
	copy(data, framed.EncodeHeader(nil, rest.Mark()))
	return rest, framed.WriteSynced(s.fs, framed.Temporary(name), func(file disk.File) error { return file.Append(nil, data) })
}

// commitRest makes the file that writeRest wrote the one that counts.
func (s *Store) commitRest(number uint64) error {
	name := s.name(number, restSuffix)
	if err := s.fs.Rename(framed.Temporary(name), name); err != nil {
		return err
	}
	return s.fs.SyncDir(s.dir)
}

// renameRest puts a committed rest in place of its segment's files.
func (s *Store) renameRest(number uint64) error {
	s.dropReadCache()
	if err := framed.Remove(s.fs, s.name(number, logfile.IndexSuffix)); err != nil {
		return err
	}
	s.namesUnsynced = true
	return s.fs.Rename(s.name(number, restSuffix), s.name(number, logfile.LogSuffix))
}

// replaceOldest has the next commit write the index of a segment that has lost its front, and then the manifest.
func (s *Store) replaceOldest(rest *segment) {
	g := s.segments[0]
	rest.Oldest, rest.Newest, rest.heads = 0, g.Newest, g.heads
	s.segments[0], s.cachedCut = rest, cachedCut{}
	s.forgetDamage(func(at recordRef) bool { return at.segment == g })
	s.indexDue, s.manifestDue, s.maintenanceDue = true, true, true
}

// fileStart returns where the oldest segment's file starts, if the manifest or the floor file says at.
func (s *Store) fileStart(at logfile.Origin) (logfile.State, error) {
	file, err := s.fs.Open(s.name(at.Number, logfile.LogSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return at.Start, nil
	} else if err != nil {
		return logfile.State{}, err
	}
	defer framed.Release(file)
	w := framed.NewWindow(file)
	w.Size = min(w.Size, framed.HeaderSize(logfile.LogMarkValues)+framed.Fixed+framed.MaxMeta)
	if f, ok := w.Frame(framed.HeaderSize(logfile.LogMarkValues)); ok {
		if h, ok := logfile.ParseRecordHead(f.Meta); ok && h.Before.Index > at.Start.Last.Index {
			return logfile.State{Last: logfile.PositionOf(h.Before.Index, h.Before.Chain), Chain: h.Before.Chain, Top: s.past.Floor - 1}, nil
		}
	}
	return at.Start, w.Err
}

// recoverRest sees whether the oldest segment has lost its front since the manifest or the floor file was
// written. It takes and returns the start of the unsealed segments.
func (s *Store) recoverRest(names []string, next logfile.Origin) (_ logfile.Origin, err error) {
	if s.past.Floor == 0 {
		return next, nil
	}
	oldest := next.Number - uint64(s.sealed)
	if slices.Contains(names, path.Base(s.name(oldest, restSuffix))) {
		if err := s.renameRest(oldest); err != nil {
			return next, err
		}
	}
	if s.sealed == 0 {
		next.Start, err = s.fileStart(next)
		return next, err
	}
	g := s.segments[0].Summary
	if g.Start, err = s.fileStart(g.Origin()); err != nil || g.Start == s.segments[0].Start {
		return next, err
	}
	g.Start.Top = min(g.Start.Top, g.End.Top)
	scan := s.rescanner(&g)
	if err := scan.scanFile(); err != nil {
		return next, err
	}
	if rest := scan.segment; rest.End == g.End {
		rest.table.Evict(0)
		s.replaceOldest(rest)
		s.noteScan(rest, scan.scanResult(&rest.Summary))
		return next, s.files().RemoveDurably(s.name(g.Number, logfile.IndexSuffix))
	}
	return next, nil
}
