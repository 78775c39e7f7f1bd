package store

import (
	"cmp"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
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
	bodies      []extent
	erasedUnder uint64
	err         error
}

type redactTarget struct {
	// segment is for Finish. The commit reads only the copy in summary.
	segment *segment
	summary summary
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
		if t.summary.records > 0 && (t.certain || t.summary.low < job.erasedUnder || t.indexed && job.inIndex(s, &t.summary)) {
			if job.err = job.copySegment(s, &t); job.err != nil || job.found != nil {
				return
			}
		}
		job.done++
	}
}

// inIndex reports whether an index lists one of the posts, or cannot be read.
func (job *redactJob) inIndex(s *Store, g *summary) (found bool) {
	search := func(a array, at int) error {
		return s.eachRow(g.indexFile(), a, func(row []byte) { found = found || job.redacted[wire.PostID(row[at:])] != nil })
	}
	const hashAt = idSize - wire.HashSize
	bundles, messages, _ := g.arrays()
	err := errors.Join(search(bundles, hashAt), search(messages, hashAt), search(g.postArray(), 0))
	return found || err != nil
}

// copySegment leaves found nil if the segment is whole and needs no copy.
func (job *redactJob) copySegment(s *Store, t *redactTarget) error {
	g, changed := &t.summary, map[int][]byte{}
	erase := func(record int, b *wire.Bundle, _ *skips) {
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
	job.copy = s.name(g.number, logSuffix)
	err = writeSynced(s.fs, temporary(job.copy), func(file disk.File) (err error) {
		for _, d := range found.damaged { // what is left of its text goes too
			if _, mended := changed[d.at.record]; !mended {
				changed[d.at.record] = nil
			}
		}
		to, size := tail{file: file}, *g
		if err = to.appendHeader(g.mark()...); err == nil {
			job.bodies, err = s.copyRecords(&to, job.copy, found.table.records, 0, changed)
		}
		if size.size = to.size; err == nil {
			_, err = file.WriteAt(encodeHeader(nil, size.mark()), 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	// An index with the old offsets would make every later record look damaged.
	return s.removeDurably(s.name(g.number, indexSuffix))
}

// copyRecords appends those of a log from first on to a tail, and returns where their bundles went. Changed gives the new
// bytes of some. If those are nil, the record is damaged and stays so.
func (s *Store) copyRecords(to *tail, name string, records []record, first int, changed map[int][]byte) (bodies []extent, err error) {
	from, err := s.fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer release(from)
	var data []byte
	w, offset := newWindow(from), headerSize(logMarkValues)
	for n, r := range records {
		if n >= first {
			head := slices.Clone(w.at(offset, int64(r.body.offset)-offset))
			raw, _ := w.body(r.body)
			if _, ok := parseFrame(head, offset); !ok || len(raw) < int(r.body.length) {
				return nil, cmp.Or(w.err, ErrDamaged)
			}
			at := to.size + int64(len(data))
			body := moveFrame(head, at, r.body)
			if other, found := changed[n]; other != nil {
				raw, body = other, endFrame(head, at, other)
			} else if found {
				raw = make([]byte, len(raw))
			}
			data, bodies = append(append(data, head...), raw...), append(bodies, body)
		}
		if offset = r.body.end(); len(data) >= windowSize || n == len(records)-1 {
			if err := to.file.Append(data, nil); err != nil {
				return nil, err
			}
			to.size, data = to.size+int64(len(data)), data[:0]
		}
	}
	return bodies, nil
}

// copySideFile leaves out what is damaged, since that may hold the same text and will never be delivered.
func (job *redactJob) copySideFile(s *Store) error {
	file, err := s.fs.Open(job.side)
	if permanent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer release(file)
	var data []byte
	w := newWindow(file)
	for f, start := w.seek(0, w.size); start < w.size; f, start = w.seek(f.body.end(), w.size) {
		head := append(beginFrame(nil), f.meta...)
		b := s.bundleIn(w, f)
		raw, intact := w.body(f.body)
		if b != nil {
			if erased := b.Erase(s.options.Channel, job.redacted.picks); erased != b {
				raw, job.copy = erased.Raw, job.side
			}
		}
		if intact || b != nil {
			endFrame(head, int64(len(data)), raw)
			data = append(append(data, head...), raw...)
		}
	}
	if w.err != nil || job.copy == "" {
		return w.err
	}
	return writeSynced(s.fs, temporary(job.copy), func(file disk.File) error { return file.Append(nil, data) })
}

// renameCopy puts it in the place of its file. A segment's copy first gets the records that were appended during the commit.
func (s *Store) renameCopy(job *redactJob) (err error) {
	if job.side != "" {
		s.remnants.rewind()
		s.namesUnsynced, s.maintenanceDue = true, true
		return s.fs.Rename(temporary(job.copy), job.copy)
	}
	t := &job.targets[job.done]
	g, synced := t.segment, job.bodies[len(job.bodies)-1].end()
	log, wasOpen := tail{size: synced, unsynced: true, fresh: fresh{spoilt: true}}, g.log.file != nil
	if g.records > t.summary.records {
		if log.file, err = s.fs.Open(temporary(job.copy)); err != nil {
			return err
		}
		later, err := s.copyRecords(&log, job.copy, g.table.records, t.summary.records, nil)
		if log.closeFile(); err != nil {
			return err
		}
		job.bodies = append(job.bodies, later...)
	}
	s.dropReadCache()
	g.log.closeFile() // Windows replaces no open file
	if err = s.fs.Rename(temporary(job.copy), job.copy); err == nil {
		s.adoptCopy(job, synced)
		if wasOpen {
			g.log = log
		}
	}
	if wasOpen {
		g.log.file = disk.OpenLater(s.fs, job.copy)
	}
	return err
}

// adoptCopy gives a segment the offsets of its new file.
func (s *Store) adoptCopy(job *redactJob, synced int64) {
	t := &job.targets[job.done]
	g := t.segment
	g.table, g.size = cmp.Or(g.table, job.found.table), job.bodies[len(job.bodies)-1].end()
	g.table.evict(0)
	for n, body := range job.bodies {
		g.table.records[n].body = body
	}
	if g.number == s.durable.number {
		s.durable.size = synced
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
