package commits

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A keeper has thousands of channels behind one pipeline. If all of them had to be trimmed in the commit that a message waits
// for, that message would wait for many seconds. So on a server, work that nobody waits for gets small commits of its own.
// Such housekeeping is trimming, sealing, deleting files, and storing settings that no caller has asked to see on disk.
// journal/keeper-commits.md has the measurements.

const (
	// housekeepingBatch is how many channels share a commit of housekeeping. A message waits for at most one such commit.
	housekeepingBatch = 8
	// While others wait, housekeeping rests for housekeepingRest times as long as its last commit took. So it gets a quarter
	// of the disk's time, and always ends.
	housekeepingRest = 3
	// commitSpacing is the least time from the start of one commit to that of the next. On a disk that syncs faster, a busy
	// server would otherwise spend a sync on nearly every message.
	commitSpacing = 2 * time.Millisecond
)

// serving is the state of a server's pipeline.
type serving struct {
	server bool
	// housekeeping holds the channels that have only such work, in the order of their turns.
	housekeeping []*Writer
	// housekeepingAt is when it next goes before other work. KeptHouse is true if the last commit was one of it.
	housekeepingAt mono.Time
	keptHouse      bool
	// beganAt is when the last commit did. HeldBack is true if the next waits only for commitSpacing.
	beganAt  mono.Time
	heldBack bool
}

// Serve makes the pipeline a server's.
func (p *Pipeline) Serve() { p.server, p.beganAt = true, mono.LongAgo }

// Running reports whether a commit is, and since when.
func (p *Pipeline) Running() (since mono.Time, running bool) { return p.beganAt, p.running }

// Ready reports whether a commit may begin. If it is only too soon for that, Deadline says when to ask again.
func (p *Pipeline) Ready(now mono.Time) bool {
	tooSoon := p.server && now < p.beganAt.Add(commitSpacing)
	p.heldBack = tooSoon && !p.running && p.HasWork()
	return !p.running && !tooSoon
}

// deferHousekeeping moves the channels that nobody waits for from the queue to the line for housekeeping.
func (p *Pipeline) deferHousekeeping() {
	if !p.server {
		return
	}
	p.queued = slices.DeleteFunc(p.queued, func(w *Writer) bool {
		if w.channel.StoreClosed() || w.isAwaited() {
			return false
		}
		if w.queued = false; !w.deferred {
			w.deferred, p.housekeeping = true, append(p.housekeeping, w)
		}
		return true
	})
}

// takeHousekeeping returns the channels for the next commit, if it is the turn of housekeeping and there is any.
func (p *Pipeline) takeHousekeeping(now mono.Time) (writers []*Writer) {
	if othersWait := len(p.queued) > 0 || len(p.plans) > 0 && !p.Merging(); othersWait && (p.keptHouse || now < p.housekeepingAt) {
		return nil
	}
	for len(p.housekeeping) > 0 && len(writers) < housekeepingBatch {
		w := p.housekeeping[0]
		p.housekeeping[0], p.housekeeping = nil, p.housekeeping[1:]
		// A channel that has had a message meanwhile has its work done in that message's commit.
		if w.deferred = false; !w.queued && !w.channel.StoreClosed() && (w.chores.due() || !w.hasOnlyChores()) {
			writers = append(writers, w)
		}
	}
	return writers
}

// Ended says when the running commit has. A server must call it before Finish.
func (p *Pipeline) Ended(now mono.Time) {
	if p.keptHouse {
		p.housekeepingAt = now.Add(housekeepingRest * now.Sub(p.beganAt))
	}
}

// isAwaited reports whether anybody waits for the channel's next commit.
func (w *Writer) isAwaited() bool {
	return w.store.Awaited() || len(w.waiting) > 0 || w.channel.MemberListNoteDue()
}
