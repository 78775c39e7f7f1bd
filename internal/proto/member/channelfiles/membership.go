package channelfiles

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store/age"
	"kestrel.example/skein/internal/store/disk"
)

// joinsPerCommit is how many channels' files are made side by side. Receipts wait for that commit too.
const joinsPerCommit = 16

// Join returns the task that makes the files of a channel that is not open, and gives them to done.
func (f *Folder) Join(settings folder.Settings, done func(folder.Files, error)) *commits.Task {
	return f.join(settings, 0, done)
}

func (f *Folder) join(settings folder.Settings, birth int64, done func(folder.Files, error)) *commits.Task {
	settings.Membership = folder.NewMembership(rand.New(f.config.Rand))
	settings.MadeAt = birth
	f.dateJoin(&settings)
	id := settings.Secret.Channel()
	aside, options := f.findAside(id) >= 0, f.storeOptions()
	var files folder.Files
	run := func() (err error) {
		if err = f.device.Save(f.config.FS); err == nil { // tasks take turns, and no other code touches what it changes
			files, err = folder.Join(f.config.FS, settings, aside, options)
		}
		return err
	}
	return &commits.Task{Run: run, Finish: func(err error) {
		if err == nil {
			if f.clearAside(id); !aside { // the call returns only now
				f.dateJoin(&files.Settings)
			}
		} else if errors.Is(err, folder.ErrHalfJoined) { // a retry must find the settings that the next start would
			f.aside = append(f.aside, Aside{id, settings.Name, err})
		}
		done(files, err)
	}}
}

func (f *Folder) dateJoin(settings *folder.Settings) {
	if settings.FromNow {
		clock := age.Clock{Wall: f.config.Store.Wall, Steady: f.config.Store.Steady}
		settings.JoinedAt, settings.JoinedUptime = clock.NowMilli(), clock.Uptime()
	}
}

// JoinAmongMany enqueues a Join of a channel that is not being joined. Such joins that wait for a commit share one.
// It stores the folder's [folder.Birth] at once. Each channel would otherwise write its settings a second time for that, with four syncs.
func (f *Folder) JoinAmongMany(settings folder.Settings, birth int64, done func(folder.Files, error)) {
	f.joins = append(f.joins, func() *commits.Task { return f.join(settings, birth, done) })
	f.config.Commits.Enqueue(f.planJoins)
}

func (f *Folder) planJoins() *commits.Task {
	count := min(len(f.joins), joinsPerCommit)
	if count == 0 {
		return nil
	}
	tasks, runs, errs := make([]*commits.Task, count), make([]disk.SyncFunc, count), make([]error, count)
	for i := range count {
		tasks[i] = f.joins[i]()
		runs[i] = func() error {
			errs[i] = tasks[i].Run()
			return nil
		}
	}
	f.joins = f.joins[count:]
	run := func() error {
		if err := f.device.Save(f.config.FS); err != nil { // the one file that joins share
			return err
		}
		return disk.SideBySide(f.config.FS, runs)
	}
	return &commits.Task{Run: run, Finish: func(err error) {
		for i, task := range tasks {
			task.Finish(cmp.Or(err, errs[i]))
		}
	}}
}

// Deletion is a channel that is closed, and whose files are still on disk.
type Deletion struct {
	Channel wire.ChannelID
	Name    string
}

// Deleting returns the channels whose task of Delete has not finished. The caller must not change the slice.
func (f *Folder) Deleting() []Deletion { return f.deleting }

// Delete returns the task that deletes a closed channel's files, but for what former returns. If it cannot even mark them
// as left, they are whole, and the channel is set aside. After any later failure the next start, join or deletion does the rest.
func (f *Folder) Delete(id wire.ChannelID, name string, former func() (folder.Former, error), done func(error)) *commits.Task {
	leftAt, whole := f.config.Store.Wall().UnixMilli(), true
	f.deleting = append(f.deleting, Deletion{id, name})
	run := func() error {
		keep, err := former()
		if err == nil {
			keep.LeftAt = leftAt
			whole, err = folder.Leave(f.config.FS, id, keep)
		}
		return err
	}
	return &commits.Task{Run: run, Finish: func(err error) {
		f.deleting = slices.DeleteFunc(f.deleting, func(d Deletion) bool { return d.Channel == id })
		f.clearAside(id)
		f.config.Budget.LimitLeft(id)
		if whole && err != nil {
			f.aside = append(f.aside, Aside{id, name, err})
		}
		done(err)
	}}
}

// DeleteUnopened is Delete for a channel that is set aside, or half deleted. For any other it returns nil.
func (f *Folder) DeleteUnopened(id wire.ChannelID, done func(error)) *commits.Task {
	fs := f.config.FS
	if i := f.findAside(id); i >= 0 {
		return f.Delete(id, f.aside[i].Name, func() (folder.Former, error) { return folder.FormerOfAside(fs, id) }, done)
	}
	if folder.HalfLeft(fs, id) {
		return &commits.Task{Run: func() error { return folder.FinishLeaving(fs, id) }, Finish: done}
	}
	return nil
}
