package store

import (
	"cmp"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// redactJob is the part of a commit that searches some segments, or one side file, and copies the first that has a text to
// erase. Finish renames the copy, and the next commit syncs the name. Until then the old file, too, holds all that is durable.
type redactJob struct {
	redacted redacted
	targets  []redactTarget
	side     string
	// mending is true if the one target is not the pass's next, but has records to mend.
	mending bool

	// done counts the targets that need no copy. If found is not nil, it is the scan of the next.
	done  int
	found *scanResult
	// copy, unless empty, is the file that has one. Bodies says where its records' bundles are, if it is a segment.
	copy        string
	bodies      []framed.Extent
	erasedUnder uint64
	err         error
}

type redactTarget struct {
	// segment is for Finish. The commit reads only the copy in summary.
	segment *segment
	summary logfile.Summary
	// Its log is read if certain, or if it is indexed and the index lists a post.
	certain, indexed bool
	mends            map[int]*wire.Bundle
}

// run reads only what the commit has synced, so it may run on any goroutine.
func (job *redactJob) run(s *Store) {
	if job == nil {
		return
	}
	if job.side != "" {
		job.err = job.copySideFile(s)
	}
	for _, t := range job.targets {
		if t.summary.Records > 0 && (t.certain || t.summary.Low < job.erasedUnder || t.indexed && job.inIndex(s, &t.summary)) {
			if job.err = job.copySegment(s, &t); job.err != nil || job.found != nil {
				return
			}
		}
		job.done++
	}
}

// inIndex reports whether an index lists one of the posts, or cannot be read.
func (job *redactJob) inIndex(s *Store, g *logfile.Summary) (found bool) {
	search := func(a paged.Array, at int) error {
		return paged.EachRow(s.files(), g.IndexFile(), a, func(row []byte) { found = found || job.redacted[wire.PostID(row[at:])] != nil })
	}
	const hashAt = paged.IDSize - wire.HashSize
	bundles, messages, _ := g.Arrays()
	err := errors.Join(search(bundles, hashAt), search(messages, hashAt), search(g.PostArray(), 0))
	return found || err != nil
}

// copySegment leaves found nil if the segment is whole and needs no copy.
func (job *redactJob) copySegment(s *Store, t *redactTarget) error {
	g, changed := &t.summary, map[int][]byte{}
	erase := func(record int, b *wire.Bundle, _ *logfile.Skips) {
		for i := range b.Messages { // also one that an interrupted pass has erased, since its repeats may not be
			if m := &b.Messages[i]; job.redacted[m.Post()] != nil {
				job.erasedUnder = max(job.erasedUnder, m.ID.Height+1)
			}
		}
		if erased := b.Erase(s.options.Channel, job.redacted.picks); erased != b || t.mends[record] == b {
			changed[record] = erased.Raw
		}
	}
	found, err := s.rescan(g, erase)
	for _, d := range found.damaged {
		if n := d.at.record; t.mends[n] != nil {
			erase(n, t.mends[n], nil)
		}
	}
	if err != nil || found.whole && len(changed)+len(found.damaged) == 0 {
		return err
	}
	if job.found = &found; !found.whole { // it must be mended first
		return nil
	}
	job.copy = s.name(g.Number, logfile.LogSuffix)
	err = framed.WriteSynced(s.fs, framed.Temporary(job.copy), func(file disk.File) (err error) {
		for _, d := range found.damaged { // what is left of its text goes too
			if _, mended := changed[d.at.record]; !mended {
				changed[d.at.record] = nil
			}
		}
		to, size := framed.Tail{File: file}, *g
		if err = to.AppendHeader(g.Mark()...); err == nil {
			job.bodies, err = s.copyRecords(&to, job.copy, found.table.Records, 0, changed)
		}
		if size.Size = to.Size; err == nil {
			_, err = file.WriteAt(framed.EncodeHeader(nil, size.Mark()), 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	// An index with the old offsets would make every later record look damaged.
	return s.files().RemoveDurably(s.name(g.Number, logfile.IndexSuffix))
}

// copyRecords appends those of a log from first on to a tail, and returns where their bundles went. Changed gives the new
// bytes of some. If those are nil, the record is damaged and stays so.
func (s *Store) copyRecords(to *framed.Tail, name string, records []logfile.Record, first int, changed map[int][]byte) (bodies []framed.Extent, err error) {
	from, err := s.fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer framed.Release(from)
	var data []byte
	w, offset := framed.NewWindow(from), framed.HeaderSize(logfile.LogMarkValues)
	for n, r := range records {
		if n >= first {
			head := slices.Clone(w.At(offset, int64(r.Body.Offset)-offset))
			raw, _ := w.Body(r.Body)
			if _, ok := framed.Parse(head, offset); !ok || len(raw) < int(r.Body.Length) {
				return nil, cmp.Or(w.Err, ErrDamaged)
			}
			at := to.Size + int64(len(data))
			body := framed.Move(head, at, r.Body)
			if other, found := changed[n]; other != nil {
				raw, body = other, framed.End(head, at, other)
			} else if found {
				raw = make([]byte, len(raw))
			}
			data, bodies = append(append(data, head...), raw...), append(bodies, body)
		}
		if offset = r.Body.End(); len(data) >= framed.WindowSize || n == len(records)-1 {
			if err := to.File.Append(data, nil); err != nil {
				return nil, err
			}
			to.Size, data = to.Size+int64(len(data)), data[:0]
		}
	}
	return bodies, nil
}

// copySideFile leaves out what is damaged, since that may hold the same text and will never be delivered.
func (job *redactJob) copySideFile(s *Store) error {
	file, err := s.fs.Open(job.side)
	if framed.Permanent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer framed.Release(file)
	var data []byte
	w := framed.NewWindow(file)
	for f, start := w.Next(0, w.Size); start < w.Size; f, start = w.Next(f.Body.End(), w.Size) {
		head := append(framed.Begin(nil), f.Meta...)
		b := s.bundleIn(w, f)
		raw, intact := w.Body(f.Body)
		if b != nil {
			if erased := b.Erase(s.options.Channel, job.redacted.picks); erased != b {
				raw, job.copy = erased.Raw, job.side
			}
		}
		if intact || b != nil {
			framed.End(head, int64(len(data)), raw)
			data = append(append(data, head...), raw...)
		}
	}
	if w.Err != nil || job.copy == "" {
		return w.Err
	}
	return framed.WriteSynced(s.fs, framed.Temporary(job.copy), func(file disk.File) error { return file.Append(nil, data) })
}

// renameCopy puts it in the place of its file. A segment's copy first gets the records that were appended during the commit.
func (s *Store) renameCopy(job *redactJob) (err error) {
	if job.side != "" {
		s.remnants.Rewind()
		s.namesUnsynced, s.maintenanceDue = true, true
		return s.fs.Rename(framed.Temporary(job.copy), job.copy)
	}
	t := &job.targets[job.done]
	g, synced := t.segment, job.bodies[len(job.bodies)-1].End()
	log, wasOpen := framed.Tail{Size: synced, Unsynced: true, Fresh: framed.Fresh{Spoilt: true}}, g.log.File != nil
	if g.Records > t.summary.Records {
		if log.File, err = s.fs.Open(framed.Temporary(job.copy)); err != nil {
			return err
		}
		later, err := s.copyRecords(&log, job.copy, g.table.Records, t.summary.Records, nil)
		if log.CloseFile(); err != nil {
			return err
		}
		job.bodies = append(job.bodies, later...)
	}
	s.dropReadCache()
	g.log.CloseFile() // Windows replaces no open file
	if err = s.fs.Rename(framed.Temporary(job.copy), job.copy); err == nil {
		s.adoptCopy(job, synced)
		if wasOpen {
			g.log = log
		}
	}
	if wasOpen {
		g.log.File = disk.OpenLater(s.fs, job.copy)
	}
	return err
}

// adoptCopy gives a segment the offsets of its new file.
func (s *Store) adoptCopy(job *redactJob, synced int64) {
	t := &job.targets[job.done]
	g := t.segment
	g.table, g.Size = cmp.Or(g.table, job.found.table), job.bodies[len(job.bodies)-1].End()
	g.table.Evict(0)
	for n, body := range job.bodies {
		g.table.Records[n].Body = body
	}
	if g.Number == s.durable.Number {
		s.durable.Size = synced
	} else {
		s.indexDue, s.manifestDue = true, true
	}
	s.namesUnsynced, s.maintenanceDue = true, true
	job.found.damaged = slices.DeleteFunc(job.found.damaged, func(d damage) bool {
		b := t.mends[d.at.record]
		if at := (recordRef{g, d.at.record}); b != nil {
			s.clearDamage(at, b)
			s.mended = append(s.mended, damage{at, d.id})
		}
		return b != nil
	})
}
