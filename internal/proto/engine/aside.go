package engine

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Aside is a channel whose files could not be opened, or not be deleted. The node leaves them as they are, and takes no part
// in the channel until Join or Leave is called for it.
type Aside struct {
	Channel wire.ChannelID
	// Name is empty if the settings are what cannot be read.
	Name string
	Err  error
}

// SetAside returns the channels that could not be opened.
func (n *Node) SetAside() []Aside { return slices.Clone(n.aside) }

func (n *Node) isAside(id wire.ChannelID) bool {
	return slices.ContainsFunc(n.aside, func(a Aside) bool { return a.Channel == id })
}

func (n *Node) clearAside(id wire.ChannelID) {
	n.aside = slices.DeleteFunc(n.aside, func(a Aside) bool { return a.Channel == id })
}

// openStored opens the channels of the folder, and sets aside each that fails.
func (n *Node) openStored() error {
	ids, err := folder.Channels(n.config.FS)
	for _, id := range ids {
		var files channelFiles
		settings, err := folder.LoadSettings(n.config.FS, id)
		if err == nil {
			files, err = openFiles(n.config.FS, settings, n.storeOptions())
		}
		if err != nil {
			n.aside = append(n.aside, Aside{id, settings.Name, err})
			continue
		}
		n.openChannel(files)
	}
	return err
}

// reclaimAside makes a channel that is set aside ready to be opened. It goes on where it was if its files can be
// opened now. They are shelved only if their content rules that out: any other error may pass, and they may hold the
// only copy of a message.
func reclaimAside(fsys disk.FS, settings *Settings, options store.Options) error {
	id, rejoined := settings.Secret.Channel(), *settings
	if old, err := folder.LoadSettings(fsys, id); err == nil {
		rejoined.Invited, rejoined.FromNow, rejoined.Membership = old.Invited, old.FromNow, old.Membership
	}
	s, err := folder.OpenStore(fsys, &rejoined, options)
	switch {
	case errors.Is(err, store.ErrForeign) || errors.Is(err, store.ErrNewerFormat):
		return folder.Shelve(fsys, id)
	case err != nil:
		return err
	}
	*settings = rejoined
	return s.Close()
}
