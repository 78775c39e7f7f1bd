package store

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// Redaction replaces the texts of some messages by their digests, in every file. A pass goes over the segments from the
// oldest on, and has each that holds such a text copied, one in a commit. Records keep their chains, so positions stay valid.

// searchedPerCommit is how many indexes a commit reads for that.
const searchedPerCommit = 8

// redacted gives, for each post, which of its messages lose their texts. A running commit reads it, so it is replaced and never changed.
type redacted map[wire.PostID]func(*wire.Message) bool

func (r redacted) picks(m *wire.Message) bool { pick := r[m.Post()]; return pick != nil && pick(m) }

// redaction is the state of that work.
type redaction struct {
	// pass is what the present pass erases, or nil, and queued is for the next.
	pass, queued redacted
	// next and last are the numbers of the segments that it has yet to search.
	next, last uint64
	// repeatsUnder is above the messages that a later record may repeat whole, which its index would not show.
	repeatsUnder uint64
	// sideFiles are those that it has yet to search.
	sideFiles []sideFile
	// mends holds bundles for damaged records that they do not fit, since they have come with texts erased.
	mends map[recordRef]*wire.Bundle
	// unsure is true from a call of Redact until no file, old or new, can have its texts.
	unsure bool
	// blocked is true while the pass waits for the disk, or for a segment to be mended.
	blocked bool
	// stoppedAt is the record whose head it has mended last. A scan that stops there again is not repeated at once.
	stoppedAt recordRef
}

// Redact has later commits erase the texts of the messages with those posts that pick is true of. Pick may be called on
// any goroutine. The caller must append no such text from now on, and call again after a start unless Redacting had ended.
func (s *Store) Redact(posts []wire.PostID, pick func(*wire.Message) bool) {
	r := &s.redaction
	if r.queued == nil {
		r.queued = redacted{}
	}
	for _, post := range posts {
		if earlier := r.queued[post]; earlier != nil {
			r.queued[post] = func(m *wire.Message) bool { return earlier(m) || pick(m) }
		} else {
			r.queued[post] = pick
		}
	}
	r.unsure, s.maintenanceDue = true, true
}

// Redacting reports whether a file may still hold a text that Redact has named.
func (s *Store) Redacting() bool { return s.redaction.unsure }

// mendByCopy has a commit copy a segment, with b in the place of a damaged record.
func (s *Store) mendByCopy(at recordRef, b *wire.Bundle) {
	if s.redaction.mends == nil {
		s.redaction.mends = map[recordRef]*wire.Bundle{}
	}
	s.redaction.mends[at], s.maintenanceDue = b, true
}

// again returns the state in which a store that was opened anew does all that is unfinished.
func (r *redaction) again() redaction {
	if !r.unsure {
		return redaction{}
	}
	all := redacted{}
	maps.Copy(all, r.pass)
	maps.Copy(all, r.queued)
	return redaction{queued: all, unsure: true}
}

// beginPass begins one if that is due. It erases what the outbox has in memory, and has its files rewritten.
func (s *Store) beginPass() {
	r, o := &s.redaction, &s.outbox
	if r.pass != nil || r.queued == nil || s.frozen > 0 {
		return
	}
	r.pass, r.queued, r.sideFiles = r.queued, nil, s.sideFiles()
	r.next, r.last, r.repeatsUnder = s.segments[0].Number, s.active().Number, s.segments[0].Start.Top+1
	o.Bundles, o.Wrappers.Bundles, o.Wrappers.Bytes = s.erasedAll(o.Bundles), s.erasedAll(o.Wrappers.Bundles), 0
	for _, b := range o.Wrappers.Bundles {
		o.Wrappers.Bytes += len(b.Raw)
	}
	o.Stale, s.scrubDue, s.partial = o.Stale || o.Log.Size > 0, true, partial{}
}

func (s *Store) erasedAll(bundles []*wire.Bundle) (erased []*wire.Bundle) {
	for _, b := range bundles {
		erased = append(erased, b.Erase(s.options.Channel, s.redaction.pass.picks))
	}
	return erased
}

// planRedaction returns nil if there is nothing to do for now.
func (s *Store) planRedaction() *redactJob {
	r := &s.redaction
	maps.DeleteFunc(r.mends, func(at recordRef, _ *wire.Bundle) bool { return s.damageAt(at) < 0 })
	if r.pass == nil && len(r.mends) == 0 || s.frozen > 0 || s.lost {
		return nil
	}
	job := &redactJob{redacted: r.pass}
	for _, g := range s.segments {
		target := redactTarget{segment: g, summary: g.Summary, mends: map[int]*wire.Bundle{}}
		for at, b := range r.mends {
			if at.segment == g {
				target.mends[at.record] = b
			}
		}
		if len(target.mends) > 0 {
			target.certain = true
			return &redactJob{redacted: r.pass, targets: []redactTarget{target}, mending: true}
		}
		if r.pass != nil && r.next <= g.Number && g.Number <= r.last && len(job.targets) < searchedPerCommit {
			target.indexed = g.table == nil
			target.certain = g.Low < r.repeatsUnder || g.table != nil && r.pass.mayBeIn(g.table)
			job.targets = append(job.targets, target)
		}
	}
	if len(job.targets) == 0 && len(r.sideFiles) > 0 {
		job.side = r.sideFiles[0].name
	}
	return job
}

// mayBeIn reports whether a record has one of those posts, or is damaged and may have.
func (r redacted) mayBeIn(t *logfile.Table) bool {
	named := func(id wire.ID) bool { return r[id.Hash] != nil }
	return len(t.Opaque)+len(t.Hinted) > 0 || slices.ContainsFunc(t.Records, func(rec logfile.Record) bool {
		c := rec.Contents
		return named(c.ID) || slices.ContainsFunc(c.Messages, named) || slices.ContainsFunc(c.Posts, func(p wire.PostID) bool { return r[p] != nil })
	})
}

// finishRedaction puts a commit's copy in use, if it has made one. After a failure a later commit tries again.
func (s *Store) finishRedaction(job *redactJob) {
	r := &s.redaction
	if r.blocked = job != nil && !s.takeCopy(job); r.blocked {
		return
	}
	if r.pass != nil && max(r.next, s.segments[0].Number) > min(r.last, s.active().Number) && len(r.sideFiles) == 0 {
		r.pass = nil
	}
	busy := r.pass != nil || r.queued != nil
	r.unsure = r.unsure && (busy || s.outbox.Stale || s.namesUnsynced || s.scrubDue || len(s.obsolete)+len(s.retention.unwritten) > 0)
	s.maintenanceDue = s.maintenanceDue || (r.unsure || len(r.mends) > 0) && s.frozen == 0 && s.fault == nil && !s.lost
}

// takeCopy reports whether the job has done all its work.
func (s *Store) takeCopy(job *redactJob) bool {
	r := &s.redaction
	if job.err == nil && job.copy != "" {
		job.err = s.renameCopy(job)
	}
	if job.err != nil && job.copy != "" {
		_ = framed.Remove(s.fs, framed.Temporary(job.copy)) // Open removes a leftover
	}
	if job.found != nil {
		g := job.targets[job.done].segment
		if s.noteScan(g, *job.found); !job.found.whole {
			job.err = s.mendHead(recordRef{g, len(job.found.table.Records)})
		}
	}
	if job.err == nil && job.found != nil && job.found.whole {
		job.done++
	}
	if job.done > 0 && !job.mending {
		r.next, r.repeatsUnder = job.targets[job.done-1].summary.Number+1, max(r.repeatsUnder, job.erasedUnder)
	}
	if job.err == nil && job.mending && (job.found == nil || job.found.whole) { // a record that is still damaged is fetched again
		maps.DeleteFunc(r.mends, func(at recordRef, _ *wire.Bundle) bool {
			return at.segment == job.targets[0].segment && job.targets[0].mends[at.record] != nil
		})
	}
	if job.err == nil && job.side != "" {
		r.sideFiles = r.sideFiles[1:]
	}
	return s.failed(job.err) == nil && (job.found == nil || job.found.whole)
}

// mendHead is for the record at which a scan has stopped. No read needs its head, so nothing else would find that damage.
// If its bundle is damaged too, that must come first.
func (s *Store) mendHead(at recordRef) error {
	if at.record >= at.segment.Records {
		return nil
	}
	b := s.redaction.mends[at]
	if b == nil {
		b, _ = s.load(at) // which notes the damage
	}
	if b == nil {
		return nil
	}
	file, err := s.fs.Open(s.name(at.segment.Number, logfile.LogSuffix))
	if err != nil {
		return err
	}
	defer framed.Release(file)
	if err := s.rewriteHead(file, at, b); err != nil {
		return err
	}
	s.maintenanceDue, s.redaction.stoppedAt = s.maintenanceDue || s.redaction.stoppedAt != at, at
	return nil
}
