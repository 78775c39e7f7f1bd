package store

import (
	"errors"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/past"
)

// History can be deleted only once its IDs are on record, and that takes room. So a store takes no new record or message
// unless that room is held back, and a commit that deletes history from a full disk borrows it.

const (
	// smallFilesRoom is for the small files that sealing and trimming replace, and for a Reserve's rounding.
	smallFilesRoom = 192 << 10
	// entryRoom is what a trimmed entry adds to the ledger and, if its author is new, to the cut.
	entryRoom = 64
)

// Reserve is room on the disk that a node's stores share.
type Reserve interface {
	// Hold notes how much an owner needs. It fails unless that is held back.
	Hold(owner string, bytes int64) error
	// Owe notes room that an owner is bound to take later. Hold holds back that of all owners besides.
	Owe(owner string, bytes int64)
	// Draw runs a write of about that many bytes, and while that finds the disk full gives up room for it, down to keep bytes.
	Draw(bytes, keep int64, write func() error) error
	// Lend frees the room that is not owed while work runs. It may run on any goroutine.
	Lend(work func() error) error
}

// Reserve returns the one that the store was opened with, or nil.
func (s *Store) Reserve() Reserve { return s.options.Reserve }

// holdRoom fails if the disk is too full to seal a segment and trim it.
func (s *Store) holdRoom() error {
	if s.options.Reserve == nil {
		return nil
	}
	if limit := s.retention.limits.Bytes; s.withinLimit {
		s.withinLimit = s.LogBytes() <= limit+limit/past.TrimSteps // it passes the limit a little before each trim
	} else {
		s.withinLimit = limit > 0 && s.LogBytes() <= limit
	}
	s.oweBacklog(0)
	return s.options.Reserve.Hold(s.dir, s.roomNeeded())
}

// roomNeeded is what the next trim or rewrite may take before it frees anything, whatever limit is set by then.
func (s *Store) roomNeeded() int64 {
	// The last sealed segment stands for the size that the next will reach, so that the need does not swing.
	need := s.roomToTrim(s.segments[0])
	for _, g := range s.segments[max(0, s.sealed-1):] {
		need = max(need, s.roomToTrim(g))
	}
	need += smallFilesRoom + min(s.past.LedgerBytes(), past.MaxRewrite) + s.past.CutBytes()
	if l := &s.retention.limits; l.Bytes == 0 && l.Age == 0 && s.sealed == 0 { // a short log is not worth all that
		need = min(need, s.LogBytes()*3/2)
	}
	return max(need, s.roomToRewrite())
}

// ReleaseRoom gives up the room of a store that is about to be deleted.
func (s *Store) ReleaseRoom() {
	if s.options.Reserve != nil {
		s.options.Reserve.Owe(s.dir, 0)
		_ = s.options.Reserve.Hold(s.dir, 0) // the other stores see for themselves if their room is short
	}
}

// roomToRewrite is what new files of the outbox take once all is confirmed. A small outbox is not worth that.
func (s *Store) roomToRewrite() int64 {
	o := &s.outbox
	return min(smallFilesRoom+(framed.Copies+1)*int64(len(o.Uses)*keyring.RowSize), o.Log.Size)
}

// rewriteFits reports whether the reserve has room for the messages that a rewrite would copy. What is lent for one that
// fails may go to another program.
func (s *Store) rewriteFits() bool {
	var bytes int
	for _, b := range s.outbox.Bundles {
		bytes += (framed.Copies + 1) * len(b.Raw)
	}
	return int64(bytes) <= s.roomNeeded()
}

// rewriteFrees reports whether rewriting the outbox would give a full disk room.
func (s *Store) rewriteFrees() bool {
	least := s.minGarbage
	if s.outbox.Log.Lent && s.retention.limits.Bytes == 0 && !s.starved() {
		least *= outfile.JournaledGarbage
	}
	return s.outboxHoldsTrimmed() || s.frozen == 0 && s.outbox.Garbage >= max(least, s.outbox.Log.Size/2)
}

// roomToTrim is for g's index, its IDs, and the copy of what stays if only its front goes. Once the log has come within
// a byte limit, the room for that copy must not take it over again.
func (s *Store) roomToTrim(g *segment) int64 {
	room := g.Bytes() + roomForIDs(&g.Summary)
	if s.withinLimit && s.LogBytes()+g.Size > s.retention.limits.Bytes {
		room -= g.Size
	}
	return room
}

func roomForIDs(g *logfile.Summary) int64 {
	return entryRoom*int64(g.End.Last.Index-g.Start.Last.Index) + past.TrimmedPostRow*int64(g.Posts)
}

// starved reports whether a commit that deletes history must borrow the reserve.
func (s *Store) starved() bool { return s.options.Reserve != nil && errors.Is(s.fault, disk.ErrFull) }

// noteLoan takes what became of a commit. If one way of trimming has failed, the next commit tries the other.
func (s *Store) noteLoan(c *Commit) {
	failedFor := func(err error) bool { return c.borrows && errors.Is(err, disk.ErrFull) }
	switch r := &s.retention; {
	case c.trim != nil && c.trim.inPlace:
		r.noRoom = c.trim.err == nil && c.trim.done > 0
	case c.trim != nil && failedFor(c.trim.err) || c.seal != nil && failedFor(c.seal.err):
		r.noRoom = true
	case s.fault == nil:
		r.noRoom = false
	}
}

// trimDue reports whether the limits call for a trim, or for sealing a segment so that it can be trimmed.
func (s *Store) trimDue() bool {
	if g := s.segments[0]; s.sealed == 0 {
		return g != s.active() && s.frozen == 0 && s.trimTarget(g, s.sealedBytes()).records > 0
	}
	return s.planTrim() != nil
}
