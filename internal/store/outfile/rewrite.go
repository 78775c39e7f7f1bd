package outfile

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
)

const (
	// MinGarbage is the least that a rewrite must save, in bytes. It delays two commits, once in 250 sends or so. A disk
	// budget counts the garbage, so more of it would push history out.
	MinGarbage = 128 << 10
	// JournaledGarbage multiplies that where room is no concern, and those two commits take thrice as long as the others.
	JournaledGarbage = 8
	// KeysPerEntry keeps an entry of retired keys within a scan's window.
	KeysPerEntry = 1000
)

// RewriteJob is the part of a commit that compacts the outbox. Run writes new files under temporary names, while
// the old ones go on taking writes. Finish repeats those writes in the new files and renames them, and the next
// commit syncs the names. Until then the old outbox, too, holds all that is durable.
type RewriteJob struct {
	// entries are the outbox as the commit began, numbered from 1. serials gives each message's new number.
	entries []Frame
	serials map[wire.ID]uint64
	// wrappers follow them in the new files.
	wrappers []Frame
	// oldSerial is the last serial number in the old files at that time, and later holds what was written since.
	oldSerial uint64
	later     []Frame

	since, through uint64
	// lowestRemoved and garbage are the outbox's, in case the old files stay.
	lowestRemoved uint64
	garbage       int64
	// Incomplete is true if the old outbox lacks entries. It then takes no writes, and Run replaces it.
	Incomplete bool

	// written is how far Run has written the new files.
	written Point
	// log describes the new outbox, which is closed.
	log           framed.Tail
	Err, SpareErr error
}

// BeginRewrite returns the job, given the new Since and Through and the list of key tables.
func (o *Outbox) BeginRewrite(since, through uint64, keyTables []byte) *RewriteJob {
	job := &RewriteJob{
		serials: make(map[wire.ID]uint64, len(o.Bundles)), oldSerial: o.Serial,
		since: since, through: through, lowestRemoved: o.LowestRemoved, garbage: o.Garbage, Incomplete: o.Incomplete,
	}
	indexes := binary.AppendUvarint(binary.AppendUvarint(nil, job.since), job.through)
	job.add(EntryHead{Kind: kindSince}, append(append(indexes, byte(o.Strays)), keyTables...))
	for keys := range slices.Chunk(o.Retired, KeysPerEntry) {
		var rows []byte
		for _, key := range keys {
			rows = o.Uses[key].AppendRow(rows, key)
		}
		job.add(EntryHead{Kind: KindKeyRows}, rows)
	}
	for i, b := range o.Bundles {
		job.add(EntryHead{Kind: KindSaved, Key: o.Notes[i].Key}, b.Raw)
		job.serials[b.ID] = uint64(len(job.entries))
	}
	for _, b := range o.Wrappers.Bundles {
		job.wrappers = append(job.wrappers, WrapperFrame(b))
	}
	job.written.Serial = uint64(len(job.entries))
	if o.Incomplete {
		o.Log.CloseFile() // Windows replaces no open file
	}
	o.Rewrite, o.Stale, o.Garbage, o.LowestRemoved = job, false, 0, 0
	return job
}

func (job *RewriteJob) add(h EntryHead, body []byte) {
	h.Serial = uint64(len(job.entries)) + 1
	job.entries = append(job.entries, Frame{h, body})
}

// renumber returns the serial number in the new files of an entry of the old ones. id is its message, if any.
func (job *RewriteJob) renumber(serial uint64, id wire.ID) uint64 {
	if serial > job.oldSerial {
		return serial - job.oldSerial + uint64(len(job.entries))
	}
	return job.serials[id]
}

// Repeat notes a frame of the old files for the new ones, if a rewrite is running. id is the message that it is about.
func (job *RewriteJob) Repeat(f Frame, id wire.ID) {
	if job != nil && !job.Incomplete {
		f.Serial = job.renumber(f.Serial, id)
		job.later = append(job.later, f)
	}
}

// Stage writes the new outbox under its temporary name.
func (job *RewriteJob) Stage(d framed.Dir) error {
	return framed.WriteSynced(d.FS, framed.Temporary(d.Join(Name)), job.writeOutbox)
}

// Run follows the commit's syncs, and replaces an incomplete outbox. The old spare may be the only copy of an entry,
// so it stays until the new name is durable.
func (job *RewriteJob) Run(d framed.Dir) {
	if job != nil && job.Incomplete {
		job.Err = framed.ReplaceFile(d.FS, d.Join(Name), job.writeOutbox)
	}
}

func (job *RewriteJob) writeOutbox(file disk.File) (err error) {
	job.written.Size, err = job.writeEntries(file, framed.Copies)
	job.log = framed.Tail{Size: job.written.Size}
	return err
}

// WriteSpare syncs too, or a power loss could leave the spare's mark without its entries, which would count as lost.
func (job *RewriteJob) WriteSpare(d framed.Dir) error {
	return framed.WriteSynced(d.FS, framed.Temporary(d.Join(SpareName)), func(file disk.File) (err error) {
		job.written.Spare, err = job.writeEntries(file, 1)
		return err
	})
}

// writeEntries fills a new file, and returns its size.
func (job *RewriteJob) writeEntries(file disk.File, times int) (int64, error) {
	t := framed.Tail{File: file}
	if err := t.AppendHeader(job.written.Serial); err != nil {
		return 0, err
	}
	err := AppendEntries(&t, times, slices.Concat(job.entries, job.wrappers)...)
	return t.Size, err
}

// EndRewrite puts the new files in use, unless err says why the old ones stay.
func (o *Outbox) EndRewrite(d framed.Dir, job *RewriteJob, err error) {
	o.Rewrite, o.NoRoom = nil, errors.Is(err, disk.ErrFull)
	if err != nil {
		o.Stale, o.Garbage = true, o.Garbage+job.garbage
		o.NoteRemoved(job.lowestRemoved)
		_ = framed.Remove(d.FS, framed.Temporary(d.Join(Name))) // Open removes a leftover
		_ = framed.Remove(d.FS, framed.Temporary(d.Join(SpareName)))
		return
	}
	for i, b := range o.Bundles {
		o.Notes[i].Serial = job.renumber(o.Notes[i].Serial, b.ID)
	}
	o.Serial, o.Durable = job.written.Serial+o.Serial-job.oldSerial, job.written
	o.Log, o.Since, o.Through, o.Incomplete, o.confirmedThrough = job.log, job.since, job.through, false, 0
	o.replaceSpare(d, job)
}

// Replace adds the later frames to the new outbox, and renames it.
func (o *Outbox) Replace(d framed.Dir, job *RewriteJob) (err error) {
	log, name := &job.log, framed.Temporary(d.Join(Name))
	if len(job.later) > 0 {
		if log.File, err = d.FS.Open(name); err != nil {
			return err
		}
		err = AppendEntries(log, framed.Copies, job.later...)
		log.CloseFile()
		if err != nil {
			return err
		}
	}
	o.Log.CloseFile() // Windows replaces no open file
	return d.FS.Rename(name, d.Join(Name))
}

// replaceSpare does the same for the spare. After a failure there is none, until the next rewrite.
func (o *Outbox) replaceSpare(d framed.Dir, job *RewriteJob) {
	t, name := &o.Spare, d.Join(SpareName)
	t.Close()
	if job.SpareErr == nil && d.FS.Rename(framed.Temporary(name), name) == nil {
		t.File, _ = d.FS.Open(name)
	}
	if t.File == nil {
		_ = framed.Remove(d.FS, framed.Temporary(name))
		_ = framed.Remove(d.FS, name)
		return
	}
	t.Size = job.written.Spare
	o.WriteSpare(job.later...)
}
