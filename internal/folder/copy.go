package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// Copy is a list of a folder's files as they were at one moment. Unpacked, it opens like the folder of a node that
// lost power then, and knows that it was restored.
type Copy struct {
	fs     disk.FS
	images []store.Image
}

// NewCopy returns an empty one.
func NewCopy(fsys disk.FS) *Copy { return &Copy{fs: fsys} }

// AddChannel adds an open channel, given the images of its frozen store.
func (c *Copy) AddChannel(id wire.ChannelID, images []store.Image) error {
	err := errors.Join(c.addSettings(id), c.require(channelFile(id, settingsExt)), c.addBeside(id))
	c.images = append(c.images, images...)
	return err
}

// AddAside adds a channel that could not be opened, with whatever its store's files hold.
func (c *Copy) AddAside(id wire.ChannelID) error {
	if err := errors.Join(c.addSettings(id), c.addBeside(id)); err != nil {
		return err
	}
	names, err := c.fs.List(storeDir(id))
	for _, name := range names {
		c.images = append(c.images, store.Image{Name: path.Join(storeDir(id), name), Size: -1})
	}
	return err
}

// addBeside adds the small files that a channel has beside its settings.
func (c *Copy) addBeside(id wire.ChannelID) error {
	if note := LoadMemberListNote(c.fs, id); note != nil {
		c.images = append(c.images, store.SmallImage(channelFile(id, memberListExt), note))
	}
	return errors.Join(c.add(channelFile(id, neighboursExt)), c.add(recordFiles(id)...))
}

// AddNode adds the files that belong to no channel, the key last.
func (c *Copy) AddNode() error {
	err := errors.Join(c.addFormer(), c.addFarewells(), c.addLine(), c.add(nodeFiles...), c.require(keyFile))
	// The copy's settings are of this version, even if a full disk has kept the folder's key from being renewed.
	if seed, unread := smallfile.Peek(c.fs, keyFile); err == nil && unread == nil {
		c.images[len(c.images)-1] = store.SmallImage(keyFile, seed)
	}
	return err
}

// addSettings copies a channel's settings, and marks them so that a node which opens the copy knows it for one.
func (c *Copy) addSettings(id wire.ChannelID) error {
	name := channelFile(id, settingsExt)
	settings, _, err := readEither(c.fs, id, smallfile.Peek)
	switch {
	case lostForGood(err):
		return c.add(name) // the channel is set aside in the copy too
	case err != nil:
		return err
	}
	settings.Restored = true
	data, err := json.Marshal(settings)
	c.images = append(c.images, store.SmallImage(name, data))
	return err
}

// require fails unless name is the file that was added last. A copy without it must not pass for a backup.
func (c *Copy) require(name string) error {
	if len(c.images) == 0 || c.images[len(c.images)-1].Name != name {
		return fmt.Errorf("%s: %w", name, disk.ErrGone)
	}
	return nil
}

// add copies those of the small files that exist.
func (c *Copy) add(names ...string) error {
	for _, name := range names {
		if m, err := store.ImageOf(c.fs, name); err == nil {
			c.images = append(c.images, m)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Each shows visit one file after another, in the order of adding. It may run on any goroutine while the node works.
// It fails if a channel is left meanwhile.
func (c *Copy) Each(visit func(name string, size int64, content io.Reader) error) error {
	for _, m := range c.images {
		if err := m.Visit(c.fs, visit); err != nil {
			return err
		}
	}
	return nil
}

// Borrow gives lend the names of the files that the copy has yet to read, and reads them in the folder that it returns.
func (c *Copy) Borrow(lend func(names []string) disk.FS) {
	var names []string
	for _, m := range c.images {
		if m.Size != int64(len(m.Head)) {
			names = append(names, m.Name)
		}
	}
	c.fs = lend(names)
}
