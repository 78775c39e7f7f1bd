// Package channelfiles opens, makes and deletes the files of a running node's channels, and tracks the channels that it
// can neither open nor delete. Package folder knows the files, and this package knows when they may be touched. Every node
// runs it once.
package channelfiles

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// ManyChannels is the count from which a start is organised for bulk.
const ManyChannels = 256

// Config is what a Folder works with.
type Config struct {
	FS      disk.FS
	Journal disk.Journal
	Key     ed25519.PrivateKey
	Rand    *rand.ChaCha8
	Commits *commits.Pipeline
	Budget  *budget.Disk
	// Store holds the options of every channel's store, but for the salt.
	Store store.Options
	// OnDemand has Open leave all channels to [Folder.OpenRest].
	OnDemand bool
}

// Folder is a node's folder while the node runs.
type Folder struct {
	config   Config
	device   folder.Device
	aside    []Aside
	unopened unopened
	// deleting holds the closed channels whose files are not deleted yet.
	deleting []Deletion
	// joins wait to share a commit.
	joins []func() *commits.Task
	// line is the data of that file, from which it can be written anew.
	line []byte
	// unread is why the last look at the node's own small files has failed, and the next is at lookAt.
	unread error
	lookAt mono.Time
}

// Open replays the journal, opens the folder's channels side by side, and sets aside each that fails.
// Synced is true if [folder.Settle] has just succeeded.
func Open(config Config, synced bool) (*Folder, []folder.Files, error) {
	// What cannot be replayed now is read from the journal, and commits try again.
	replayed := folder.StartJournal(config.FS, config.Journal, config.Key) == nil
	ids, err := folder.Channels(config.FS)
	if err != nil {
		return nil, nil, err
	}
	f := &Folder{config: config}
	// A bad disk must not stop the node. A join tries again, and so does the next start.
	f.device, _ = folder.RenewLine(config.FS, ids, *config.Rand, config.Store.Wall())
	_ = f.device.Save(config.FS)
	config.Budget.CountLeft()
	if config.OnDemand {
		return f, nil, f.leaveUnopened(ids, replayed)
	}
	return f, f.openChannels(ids, synced && replayed), nil
}

func (f *Folder) openChannels(ids []wire.ChannelID, synced bool) (opened []folder.Files) {
	tries, jobs := make([]*Opening, len(ids)), make([]disk.SyncFunc, len(ids))
	for i, id := range ids {
		tries[i] = f.newOpening(id)
		tries[i].options.Synced = synced
		jobs[i] = func() error {
			tries[i].Run()
			return nil
		}
	}
	if len(jobs) >= ManyChannels {
		jobs = inRuns(jobs)
	}
	_ = disk.SideBySide(f.config.FS, jobs) // each keeps its own error
	for _, try := range tries {
		if try.err != nil {
			f.aside = append(f.aside, Aside{try.id, try.files.Settings.Name, try.err})
		} else {
			opened = append(opened, try.files)
		}
	}
	return opened
}

// inRuns joins many short jobs into a few long ones, so that the cores need not wait for each other after each.
func inRuns(jobs []disk.SyncFunc) (runs []disk.SyncFunc) {
	const count = 16
	for run := range slices.Chunk(jobs, (len(jobs)+count-1)/count) {
		runs = append(runs, func() error { return disk.InTurn(run) })
	}
	return runs
}

func (f *Folder) storeOptions() store.Options {
	options := f.config.Store
	options.Salt, options.Unreplayed = f.config.Rand.Uint64(), f.config.Journal.Unreplayed
	return options
}

// Device returns a name that the folder shares with its copies. It is zero if that cannot be read.
func (f *Folder) Device() folder.DeviceName { return f.device.Name }
