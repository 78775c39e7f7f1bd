package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Reopening tries the files of a channel that is set aside again, as a start would. It is no part of a commit, since a
// disk may take many seconds to fail a read. Until it has ended, the caller must not join, leave or back up that channel.
type Reopening struct {
	id      wire.ChannelID
	fs      disk.FS
	options store.Options
	files   folder.Files
	err     error
}

// BeginReopening returns nil unless the channel is set aside.
func (n *Node) BeginReopening(id wire.ChannelID) *Reopening {
	if n.findAside(id) < 0 {
		return nil
	}
	return &Reopening{id: id, fs: n.config.FS, options: n.storeOptions()}
}

// Run opens the files. It may run on any goroutine.
func (r *Reopening) Run() { r.files, r.err = folder.Open(r.fs, r.id, r.options) }

// Abandon ends a reopening that has run, if the node has closed meanwhile.
func (r *Reopening) Abandon() {
	if r.err == nil {
		_ = r.files.Store.Close() // all that it found is durable
	}
}

// FinishReopening ends one that has run. It returns the channel if that is open now, and otherwise nil.
func (n *Node) FinishReopening(now mono.Time, r *Reopening) *Channel {
	if r.err != nil {
		n.aside[n.findAside(r.id)].Err = r.err
		return nil
	}
	n.now = now
	c := n.resumeChannel(r.files)
	if c.settings.Departing {
		n.departing = append(n.departing, c)
	}
	n.connect(now)
	n.settle()
	return c
}
