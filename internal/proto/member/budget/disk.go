// Package budget divides a node's disk and memory among its channels. Every channel gets the same share, as high as the
// budget allows, so only the channels that take most are held back. Every node runs it once.
package budget

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// ShareEvery is how often at most a budget is divided again, which looks at every channel.
	ShareEvery = time.Second
	// leftShare divides the disk budget into the most that the channels which were left may take.
	leftShare = 4
)

// Disk is the app's limit on the disk that all channels take together, with those that were left.
type Disk struct {
	fs      disk.FS
	reserve store.Reserve
	commits *commits.Pipeline

	// limit is 0 if there is none. Share is each channel's until shareAt.
	limit, share int64
	shareAt      mono.Time
	// used is what all channels took at the last Divide.
	used int64
	// stored is true if the disk is known to have that limit.
	stored bool
	// Only tasks touch left, and leftBytes is its sum after the last of them.
	left      folder.Left
	leftBytes int64
}

// LoadDisk reads the limit that a folder has stored. Reserve may be nil. Synced is true if [folder.Settle] has just succeeded.
func LoadDisk(fs disk.FS, reserve store.Reserve, pipeline *commits.Pipeline, synced bool) (*Disk, error) {
	limit, err := folder.LoadBudget(fs)
	return &Disk{fs: fs, reserve: reserve, commits: pipeline, limit: limit, stored: synced}, err
}

// Limit returns the budget in bytes, or 0 if there is none.
func (d *Disk) Limit() int64 { return d.limit }

// SetLimit replaces it once that is on disk. It then calls changed, if it is another, and done. After an error the old one stays.
func (d *Disk) SetLimit(bytes int64, changed func(), done func(error)) {
	finish := func(err error) {
		if d.stored = err == nil; d.stored {
			if d.limit, d.share, d.shareAt = bytes, 0, 0; d.leftBytes > 0 {
				d.LimitLeft()
			}
			changed()
		}
		done(err)
	}
	d.commits.Enqueue(func() *commits.Task {
		if bytes == d.limit && d.stored {
			done(nil)
			return nil
		}
		return &commits.Task{Run: func() error { return folder.SaveBudget(d.fs, d.reserve, bytes) }, Finish: finish}
	})
}

// Due reports whether the budget is to be divided again.
func (d *Disk) Due(now mono.Time) bool { return d.limit != 0 && now >= d.shareAt }

// Divide works out the share from the sizes of the open channels.
func (d *Disk) Divide(now mono.Time, sizes []int64) {
	rest := d.limit - min(d.leftBytes, d.limit/leftShare)
	d.share, d.shareAt = folder.FairShare(rest, sizes), now.Add(ShareEvery)
	d.used = d.limit - rest
	for _, size := range sizes {
		d.used += size
	}
}

// HalfFree reports whether the channels took at most half of the budget at the last Divide.
func (d *Disk) HalfFree() bool { return d.used <= d.limit/2 }

// Share returns what one channel may take, as of the last Divide.
func (d *Disk) Share() int64 { return d.share }

// LogLimit returns the most that a channel's log may take, or 0 for no limit. Own is the channel's own limit. Records is
// what an owned channel's records take: they are never trimmed, and must not squeeze out all history.
func (d *Disk) LogLimit(s *store.Store, own, records int64) int64 {
	if d.limit == 0 {
		return own
	}
	return folder.LogLimit(s, max(d.share-records, d.share/4), own)
}

// CountLeft reads what the folder keeps of the channels that it has left. It is called once, at the start.
func (d *Disk) CountLeft() {
	d.left, _ = folder.CountLeft(d.fs) // a bad disk must not stop the node
	d.leftBytes = d.left.Bytes()
}

// LeftBytes returns the room that those channels take.
func (d *Disk) LeftBytes() int64 { return d.leftBytes }

// ForgetLeft deletes all of them, and calls done once that is durable.
func (d *Disk) ForgetLeft(done func(error)) {
	d.changeLeft(func() error { return d.left.ForgetAll(d.fs) }, done)
}

// LimitLeft counts the channels that were just left, and keeps all of them within their part of the budget.
func (d *Disk) LimitLeft(ids ...wire.ChannelID) {
	d.changeLeft(func() error {
		for _, id := range ids {
			d.left.Recount(d.fs, id)
		}
		if d.limit == 0 { // it changes only between commits
			return nil
		}
		return d.left.Limit(d.fs, d.limit/leftShare)
	}, func(error) {}) // the next departure tries again
}

func (d *Disk) changeLeft(run func() error, done func(error)) {
	d.commits.Enqueue(func() *commits.Task {
		return &commits.Task{Run: run, Finish: func(err error) {
			d.leftBytes = d.left.Bytes()
			done(err)
		}}
	})
}
