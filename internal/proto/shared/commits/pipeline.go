// Package commits gets what a node has written onto its disk, while the node goes on working. Every node runs one pipeline
// for all its channels.
//
// A [Pipeline] runs one [Commit] at a time. That has a part for each channel whose [Writer] has work, and at most one [Task].
// Only [Commit.Run] and the jobs of [Pipeline.NextMerge] sync, and they touch nothing that the node changes meanwhile.
package commits

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/store/disk"
)

// hungAfter is how long a commit may run before it counts as a fault of the disk. Slow flash takes a second or two.
const hungAfter = 10 * time.Second

var errHung = fmt.Errorf("the disk has not finished a sync in %v", hungAfter)

// Task is disk work that belongs to no open channel's part, such as joining or deleting a channel. Tasks take
// their turns in order, one in each commit, so two never work on the same files at once.
type Task struct {
	// Run is called by [Commit.Run], and must touch nothing in the node that changes.
	Run func() error
	// Finish is called by [Pipeline.Finish], with what Run returned.
	Finish func(error)
}

// Pipeline holds the disk work that waits for a node's next commit.
type Pipeline struct {
	fs           disk.FS
	journal      disk.Journal
	journalLimit func() int64

	queued  []*Writer
	plans   []func() *Task
	running bool
	// hungAt is when the running commit counts as hung, and hung is set from then until it ends.
	hungAt mono.Time
	hung   error

	serving
	merging
}

// New returns an idle pipeline. JournalLimit returns the most bytes that the journal may take.
func New(fs disk.FS, journal disk.Journal, journalLimit func() int64) *Pipeline {
	return &Pipeline{fs: fs, journal: journal, journalLimit: journalLimit}
}

// Enqueue has plan called when its turn comes, while no commit is running. It returns its task, or nil if it has none.
func (p *Pipeline) Enqueue(plan func() *Task) { p.plans = append(p.plans, plan) }

// HasTasks reports whether a plan waits for its turn.
func (p *Pipeline) HasTasks() bool { return len(p.plans) > 0 }

// HasWork reports whether a plan or a channel waits for a commit.
func (p *Pipeline) HasWork() bool { return len(p.queued)+len(p.housekeeping)+len(p.plans) > 0 }

// Begin returns the next commit, or nil if there is nothing to do. A task that is not nil goes ahead of the queue.
// The pipeline must be Ready, and for such a task not Merging.
func (p *Pipeline) Begin(now mono.Time, task *Task) *Commit {
	p.deferHousekeeping()
	housekeeping := p.takeHousekeeping(now)
	if p.keptHouse = len(housekeeping) > 0; p.keptHouse {
		return p.begin(now, housekeeping, task)
	}
	for task == nil && len(p.plans) > 0 && !p.Merging() {
		plan := p.plans[0]
		p.plans[0], p.plans = nil, p.plans[1:]
		task = plan()
	}
	if task == nil && len(p.queued) == 0 {
		return nil
	}
	queued := p.queued
	p.queued = nil
	return p.begin(now, queued, task)
}

func (p *Pipeline) begin(now mono.Time, writers []*Writer, task *Task) *Commit {
	commit := &Commit{fs: p.fs, journal: p.journal, task: task, parts: make([]part, 0, len(writers))}
	batches := make([]*disk.Batch, 0, len(writers))
	var idle []*Writer
	for _, w := range writers {
		if w.queued = false; w.channel.StoreClosed() {
			continue
		}
		if w.hasOnlyChores() {
			idle = append(idle, w)
			continue
		}
		part := w.begin(now)
		if commit.parts = append(commit.parts, part); part.batch != nil {
			batches = append(batches, part.batch)
		}
	}
	commit.chores = p.journal.Plan(batches, p.journalLimit)
	commit.addChores(now, idle)
	p.running, p.beganAt, p.hungAt = true, now, now.Add(hungAfter)
	return commit
}

// Finish lets out all that waited for a commit that has run.
func (p *Pipeline) Finish(commit *Commit) {
	p.running, p.hung = false, nil
	for i := range commit.parts {
		commit.parts[i].writer.finish(&commit.parts[i])
	}
	for i := range commit.parts {
		commit.parts[i].writer.channel.BetweenCommits()
		p.listIfMergeDue(commit.parts[i].writer)
	}
	if commit.task != nil {
		commit.task.Finish(commit.taskErr)
	}
}

// Hung returns an error while a commit does not end. That holds up every channel.
func (p *Pipeline) Hung() error { return p.hung }

// Deadline returns when Tick is next due, or else Begin.
func (p *Pipeline) Deadline() mono.Time {
	if p.heldBack {
		return p.beganAt.Add(commitSpacing)
	}
	if !p.running || p.hung != nil {
		return mono.Never
	}
	return p.hungAt
}

// Tick reports whether the running commit has just come to count as hung.
func (p *Pipeline) Tick(now mono.Time) (hung bool) {
	if hung = p.running && p.Deadline() <= now; hung {
		p.hung = errHung
	}
	return hung
}

// SizeJournal makes the journal, with room for commits in which so many channels each take a short message. It syncs.
func (p *Pipeline) SizeJournal(channels int) {
	const steps, shortBatch = 3, 256
	expected := slices.Repeat([]*disk.Batch{{Notes: []disk.Note{{Content: make([]byte, shortBatch)}}}}, channels)
	for range steps {
		_ = p.fs.SyncAll(p.journal.Plan(expected, p.journalLimit)) // commits try again
	}
}

// Close does the channels' last writes, and leaves a folder that needs no replay. One that takes no writes is none the
// worse for keeping its journal. No commit may be running.
func (p *Pipeline) Close(writes []disk.SyncFunc) error {
	p.queued, p.housekeeping, p.mergesDue = nil, nil, nil
	err := disk.SideBySide(p.fs, writes)
	if kept := p.journal.Empty(); !errors.Is(kept, disk.ErrFull) && !disk.RefusesWrites(kept) {
		return errors.Join(err, kept)
	}
	return err
}

// Notify tells all who wait for a write how it has ended.
func Notify(waiting []func(error), err error) {
	for _, done := range waiting {
		done(err)
	}
}
