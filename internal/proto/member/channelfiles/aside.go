package channelfiles

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Aside is a channel whose files could not be opened, or not be deleted. The node leaves them as they are, and takes no part
// in the channel until it is opened again, joined or left.
type Aside struct {
	Channel wire.ChannelID
	// Name is empty if the settings are what cannot be read.
	Name string
	Err  error
}

// SetAside returns those channels.
func (f *Folder) SetAside() []Aside { return slices.Clone(f.aside) }

// SettingsOf returns the settings of one. They are zero for any other channel, and if damage has destroyed them.
// It fails if they cannot be read just now.
func (f *Folder) SettingsOf(id wire.ChannelID) (folder.Settings, error) {
	if f.findAside(id) < 0 {
		return folder.Settings{}, nil
	}
	return folder.PeekSettings(f.config.FS, id)
}

func (f *Folder) findAside(id wire.ChannelID) int {
	return slices.IndexFunc(f.aside, func(a Aside) bool { return a.Channel == id })
}

func (f *Folder) clearAside(id wire.ChannelID) {
	f.aside = slices.DeleteFunc(f.aside, func(a Aside) bool { return a.Channel == id })
}

// Opening is one try at a channel's files. It is no part of a commit, since a disk may take many seconds to fail a read.
// Until it has ended, the caller must not join, leave or back up that channel.
type Opening struct {
	id      wire.ChannelID
	fs      disk.FS
	options store.Options
	files   folder.Files
	err     error
}

func (f *Folder) newOpening(id wire.ChannelID) *Opening {
	return &Opening{id: id, fs: f.config.FS, options: f.storeOptions()}
}

// BeginReopening returns nil unless the channel is set aside.
func (f *Folder) BeginReopening(id wire.ChannelID) *Opening {
	if f.findAside(id) < 0 {
		return nil
	}
	return f.newOpening(id)
}

// Run opens the files. It may run on any goroutine.
func (o *Opening) Run() { o.files, o.err = folder.Open(o.fs, o.id, o.options) }

// Abandon ends an opening that has run, if the node has closed meanwhile.
func (o *Opening) Abandon() {
	if o.err == nil {
		_ = o.files.Store.Close() // all that it found is durable
	}
}

// FinishReopening ends one that has run, and returns the files if they are open now.
func (f *Folder) FinishReopening(o *Opening) (files folder.Files, open bool) {
	if o.err != nil {
		f.aside[f.findAside(o.id)].Err = o.err
		return files, false
	}
	f.clearAside(o.id)
	return o.files, true
}
