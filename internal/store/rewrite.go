package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// minGarbage is the least that a rewrite must save, in bytes. It delays two commits, once in 250 sends or so. A disk
	// budget counts the garbage, so more of it would push history out.
	minGarbage = 128 << 10
	// journaledGarbage multiplies that where room is no concern, and those two commits take thrice as long as the others.
	journaledGarbage = 8
	// keysPerEntry keeps an entry of retired keys within a scan's window.
	keysPerEntry = 1000
)

// rewriteJob is the part of a commit that compacts the outbox. Run writes new files under temporary names, while
// the old ones go on taking writes. Finish repeats those writes in the new files and renames them, and the next
// commit syncs the names. Until then the old outbox, too, holds all that is durable.
type rewriteJob struct {
	// entries are the outbox as the commit began, numbered from 1. serials gives each message's new number.
	entries []outboxFrame
	serials map[wire.ID]uint64
	// wrappers follow them in the new files.
	wrappers []outboxFrame
	// oldSerial is the last serial number in the old files at that time, and later holds what was written since.
	oldSerial uint64
	later     []outboxFrame

	since, through uint64
	// lowestRemoved and garbage are the outbox's, in case the old files stay.
	lowestRemoved uint64
	garbage       int64
	// incomplete is true if the old outbox lacks entries. It then takes no writes, and Run replaces it.
	incomplete bool

	// written is how far Run has written the new files.
	written       outboxPoint
	err, spareErr error
}

// outboxHoldsTrimmed reports whether the outbox's files may still hold the text of a confirmed message that
// retention has removed from the log. A rewrite is then due, unless a backup is reading them.
func (s *Store) outboxHoldsTrimmed() bool {
	return s.frozen == 0 && s.First().Index > 0 && s.outbox.lowestRemoved > 0 && s.outbox.lowestRemoved <= s.segments[0].start.top
}

// planRewrite returns nil if no rewrite is due.
func (s *Store) planRewrite() *rewriteJob {
	o := &s.outbox
	if s.frozen > 0 || !o.stale && !s.rewriteFrees() {
		return nil
	}
	job := &rewriteJob{
		serials: make(map[wire.ID]uint64, len(o.bundles)), oldSerial: o.serial,
		since: s.End().Index, through: s.End().Index, lowestRemoved: o.lowestRemoved, garbage: o.garbage, incomplete: o.incomplete,
	}
	for _, b := range o.bundles {
		job.since = min(job.since, s.indexBefore(b.ID))
	}
	indexes := binary.AppendUvarint(binary.AppendUvarint(nil, job.since), job.through)
	job.add(entryHead{kind: kindSince}, s.appendKeyTables(append(indexes, byte(o.strays))))
	for keys := range slices.Chunk(o.retired, keysPerEntry) {
		var rows []byte
		for _, key := range keys {
			rows = o.uses[key].appendRow(rows, key)
		}
		job.add(entryHead{kind: kindKeyRows}, rows)
	}
	for i, b := range o.bundles {
		job.add(entryHead{kind: kindSaved, key: o.notes[i].key}, b.Raw)
		job.serials[b.ID] = uint64(len(job.entries))
	}
	for _, b := range o.wrappers.bundles {
		job.wrappers = append(job.wrappers, wrapperFrame(b))
	}
	job.written.serial = uint64(len(job.entries))
	if o.incomplete {
		o.log.closeFile() // Windows replaces no open file
	}
	o.rewrite, o.stale, o.garbage, o.lowestRemoved = job, false, 0, 0
	return job
}

func (job *rewriteJob) add(h entryHead, body []byte) {
	h.serial = uint64(len(job.entries)) + 1
	job.entries = append(job.entries, outboxFrame{h, body})
}

// renumber returns the serial number in the new files of an entry of the old ones. id is its message, if any.
func (job *rewriteJob) renumber(serial uint64, id wire.ID) uint64 {
	if serial > job.oldSerial {
		return serial - job.oldSerial + uint64(len(job.entries))
	}
	return job.serials[id]
}

// repeat notes a frame of the old files for the new ones, if a rewrite is running. id is the message that it is about.
func (job *rewriteJob) repeat(f outboxFrame, id wire.ID) {
	if job != nil && !job.incomplete {
		f.serial = job.renumber(f.serial, id)
		job.later = append(job.later, f)
	}
}

// addWrites has the commit write the new files beside its own syncs.
func (job *rewriteJob) addWrites(c *Commit) {
	if job == nil {
		return
	}
	s := c.store
	if !job.incomplete {
		c.beside(&job.err, func() error { return writeSynced(s.fs, temporary(s.outboxPath()), job.writeOutbox) })
	}
	c.beside(&job.spareErr, func() error { return job.writeSpare(s) })
}

// run follows the commit's syncs, and replaces an incomplete outbox. The old spare may be the only copy of an entry,
// so it stays until the new name is durable.
func (job *rewriteJob) run(s *Store) {
	if job != nil && job.incomplete {
		job.err = replaceFile(s.fs, s.outboxPath(), job.writeOutbox)
	}
}

func (job *rewriteJob) writeOutbox(file disk.File) (err error) {
	job.written.size, err = job.writeEntries(file, copies)
	return err
}

// writeSpare syncs too, or a power loss could leave the spare's mark without its entries, which would count as lost.
func (job *rewriteJob) writeSpare(s *Store) error {
	return writeSynced(s.fs, temporary(s.path(spareName)), func(file disk.File) (err error) {
		job.written.spare, err = job.writeEntries(file, 1)
		return err
	})
}

// writeEntries fills a new file, and returns its size.
func (job *rewriteJob) writeEntries(file disk.File, times int) (int64, error) {
	t := tail{file: file}
	if err := t.appendHeader(job.written.serial); err != nil {
		return 0, err
	}
	err := t.appendEntries(times, slices.Concat(job.entries, job.wrappers)...)
	return t.size, err
}

// finishRewrite puts the new files in use. If that or the commit has failed, the old ones stay, and the next commit tries again.
func (s *Store) finishRewrite(job *rewriteJob, commitErr error) {
	if job == nil {
		return
	}
	o, log, err := &s.outbox, tail{size: job.written.size}, errors.Join(commitErr, s.failed(job.err))
	if err == nil && !job.incomplete {
		err = s.failed(s.replaceOutbox(job, &log))
	}
	o.rewrite, o.noRoom = nil, errors.Is(err, disk.ErrFull)
	if err != nil {
		o.stale, o.garbage = true, o.garbage+job.garbage
		o.noteRemoved(job.lowestRemoved)
		_ = remove(s.fs, temporary(s.outboxPath())) // Open removes a leftover
		_ = remove(s.fs, temporary(s.path(spareName)))
		return
	}
	for i, b := range o.bundles {
		o.notes[i].serial = job.renumber(o.notes[i].serial, b.ID)
	}
	o.serial, o.durable = job.written.serial+o.serial-job.oldSerial, job.written
	o.log, o.since, o.through, o.incomplete, o.confirmedThrough = log, job.since, job.through, false, 0
	s.replaceSpare(job)
	s.namesUnsynced, s.maintenanceDue = true, true
}

// replaceOutbox adds the later frames to the new outbox, which log describes, and renames it.
func (s *Store) replaceOutbox(job *rewriteJob, log *tail) (err error) {
	name := temporary(s.outboxPath())
	if len(job.later) > 0 {
		if log.file, err = s.fs.Open(name); err != nil {
			return err
		}
		err = log.appendEntries(copies, job.later...)
		log.closeFile()
		if err != nil {
			return err
		}
	}
	s.outbox.log.closeFile() // Windows replaces no open file
	return s.fs.Rename(name, s.outboxPath())
}

// replaceSpare does the same for the spare. After a failure there is none, until the next rewrite.
func (s *Store) replaceSpare(job *rewriteJob) {
	t, name := &s.outbox.spare, s.path(spareName)
	t.close()
	if job.spareErr == nil && s.fs.Rename(temporary(name), name) == nil {
		t.file, _ = s.fs.Open(name)
	}
	if t.file == nil {
		_ = remove(s.fs, temporary(name))
		_ = remove(s.fs, name)
		return
	}
	t.size = job.written.spare
	s.outbox.writeSpare(job.later...)
}
