package engine

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// openStored opens the channels of the folder side by side, and sets aside each that fails.
func (n *Node) openStored() error {
	// What cannot be replayed now is read from the journal, and commits try again.
	replayed := folder.StartJournal(n.config.FS, n.config.Journal, n.key) == nil
	ids, err := folder.Channels(n.config.FS)
	if err != nil {
		return err
	}
	// A bad disk must not stop the node. A join tries again, and so does the next start.
	n.device, _ = folder.RenewLine(n.config.FS, ids, *n.config.Rand, n.config.Wall())
	_ = n.device.Save(n.config.FS)
	left, _ := folder.CountLeft(n.config.FS)
	n.budget.left = leftChannels{left, left.Bytes()}
	opened, errs, jobs := make([]folder.Files, len(ids)), make([]error, len(ids)), make([]disk.SyncFunc, len(ids))
	for i, id := range ids {
		options := n.storeOptions()
		options.Synced = n.config.Synced && replayed
		jobs[i] = func() error {
			opened[i], errs[i] = folder.Open(n.config.FS, id, options)
			return nil
		}
	}
	if len(jobs) >= journalFirst {
		jobs = inRuns(jobs)
	}
	_ = disk.SideBySide(n.config.FS, jobs) // each keeps its own error
	if n.config.Opened != nil {
		n.now = n.config.Opened()
	}
	for i, files := range opened {
		if errs[i] != nil {
			n.aside = append(n.aside, Aside{ids[i], files.Settings.Name, errs[i]})
		} else {
			n.resumeChannel(files)
		}
	}
	if len(n.channels) >= journalFirst {
		n.makeJournal()
	}
	return nil
}

// inRuns joins many short jobs into a few long ones, so that the cores need not wait for each other after each.
func inRuns(jobs []disk.SyncFunc) (runs []disk.SyncFunc) {
	const count = 16
	for run := range slices.Chunk(jobs, (len(jobs)+count-1)/count) {
		runs = append(runs, func() (err error) {
			for _, job := range run {
				err = errors.Join(err, job())
			}
			return err
		})
	}
	return runs
}

// journalFirst is the count of channels from which the start makes the journal. Its first commits would be too long without.
const journalFirst = 256

// makeJournal has it sized for commits in which every channel takes a short message, as they may just after a start.
func (n *Node) makeJournal() {
	const steps, shortBatch = 3, 256
	expected := slices.Repeat([]*disk.Batch{{Notes: []disk.Note{{Content: make([]byte, shortBatch)}}}}, len(n.channels))
	for range steps {
		_ = n.config.FS.SyncAll(n.config.Journal.Plan(expected, n.journalLimit)) // commits try again
	}
}

// resumeChannel opens one that the folder was in at the start.
func (n *Node) resumeChannel(files folder.Files) *Channel {
	files.Settings.Restored = files.Settings.Restored || n.config.Journal.Lost()
	return n.openChannel(files)
}
