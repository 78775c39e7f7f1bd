package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/proto/member/channelfiles"
	"kestrel.example/skein/internal/store"
)

// Aside is a channel whose files could not be opened, or not be deleted.
type Aside = channelfiles.Aside

// Reopening tries the files of such a channel again, as a start would.
type Reopening = channelfiles.Opening

// openFolder takes up the channels that the folder has stored.
func (n *Node) openFolder() (err error) {
	config := &n.config
	if n.budget, err = budget.LoadDisk(config.FS, config.Reserve, n.commits, config.Synced); err != nil {
		return err
	}
	var stored []folder.Files
	n.folder, stored, err = channelfiles.Open(channelfiles.Config{
		FS: config.FS, Journal: config.Journal, Key: n.key, Rand: config.Rand, Commits: n.commits, Budget: n.budget, OnDemand: config.OnDemand,
		Store: store.Options{
			Author: n.Key(), Codec: config.Codec, Wall: config.Wall, Steady: config.Steady, Boot: config.Boot, Reserve: config.Reserve,
			WriteBehind: config.WriteBehind, NoPostIndex: config.Server && config.Gateway == nil, // a keeper looks for repeats only so as not to push them
		},
	}, config.Synced)
	if err != nil {
		return err
	}
	if n.journalLost = config.Journal.Lost(); config.Opened != nil {
		n.now = config.Opened()
	}
	for _, files := range stored {
		n.resumeChannel(files)
	}
	if count := len(n.channels) + n.folder.UnopenedCount(); count >= channelfiles.ManyChannels { // the first commits would be too long without a journal
		n.commits.SizeJournal(count)
	}
	n.folder.Remember()
	return nil
}

// resumeChannel opens one that the folder was in at the start.
func (n *Node) resumeChannel(files folder.Files) *Channel {
	files.Settings.Restored = files.Settings.Restored || n.journalLost
	c := n.openChannel(files)
	c.rejoinsUntil = n.now.Add(longestRejoin)
	if c.settings.Departing {
		n.departing = append(n.departing, c)
	}
	return c
}

// Device returns a name that the folder shares with its copies, until NewDevice. It is zero if that cannot be read.
func (n *Node) Device() folder.DeviceName { return n.folder.Device() }

// SetAside returns the channels that could not be opened.
func (n *Node) SetAside() []Aside { return n.folder.SetAside() }

// Deleting returns the channels that are closed, and whose files are being deleted.
func (n *Node) Deleting() []channelfiles.Deletion { return n.folder.Deleting() }

// StoredSettings returns the settings of a channel that the node is in or has set aside. They are zero for any other,
// and if damage has destroyed them. It fails if they cannot be read just now.
func (n *Node) StoredSettings(id wire.ChannelID) (Settings, error) {
	if c := n.Channel(id); c != nil {
		return c.settings, nil
	}
	return n.folder.SettingsOf(id)
}

// BeginReopening returns nil unless the channel is set aside.
func (n *Node) BeginReopening(id wire.ChannelID) *Reopening { return n.folder.BeginReopening(id) }

// FinishReopening ends one that has run. It returns the channel if that is open now, and otherwise nil.
func (n *Node) FinishReopening(now mono.Time, r *Reopening) *Channel {
	files, open := n.folder.FinishReopening(r)
	if !open {
		return nil
	}
	n.now = now
	c := n.resumeChannel(files)
	n.connect(now)
	n.settle()
	return c
}
