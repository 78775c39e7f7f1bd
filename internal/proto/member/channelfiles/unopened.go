package channelfiles

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// Opening a channel reads its newest segment, so the time to open thousands grows with what they hold. A keeper therefore starts with
// none open. Jobs open them all while it runs, and first those that somebody asks for. journal/keeper-restart.md has the measurements.

const (
	// A job opens up to backgroundBatch channels, and the node then takes them in one step. Only backgroundJobs run at once:
	// more would take the cores from those steps, and from the calls that the keeper is already serving.
	backgroundBatch, backgroundJobs = 32, 3
	// A channel that is asked for gets a job of its own, of which urgentJobs run beside the others.
	urgentJobs = 32
	// hungAfter is how long a job may run before the disk is called failing.
	hungAfter = 10 * time.Second
)

// unopened holds the channels that a start has left for later.
type unopened struct {
	// waiting holds those that no job has taken. Order and urgent list them, and some that have been taken.
	waiting       map[wire.ChannelID]bool
	order, urgent []wire.ChannelID
	// running holds the others, with the time at which their job began.
	running map[*Opening]mono.Time
	// background and hastened count the running jobs of each kind. Width bounds the former.
	background, hastened, width int
	// replayed is true if the start has made the journal durable, and settled once a job has done that for all files.
	replayed, settled bool
	files             folder.Listing
	jobs              *offload.Queue
	done              Opened
}

// Opened takes each channel that a start has left for later. Its error, if it has one, keeps the channel set aside.
type Opened struct {
	// Check may refuse a channel whose files are good.
	Check func(*folder.Settings) error
	// Done gets the files of the channels that are open, and the IDs of those that are set aside.
	Done func(now mono.Time, opened []folder.Files, aside []wire.ChannelID)
}

func (f *Folder) leaveUnopened(ids []wire.ChannelID, replayed bool) (err error) {
	u := &f.unopened
	u.order, u.replayed, u.waiting, u.running = ids, replayed, map[wire.ChannelID]bool{}, map[*Opening]mono.Time{}
	for _, id := range ids {
		u.waiting[id] = true
	}
	u.files, err = folder.ListChannelFiles(f.config.FS)
	return err
}

// Unopened returns the channels that wait for OpenRest.
func (f *Folder) Unopened() []wire.ChannelID { return slices.Clone(f.unopened.order) }

// UnopenedCount returns how many have yet to be opened or set aside.
func (f *Folder) UnopenedCount() int { return len(f.unopened.waiting) + len(f.unopened.running) }

// OpeningFor returns for how long the oldest job has run, or 0 if none is running.
func (f *Folder) OpeningFor(now mono.Time) time.Duration {
	return now.Sub(slices.Min(slices.AppendSeq([]mono.Time{now}, maps.Values(f.unopened.running))))
}

// OpeningFault returns an error while a job hangs. It cannot tell at which of the job's channels.
func (f *Folder) OpeningFault(now mono.Time) error {
	var held []string
	for o, since := range f.unopened.running {
		if now.Sub(since) >= hungAfter {
			held = append(held, o.id.String())
		}
	}
	if len(held) == 0 {
		return nil
	}
	return fmt.Errorf("the disk does not answer: it has held up the opening of %d channels for over %v, from %s to %s", len(held), hungAfter, slices.Min(held), slices.Max(held))
}

// OpenRest begins to open them. A further job syncs the whole folder. That waits for all other programs' writes to the volume,
// so nothing waits for it. Until it has ended each channel has its own files synced, which is dear, and so only one job runs in the background.
func (f *Folder) OpenRest(now mono.Time, jobs *offload.Queue, done Opened) {
	u := &f.unopened
	if u.jobs, u.done, u.width = jobs, done, 1; len(u.waiting) == 0 {
		return
	}
	var err error
	jobs.Start(offload.Job{Waits: true, Run: func() { err = folder.Settle(f.config.FS) }, Done: func(now mono.Time) {
		u.settled, u.width = err == nil, backgroundJobs
		f.startOpenings(now)
	}})
	f.startOpenings(now)
}

// Hasten has a channel opened next, if it still waits.
func (f *Folder) Hasten(now mono.Time, id wire.ChannelID) {
	if u := &f.unopened; u.waiting[id] && !slices.Contains(u.urgent, id) {
		u.urgent = append(u.urgent, id)
		f.startOpenings(now)
	}
}

func (f *Folder) startOpenings(now mono.Time) {
	u := &f.unopened
	for u.hastened < urgentJobs && len(u.urgent) > 0 {
		f.startOpening(now, &u.urgent, 1, &u.hastened)
	}
	for u.background < u.width && len(u.order) > 0 {
		f.startOpening(now, &u.order, backgroundBatch, &u.background)
	}
}

// startOpening takes up to so many channels from the front of a line, for a job that is counted while it runs.
func (f *Folder) startOpening(now mono.Time, line *[]wire.ChannelID, most int, count *int) {
	u := &f.unopened
	var batch []*Opening
	for ; len(*line) > 0 && len(batch) < most; *line = (*line)[1:] {
		if id := (*line)[0]; u.waiting[id] {
			o := f.newOpening(id)
			delete(u.waiting, id)
			batch, u.running[o] = append(batch, o), now
		}
	}
	if len(batch) == 0 {
		return
	}
	*count++
	files, replayed, settled := u.files, u.replayed, u.settled
	run := func() {
		for _, o := range batch {
			o.options.Synced = replayed && (settled || files.Settle(o.fs, o.id) == nil)
			o.Run()
		}
	}
	u.jobs.Start(offload.Job{Waits: true, Run: run, Done: func(now mono.Time) {
		*count--
		f.finishOpenings(now, batch)
	}})
}

func (f *Folder) finishOpenings(now mono.Time, batch []*Opening) {
	u := &f.unopened
	var opened []folder.Files
	var aside []wire.ChannelID
	for _, o := range batch {
		if delete(u.running, o); o.err == nil {
			o.refuse(u.done.Check(&o.files.Settings))
		}
		if o.err == nil {
			opened = append(opened, o.files)
		} else {
			aside, f.aside = append(aside, o.id), append(f.aside, Aside{o.id, o.files.Settings.Name, o.err})
		}
	}
	done := u.done.Done
	if f.startOpenings(now); f.UnopenedCount() == 0 {
		u.waiting, u.running, u.files = nil, nil, nil
	}
	done(now, opened, aside)
}

// refuse closes the files of an opening that has worked, unless err is nil.
func (o *Opening) refuse(err error) {
	if err != nil {
		o.Abandon()
		o.err = err
	}
}

// Close abandons the channels that jobs have opened, and that the node has not taken. No job may be running.
func (f *Folder) Close() {
	for o := range f.unopened.running {
		if o.files.Store != nil {
			o.Abandon()
		}
	}
}
