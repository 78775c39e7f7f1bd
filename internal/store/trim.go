package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

// trimTarget is a sealed segment whose first records are to be trimmed.
type trimTarget struct {
	// segment is for finishTrim. The commit reads only the copy in summary.
	segment *segment
	summary summary
	records int
	// heads is the segment's, for a stub.
	heads []wire.ID
	// forced is true if the records go even if some are damaged.
	forced bool
}

// trimJob is the part of a commit that trims. It writes the record of what goes, and then the floor file,
// which makes the change in one step. Readers go on using the files until finishTrim.
type trimJob struct {
	targets []trimTarget
	// proven is Limits.Proven. This node's messages are confirmed under the height unconfirmedFrom.
	proven, unconfirmedFrom uint64
	// room is that for all ledgers, and ledger the number of the first new one.
	room   ledgerRoom
	ledger uint64
	// past starts as a copy of the store's, and ends as its successor.
	past      past
	sideFiles []sideFile
	// inPlace is true if each target becomes one of stubs. They need not be sealed then.
	inPlace bool
	stubs   []stubFile

	// done counts the targets that are trimmed. If that is not all, the next one has damage, or else something
	// of this node's that is not proven.
	done   int
	damage *scanResult
	// rest is what remains of a target that is not trimmed whole.
	rest *segment
	// unscanned is the target, if any, whose reading gave err.
	unscanned *segment
	err       error
}

// run reads only sealed segments, so it may run on any goroutine.
func (job *trimJob) run(s *Store) {
	if job != nil {
		job.err = job.write(s)
	}
}

func (job *trimJob) write(s *Store) error {
	var chains cut.Cut
	var first origin
	ids, runs := slices.Clone(job.past.stubs.loose), slices.Clone(job.past.stubs.runs)
	for _, v := range job.targets {
		lastOwn := -1
		var its cut.Cut
		found, err := s.rescan(&v.summary, func(record int, b *wire.Bundle, _ *skips) {
			if record < v.records {
				its.AddBundle(b)
			}
			if record < v.records && b.Publisher == s.options.Author && (!b.Solo() || b.ID.Height >= job.unconfirmedFrom) {
				lastOwn = record
			}
		})
		if err != nil {
			job.unscanned = v.segment
			return err
		}
		if found.blind > 0 && !v.forced {
			job.damage = &found
			break
		}
		if lastOwn >= 0 && found.table.place(lastOwn, v.summary.start.last.Index).through > job.proven {
			break
		}
		if job.inPlace {
			if err := job.addStub(s, &v, &found, its); err != nil && job.done == 0 {
				return err
			} else if err != nil {
				job.targets = job.targets[:job.done]
				break
			}
		}
		first, runs = v.summary.next(), appendRuns(runs, &v.summary, &found, v.records)
		top := first.start.top
		if v.records < v.summary.records {
			if job.rest, err = s.writeRest(&v.summary, found.table, v.records); err != nil {
				return err
			}
			first, top = v.summary.origin(), job.rest.start.top
			found.table.records = found.table.records[:v.records]
		}
		chains.Merge(its)
		ids, job.past.floor = found.table.appendIDs(ids), max(job.past.floor, top+1)
		if found.blind > 0 {
			unread, err := s.unreadIDs(&v.summary, &found)
			if permanent(err) {
				job.past.blind(found.blind)
				job.past.horizon = max(job.past.horizon, found.blind)
			} else if err != nil {
				return err
			}
			job.past.addChainless(unread)
			for _, id := range unread { // their posts are forgotten, since the app may never have got their texts
				ids = append(ids, trimmedID{id: id})
			}
		}
		job.done++
	}
	if job.done == 0 {
		return nil
	}
	slices.SortFunc(ids, func(a, b trimmedID) int { return a.id.Compare(b.id) })
	for i := range job.sideFiles {
		if err := s.erase(&job.sideFiles[i], ids); err != nil {
			return err
		}
	}
	if job.inPlace {
		return nil
	}
	return job.record(s, ids, runs, chains, first)
}

// record writes the files that take the place of what is trimmed, and of the stubs.
func (job *trimJob) record(s *Store, ids []trimmedID, runs []run, chains cut.Cut, first origin) error {
	job.past.stubs = stubs{}
	if err := s.writeRuns(&job.past, runs); err != nil {
		return err
	}
	if err := s.addLedger(&job.past, job.ledger, ids, job.room); err != nil {
		return err
	}
	if err := s.writePast(&job.past, chains, first); err != nil || job.rest == nil {
		return err
	}
	return s.commitRest(job.rest.number)
}

// unreadIDs returns the IDs in the records of g that a scan could not read. It takes them from the records' heads
// if those say enough, and otherwise from the index.
func (s *Store) unreadIDs(g *summary, found *scanResult) (ids []wire.ID, err error) {
	damaged := map[int]bool{}
	for _, d := range found.damaged {
		damaged[d.at.record], ids = true, append(ids, d.id)
	}
	if found.whole && len(found.table.opaque) == 0 {
		return ids, nil
	}
	collect := func(row []byte) {
		if n := int(binary.BigEndian.Uint16(row[idSize:])); damaged[n] || n >= len(found.table.records) {
			ids = append(ids, fixedID(row))
		}
	}
	bundles, messages, _ := g.arrays()
	err = errors.Join(s.eachRow(g.indexFile(), bundles, collect), s.eachRow(g.indexFile(), messages, collect))
	return ids, err
}

// finishTrim takes on what a commit has trimmed. The next commit deletes the files.
func (s *Store) finishTrim(job *trimJob) {
	if job == nil {
		return
	}
	if job.unscanned != nil {
		_ = s.scanFailed(job.unscanned, job.err)
		return
	}
	if s.failed(job.err) != nil {
		if job.rest != nil {
			_ = remove(s.fs, temporary(s.name(job.rest.number, restSuffix))) // Open removes a leftover
		}
		return
	}
	if job.done < len(job.targets) {
		g := job.targets[job.done].segment
		if job.damage == nil {
			s.retention.unproven = g.end.last.Index
		} else {
			s.noteScan(g, *job.damage)
			g.unmendable = !s.damagedIn(g)
		}
	}
	if job.done > 0 {
		_ = s.failed(s.drop(job))
	}
}

// drop puts the job's record of trimmed history into effect, and removes its segments from the log.
func (s *Store) drop(job *trimJob) error {
	s.closeReadCache()
	s.scrubDue, s.maintenanceDue = true, true
	for _, l := range s.past.ledgers {
		if !job.past.hasLedger(l.number) {
			s.deleteLater(l.number, ledgerSuffix)
		}
	}
	if !job.inPlace {
		for _, number := range s.past.stubs.numbers {
			s.deleteLater(number, stubSuffix)
		}
	}
	s.retention.sideHeights = make(map[string]heightRange, len(job.sideFiles))
	for _, f := range job.sideFiles {
		s.retention.sideHeights[f.name] = f.heights
	}
	// A lookup that met a bad ledger during the commit has raised the horizon.
	job.past.horizon = max(job.past.horizon, s.past.horizon)
	s.past, s.reading, s.retention.lastLedger = job.past, recordRef{}, job.ledger
	if job.rest != nil {
		err := s.renameRest(job.rest.number)
		if err == nil {
			s.replaceOldest(job.rest)
		}
		return err
	}
	if job.inPlace {
		s.retention.unwritten, s.maintenanceDue = job.stubs, true
	} else {
		for _, g := range s.segments[:job.done] {
			s.deleteLater(g.number, logSuffix, indexSuffix, restSuffix)
		}
	}
	s.segments, s.sealed = slices.Delete(s.segments, 0, job.done), max(0, s.sealed-job.done)
	s.expireKeys()
	s.forgetDamage(func(at recordRef) bool { return at.segment.number < s.segments[0].number })
	return nil
}
