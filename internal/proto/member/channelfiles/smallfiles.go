package channelfiles

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/commits"
)

// After a start, only a backup reads the settings and the node's own small files. If it cannot, that is a disk error. A commit
// then writes them anew from memory, and the error ends once they can be read. The store does the same for its files.

// lookEvery is how often files that could not be read are tried again.
const lookEvery = time.Second

// Remember reads what Renew needs, at the end of a start.
func (f *Folder) Remember() { f.line = folder.PeekLine(f.config.FS) }

// AddTo adds the channels that are set aside, and the node's own files, to a backup.
func (f *Folder) AddTo(backup *folder.Copy) (err error) {
	for _, a := range f.aside {
		err = cmp.Or(err, backup.AddAside(a.Channel))
	}
	f.unread = backup.AddNode()
	return cmp.Or(err, f.unread)
}

// Unread returns why the node's own files cannot be read, or nil.
func (f *Folder) Unread() error { return f.unread }

// Renew follows a backup that has failed. It has those files written anew, with the small files of some channels, and then calls done.
func (f *Folder) Renew(channels []wire.ChannelID, done func()) {
	f.config.Commits.Enqueue(func() *commits.Task {
		kept := folder.Remembered{Key: f.config.Key, Line: f.line, Budget: f.config.Budget.Limit()}
		run := func() error { return folder.RenewUnreadable(f.config.FS, kept, channels) }
		return &commits.Task{Run: run, Finish: func(error) { done() }} // what has not been written is still unread
	})
}

// Look reads the node's own files.
func (f *Folder) Look(now mono.Time) {
	f.unread, f.lookAt = folder.NewCopy(f.config.FS).AddNode(), now.Add(lookEvery)
}

// Probe looks again, if they could not be read and that is due.
func (f *Folder) Probe(now mono.Time) {
	if f.unread != nil && f.lookAt <= now {
		f.Look(now)
	}
}
