package store

import (
	"errors"

	"kestrel.example/skein/internal/store/outfile"
)

// outboxHoldsTrimmed reports whether the outbox's files may still hold the text of a confirmed message that
// retention has removed from the log. A rewrite is then due, unless a backup is reading them.
func (s *Store) outboxHoldsTrimmed() bool {
	return s.frozen == 0 && s.First().Index > 0 && s.outbox.LowestRemoved > 0 && s.outbox.LowestRemoved <= s.segments[0].Start.Top
}

// planRewrite returns nil if no rewrite is due.
func (s *Store) planRewrite() *outfile.RewriteJob {
	o := &s.outbox
	if s.frozen > 0 || !o.Stale && !s.rewriteFrees() {
		return nil
	}
	since := s.End().Index
	for _, b := range o.Bundles {
		since = min(since, s.indexBefore(b.ID))
	}
	return o.BeginRewrite(since, s.End().Index, s.keyTables.Append(nil))
}

// addRewrite has the commit write the new files beside its own syncs.
func (c *Commit) addRewrite() {
	job := c.rewrite
	if job == nil {
		return
	}
	s := c.store
	if !job.Incomplete {
		c.beside(&job.Err, func() error { return job.Stage(s.files()) })
	}
	c.beside(&job.SpareErr, func() error { return job.WriteSpare(s.files()) })
}

// finishRewrite puts the new files in use. If that or the commit has failed, the old ones stay, and the next commit tries again.
func (s *Store) finishRewrite(job *outfile.RewriteJob, commitErr error) {
	if job == nil {
		return
	}
	err := errors.Join(commitErr, s.failed(job.Err))
	if err == nil && !job.Incomplete {
		err = s.failed(s.outbox.Replace(s.files(), job))
	}
	if s.outbox.EndRewrite(s.files(), job, err); err == nil {
		s.namesUnsynced, s.maintenanceDue = true, true
	}
}

// planErasure returns nil unless a rewrite has failed to get rid of trimmed text.
func (s *Store) planErasure() *outfile.EraseJob {
	if !s.outbox.NoRoom || !s.outboxHoldsTrimmed() {
		return nil
	}
	return s.outbox.BeginErasure(s.segments[0].Start.Top)
}

func (s *Store) finishErasure(job *outfile.EraseJob, commitErr error) {
	if job == nil {
		return
	}
	if s.failed(job.Err) != nil || commitErr != nil {
		job.Left = job.Before
	}
	s.outbox.NoteRemoved(job.Left)
}
