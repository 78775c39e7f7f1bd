package engine

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Aside is a channel whose files could not be opened. The node leaves them as they are, and takes no part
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
		settings, err := folder.LoadSettings(n.config.FS, id)
		if err == nil {
			_, err = n.openChannel(settings)
		}
		if err != nil {
			n.aside = append(n.aside, Aside{id, settings.Name, err})
		}
	}
	return err
}

// prepareJoin makes a channel that the node is not in ready to be opened. One that is set aside goes on
// where it was if its files can be opened now. They are shelved only if their content rules that out:
// any other error may pass, and they may hold the only copy of a message.
func (n *Node) prepareJoin(settings *Settings) error {
	fsys, id := n.config.FS, settings.Secret.Channel()
	if err := folder.FinishLeaving(fsys, id); err != nil || !n.isAside(id) {
		return err
	}
	rejoined := *settings
	if old, err := folder.LoadSettings(fsys, id); err == nil {
		rejoined.Invited, rejoined.FromNow, rejoined.Membership = old.Invited, old.FromNow, old.Membership
	}
	s, err := folder.OpenStore(fsys, &rejoined, store.Options{Codec: n.config.Codec, Wall: n.config.Wall, Author: n.Key()})
	switch {
	case errors.Is(err, store.ErrForeign) || errors.Is(err, store.ErrNewerFormat):
		return folder.Shelve(fsys, id)
	case err != nil:
		return err
	}
	*settings = rejoined
	return s.Close()
}

// leaveAside deletes a channel that is set aside.
func (n *Node) leaveAside(id wire.ChannelID) error {
	if !n.isAside(id) {
		return ErrLeft
	}
	if err := folder.BeginLeaving(n.config.FS, id); err != nil {
		return err
	}
	n.clearAside(id)
	return folder.FinishLeaving(n.config.FS, id)
}
