package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
)

const (
	// probeName is the file that a commit writes and removes, to see whether the disk works again.
	probeName = "probe"
	// probeBytes is what the largest message takes in the outbox, its spare and the log.
	probeBytes = (framed.Copies + 2) * wire.MaxBundle
)

// Fault returns why a write, a sync or a read has failed, until a probe has found that the disk works again.
func (s *Store) Fault() error {
	if errors.Is(s.unread.err, fs.ErrClosed) { // the log is being cut back
		return s.fault
	}
	return cmp.Or(s.fault, s.unread.err, s.unreadFiles.err)
}

// CheckSettled returns an error while the store is Unsettled. A call that finds its work done must not succeed then.
// A full disk does not count, since the start's syncs have succeeded there.
func (s *Store) CheckSettled() error {
	if !s.unsettled || errors.Is(s.fault, disk.ErrFull) {
		return nil
	}
	return fmt.Errorf("what this start has found is not known to be on the disk: %w", cmp.Or(s.fault, ErrDamaged))
}

// Probe tries the disk, if there is a Fault. It reads at once, and has the next commit write.
func (s *Store) Probe() {
	if s.unread.err != nil {
		s.readAgain()
	}
	if s.fault != nil || s.unread.writeOffDue() || s.unreadFiles.err != nil {
		s.probeDue, s.maintenanceDue = true, true
	}
}

// failed notes the error of a write or a sync, if any, and returns it.
func (s *Store) failed(err error) error {
	if err != nil {
		s.fault, s.commit.probes = err, false
	}
	return err
}

// planProbe has c sync the open files too, since the fault may lie in one of them.
func (s *Store) planProbe(c *Commit) {
	if c.probes, s.probeDue = s.probeDue, false; c.probes {
		log := &s.active().log
		c.probeName, c.settles = s.path(probeName), !s.lost && (log.File == nil || !log.Excess)
		c.settles = c.settles && (!s.unsettled || s.unreplayed() == nil)
		for _, t := range [...]*framed.Tail{log, &s.outbox.Log} {
			if t.File != nil {
				c.syncs = append(c.syncs, t.File)
			}
		}
	}
}

func probe(fsys disk.FS, name string) error {
	err := framed.WriteSynced(fsys, name, func(file disk.File) error {
		if err := file.Append(make([]byte, probeBytes), nil); err != nil {
			return err
		}
		return framed.ReadFull(file, make([]byte, 1), 0)
	})
	return errors.Join(err, framed.Remove(fsys, name))
}

// Bytes returns about how much of the disk the store takes.
func (s *Store) Bytes() int64 {
	return s.LogBytes() + s.outbox.Log.Size + s.outbox.Spare.Size + s.keyTables.Bytes() + s.posts.bytes() + s.PastBytes()
}

// PastBytes returns the part of Bytes that describes what was trimmed.
func (s *Store) PastBytes() int64 { return s.past.LedgerBytes() + s.past.CutBytes() }

// LogBytes returns the part of Bytes that Limits.Bytes is for.
func (s *Store) LogBytes() int64 { return s.segmentsBytes(0) }
