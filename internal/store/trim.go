package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/remnant"
)

// trimTarget is a sealed segment whose first records are to be trimmed.
type trimTarget struct {
	// segment is for finishTrim. The commit reads only the copy in summary.
	segment *segment
	summary logfile.Summary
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
	room   past.LedgerRoom
	ledger uint64
	// past starts as a copy of the store's, and ends as its successor.
	past      past.Past
	sideFiles []sideFile
	// inPlace is true if each target becomes one of stubs. They need not be sealed then.
	inPlace bool
	stubs   []past.StubFile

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
	var first logfile.Origin
	ids, runs := slices.Clone(job.past.Stubs.Loose), slices.Clone(job.past.Stubs.Runs)
	for _, v := range job.targets {
		lastOwn := -1
		its, grants := cut.Cut{}, past.Grants{}
		found, err := s.rescan(&v.summary, func(record int, b *wire.Bundle, _ *logfile.Skips) {
			if record < v.records {
				its.AddBundle(b)
				grants.Note(b)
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
		if lastOwn >= 0 && found.table.Place(lastOwn, v.summary.Start.Last.Index).Through > job.proven {
			break
		}
		if job.inPlace {
			if err := job.addStub(s, &v, &found, its, grants); err != nil && job.done == 0 {
				return err
			} else if err != nil {
				job.targets = job.targets[:job.done]
				break
			}
		}
		first, runs = v.summary.Next(), appendRuns(runs, &v.summary, &found, v.records)
		top := first.Start.Top
		if v.records < v.summary.Records {
			if job.rest, err = s.writeRest(&v.summary, found.table, v.records); err != nil {
				return err
			}
			first, top = v.summary.Origin(), job.rest.Start.Top
			found.table.Records = found.table.Records[:v.records]
		}
		chains.Merge(its)
		ids, job.past.Floor = append(ids, grants.List(found.table)...), max(job.past.Floor, top+1)
		if found.blind > 0 {
			unread, err := s.unreadIDs(&v.summary, &found)
			if framed.Permanent(err) {
				job.past.Blind(found.blind)
				job.past.Watermark = max(job.past.Watermark, found.blind)
			} else if err != nil {
				return err
			}
			job.past.AddChainless(unread)
			for _, id := range unread { // their posts are forgotten, since the app may never have got their texts
				ids = append(ids, logfile.Listed{ID: id})
			}
		}
		job.done++
	}
	if job.done == 0 {
		return nil
	}
	var sorted []logfile.Listed
	if len(job.sideFiles) > 0 {
		sorted = slices.SortedFunc(slices.Values(ids), func(a, b logfile.Listed) int { return a.ID.Compare(b.ID) })
	}
	for i := range job.sideFiles {
		if err := s.erase(&job.sideFiles[i], sorted); err != nil {
			return err
		}
	}
	if job.inPlace {
		return nil
	}
	return job.record(s, ids, runs, chains, first)
}

// record writes the files that take the place of what is trimmed, and of the stubs.
func (job *trimJob) record(s *Store, ids []logfile.Listed, runs []past.Run, chains cut.Cut, first logfile.Origin) error {
	job.past.Stubs = past.Stubs{}
	if err := job.past.WriteRuns(s.files(), runs); err != nil {
		return err
	}
	if err := job.past.AddLedger(s.files(), job.ledger, ids, job.room); err != nil {
		return err
	}
	if err := job.past.Write(s.files(), chains, first); err != nil || job.rest == nil {
		return err
	}
	return s.commitRest(job.rest.Number)
}

// unreadIDs returns the IDs in the records of g that a scan could not read. It takes them from the records' heads
// if those say enough, and otherwise from the index.
func (s *Store) unreadIDs(g *logfile.Summary, found *scanResult) (ids []wire.ID, err error) {
	damaged := map[int]bool{}
	for _, d := range found.damaged {
		damaged[d.at.record], ids = true, append(ids, d.id)
	}
	if found.whole && len(found.table.Opaque) == 0 {
		return ids, nil
	}
	collect := func(row []byte) {
		if n := int(binary.BigEndian.Uint16(row[paged.IDSize:])); damaged[n] || n >= len(found.table.Records) {
			ids = append(ids, paged.FixedID(row))
		}
	}
	bundles, messages, _ := g.Arrays()
	err = errors.Join(paged.EachRow(s.files(), g.IndexFile(), bundles, collect), paged.EachRow(s.files(), g.IndexFile(), messages, collect))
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
			_ = framed.Remove(s.fs, framed.Temporary(s.name(job.rest.Number, restSuffix))) // Open removes a leftover
		}
		return
	}
	if job.done < len(job.targets) {
		g := job.targets[job.done].segment
		if job.damage == nil {
			s.retention.unproven = g.End.Last.Index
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
	s.retention.trimmedUntil = s.Uptime() - max(0, s.clock.Since(time.Time{}, time.Time{}, job.targets[job.done-1].segment.Newest))
	s.scrubDue, s.maintenanceDue = true, true
	for _, l := range s.past.Ledgers {
		if !job.past.HasLedger(l.Number) {
			s.deleteLater(l.Number, past.LedgerSuffix)
		}
	}
	if !job.inPlace {
		for _, number := range s.past.Stubs.Numbers {
			s.deleteLater(number, past.StubSuffix)
		}
	}
	s.retention.sideHeights = make(map[string]remnant.Heights, len(job.sideFiles))
	for _, f := range job.sideFiles {
		s.retention.sideHeights[f.name] = f.heights
	}
	// A lookup that met a bad ledger during the commit has raised the watermark.
	job.past.Watermark = max(job.past.Watermark, s.past.Watermark)
	s.past, s.reading, s.retention.lastLedger = job.past, recordRef{}, job.ledger
	if job.rest != nil {
		err := s.renameRest(job.rest.Number)
		if err == nil {
			s.replaceOldest(job.rest)
		}
		return err
	}
	if job.inPlace {
		s.retention.unwritten, s.maintenanceDue = job.stubs, true
	} else {
		for _, g := range s.segments[:job.done] {
			s.deleteLater(g.Number, logfile.LogSuffix, logfile.IndexSuffix, restSuffix)
		}
	}
	s.segments, s.sealed = slices.Delete(s.segments, 0, job.done), max(0, s.sealed-job.done)
	s.expireKeys()
	s.forgetDamage(func(at recordRef) bool { return at.segment.Number < s.segments[0].Number })
	return nil
}
