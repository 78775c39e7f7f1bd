package store

import (
	"errors"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// CutBack ends the log where it is no longer whole, by opening the store anew without its manifest. Open then scans
// the whole log, and keeps what follows the damage as remnants. Positions after the cut are stale.
type CutBack struct {
	fs      disk.FS
	dir     string
	options Options
	// manifest is the file to delete. Log, unless empty, is the file whose record at offset is given up.
	manifest, log string
	offset        int64
	mark          []uint64

	opened *Store
}

// Lost reports whether the log must be cut back: a segment has lost both its index and some of its records, or an
// earlier cut did not finish. Until then Append fails, and so do lookups that may concern the damage.
func (s *Store) Lost() bool { return s.lost }

// BeginCutBack closes the store and forgets all that was not durable, as after a failed commit. If giveUp is among
// Damaged, the log will end before that record at the latest. No commit may be running.
//
// It returns nil and changes nothing during a backup, and while the disk fails, since remnants need room, and a record that cannot
// be read may be whole.
func (s *Store) BeginCutBack(giveUp wire.ID) *CutBack {
	_, closed := s.fs.(disk.Closed)
	if s.frozen > 0 || s.Fault() != nil && !closed {
		return nil
	}
	s.options.Salt = framed.Mix(s.options.Salt, 1) // positions after the cut must not be used again
	c := &CutBack{fs: s.home, dir: s.dir, options: s.options, manifest: s.path(manifestName)}
	if closed {
		return c
	}
	s.rollBack()
	s.outbox.RollBack()
	if i := s.damageOf(giveUp); i >= 0 {
		c.aim(s, s.damaged[i].at)
	}
	s.closeFiles()
	s.lost = true // until Open has worked
	return c
}

// aim notes where a record's head is. If that cannot be read, the scan meets worse damage anyway.
func (c *CutBack) aim(s *Store, at recordRef) {
	c.offset = framed.HeaderSize(logfile.LogMarkValues)
	if at.record > 0 {
		before, err := s.place(at.segment, at.record-1)
		if err != nil {
			return
		}
		c.offset = before.Body.End()
	}
	c.log, c.mark = s.name(at.segment.Number, logfile.LogSuffix), at.segment.Mark()
}

// Run does the disk work. It may run on any goroutine.
func (c *CutBack) Run() error {
	if err := c.fs.Scrub(c.dir); err != nil { // a replay would undo the cut
		return err
	}
	if err := framed.Remove(c.fs, c.manifest); err != nil {
		return err
	}
	if err := c.fs.SyncDir(c.dir); err != nil {
		return err
	}
	err := c.eraseHead()
	if err == nil {
		c.opened, err = Open(c.fs, c.dir, c.options)
	}
	return err
}

// eraseHead makes the record that was given up end the scan. The mark tells the scan that this is no torn write.
func (c *CutBack) eraseHead() error {
	if c.log == "" {
		return nil
	}
	file, err := c.fs.Open(c.log)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer framed.Release(file)
	if _, err := file.WriteAt(framed.EncodeHeader(nil, c.mark), 0); err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, framed.Fixed), c.offset)
	return err
}

// FinishCutBack takes what Run returned. After an error the store stays closed and Lost, until a later cut works.
func (s *Store) FinishCutBack(c *CutBack, err error) {
	if s.failed(err) != nil {
		s.options.Shortened = Shortened // the next Open may find the files repaired
		return
	}
	queued, redaction := s.skipMarkers.Queued, s.redaction.again()
	c.opened.voidTries = s.voidTries
	*s = *c.opened
	s.redaction, s.maintenanceDue = redaction, s.maintenanceDue || redaction.unsure
	for _, w := range queued {
		s.AddSkipMarker(w)
	}
}
