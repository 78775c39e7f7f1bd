package commits

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Commit syncs what a node has written so far.
type Commit struct {
	fs      disk.FS
	journal disk.Journal
	// chores are the journal's.
	chores  []disk.Syncer
	parts   []part
	task    *Task // or nil
	taskErr error
}

// part is one channel's share of a commit.
type part struct {
	Contents
	writer *Writer
	commit *store.Commit
	// batch, unless nil, is all that the journal must make durable to stand in for the part.
	batch *disk.Batch
	// journaled is true while the journal is taken to do so.
	journaled bool
	// chore, unless nil, runs beside the store's syncs. OfSettings is true if it is a step in writing the settings.
	chore      disk.SyncFunc
	ofSettings bool
	// settings is nil unless they have changed.
	settings *folder.Settings
	waiting  []func(error)
	// heads are those of the log that it covers, if notesHeads.
	heads      []wire.ID
	notesHeads bool

	err, choreErr, settingsErr, memberListErr error
}

// Run does the syncs. It may run on any goroutine. [Pipeline.Finish] acts on its errors.
//
// One sync of the journal covers all the parts that only append, with their notes. The others sync their own files
// beside that, and take a second round for their notes.
func (c *Commit) Run() error {
	var journaled, direct []*part
	var batches []*disk.Batch
	beside := c.chores
	c.eachPart(func(p *part) { p.journaled = p.batch != nil && p.batch.Taken && p.commit.Present() == nil })
	for i := range c.parts {
		part := &c.parts[i]
		if !part.journaled {
			direct = append(direct, part)
			continue
		}
		if journaled, batches = append(journaled, part), append(batches, part.batch); part.commit.HasChores() {
			beside = append(beside, disk.SyncFunc(part.commit.RunChores))
		}
		if part.chore != nil {
			beside = append(beside, disk.SyncFunc(part.runChore))
		}
	}
	var err error
	if len(batches) > 0 {
		beside = slices.Insert(beside, 0, disk.Syncer(disk.SyncFunc(func() error {
			err = c.journal.Write(batches)
			return err
		})))
	}
	errs := []error{c.runParts(direct, beside)}
	first := len(direct)
	for _, part := range journaled {
		if part.journaled = part.batch.Taken; part.journaled {
			part.err = err
		} else {
			direct, part.chore = append(direct, part), nil
		}
	}
	c.eachPart(func(p *part) {
		if p.journaled && p.err == nil {
			p.commit.Journaled()
		}
	})
	errs = append(errs, c.runParts(direct[first:], nil))
	c.writeNotes(slices.DeleteFunc(direct, func(part *part) bool { return part.err != nil }))
	if c.task != nil {
		c.journal.AwaitChores()
		c.taskErr = c.task.Run() // its caller is told
	}
	return errors.Join(errs...)
}

// eachPart is for work that makes system calls and no sync. In a keeper's commit of hundreds of channels, that takes longer than
// the journal's sync, so the cores share it.
func (c *Commit) eachPart(do func(*part)) {
	const shortestRun, mostRuns = 32, 8
	var runs []disk.Syncer
	for run := range slices.Chunk(c.parts, max(shortestRun, (len(c.parts)+mostRuns-1)/mostRuns)) {
		runs = append(runs, disk.SyncFunc(func() error {
			for i := range run {
				do(&run[i])
			}
			return nil
		}))
	}
	_ = c.fs.SyncAll(runs) // none fails
}

// runParts runs them side by side, since channels share no files. But one that borrows the reserve runs alone, or the
// others would take its room.
func (c *Commit) runParts(parts []*part, beside []disk.Syncer) (err error) {
	if len(parts) == 0 {
		return disk.SyncMany(c.fs, beside)
	}
	var together []disk.SyncFunc
	for _, sync := range beside {
		together = append(together, sync.Sync)
	}
	for _, part := range parts {
		if part.commit != nil && part.commit.Borrows() {
			c.journal.AwaitChores()
			err = errors.Join(err, part.run(c.fs))
		} else {
			together = append(together, func() error { return part.run(c.fs) })
		}
	}
	return errors.Join(err, disk.SideBySide(c.fs, together))
}

// run does the store's commit and the chore, and then writes the settings.
func (p *part) run(fs disk.FS) error {
	var err error
	if p.chore == nil {
		err = p.syncStore()
	} else {
		err = fs.SyncAll([]disk.Syncer{disk.SyncFunc(p.syncStore), disk.SyncFunc(p.runChore)})
	}
	if p.settings != nil {
		p.settings.Sent = p.settings.Sent || p.Messages > 0 && p.err == nil
		p.settingsErr = folder.SaveSettings(fs, *p.settings)
		// Otherwise the old note is all that shows the loss.
		p.notesHeads = p.notesHeads && (p.settingsErr == nil || p.settings.Recovery.Cause == "")
	}
	return errors.Join(err, p.settingsErr)
}

func (p *part) runChore() error {
	p.choreErr = p.chore()
	return p.choreErr
}

func (p *part) syncStore() error {
	if p.commit != nil {
		p.err = p.commit.Run()
	}
	return p.err
}

// notes record what the app is about to be told, so that a start can tell a loss from a commit that never ended.
func (p *part) notes() (notes []disk.Note) {
	if p.Messages > 0 {
		notes = append(notes, folder.LastSentNote(p.writer.id, p.LastSent))
	}
	if p.notesHeads {
		notes = append(notes, folder.HeadsNote(p.writer.id, p.heads))
	}
	if p.MemberList != nil {
		notes = append(notes, folder.MemberListNote(p.writer.id, p.MemberList))
	}
	return notes
}

// writeNotes follows the syncs of those parts: a note that got to the disk first would show a loss after any power cut.
// It ignores errors, since what the notes describe is on disk all the same.
func (c *Commit) writeNotes(parts []*part) {
	if len(parts) == 0 {
		return
	}
	batches := make([]*disk.Batch, len(parts))
	for i, p := range parts {
		if batches[i] = (&disk.Batch{Notes: p.notes()}); p.commit != nil {
			batches[i].Releases = p.commit.Synced()
		}
	}
	err := c.journal.Write(batches)
	var syncs []disk.Syncer
	for i, p := range parts {
		if batches[i].Taken && err == nil {
			continue
		}
		if p.Messages > 0 {
			syncs = append(syncs, disk.SyncFunc(func() error { return folder.SaveLastSent(c.fs, p.writer.id, p.LastSent) }))
		}
		if p.notesHeads {
			syncs = append(syncs, disk.SyncFunc(func() error { return folder.SaveHeads(c.fs, p.writer.id, p.heads) }))
		}
		if p.MemberList != nil {
			syncs = append(syncs, disk.SyncFunc(func() error {
				p.memberListErr = folder.SaveMemberListNote(c.fs, p.writer.id, p.MemberList)
				return p.memberListErr
			}))
		}
	}
	_ = disk.SyncMany(c.fs, syncs)
}
