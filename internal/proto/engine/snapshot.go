package engine

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Snapshot is a node's folder as it was at one moment. A copy of its files opens like the folder of a node
// that lost power then, and knows that it was restored. Until Release, retention waits and the outboxes' files only grow.
type Snapshot struct {
	fs     disk.FS
	images []store.Image
	frozen []*Channel
}

// Snapshot takes a snapshot. It reads only small files. No commit may be running.
func (n *Node) Snapshot() (*Snapshot, error) {
	s := &Snapshot{fs: n.config.FS}
	var errs []error
	for _, c := range n.channels {
		images, err := c.store.Freeze()
		if err == nil {
			s.images, s.frozen = append(s.images, images...), append(s.frozen, c)
		}
		errs = append(errs, err, s.addSettings(c.ID()), s.add(channelFile(c.ID(), neighboursExt)))
	}
	for _, a := range n.aside {
		names, err := s.fs.List(storeDir(a.Channel))
		for _, name := range names {
			s.images = append(s.images, store.Image{Name: path.Join(storeDir(a.Channel), name), Size: -1})
		}
		errs = append(errs, err, s.addSettings(a.Channel))
	}
	if err := errors.Join(append(errs, s.add(nodeFiles...))...); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

// addSettings copies a channel's settings, and marks them so that a node which opens the copy knows it for one.
func (s *Snapshot) addSettings(id wire.ChannelID) error {
	name := channelFile(id, settingsExt)
	settings, err := loadSettings(s.fs, id)
	if err != nil {
		return s.add(name) // the channel is set aside in the copy too
	}
	settings.Restored = true
	data, err := json.Marshal(settings)
	s.images = append(s.images, store.SmallImage(name, data))
	return err
}

// add copies those of the small files that exist.
func (s *Snapshot) add(names ...string) error {
	for _, name := range names {
		if m, err := store.ImageOf(s.fs, name); err == nil {
			s.images = append(s.images, m)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Each shows visit one file after another, the key last. It may run on any goroutine while the node works.
// It fails if a channel is left meanwhile.
func (s *Snapshot) Each(visit func(name string, size int64, content io.Reader) error) error {
	for _, m := range s.images {
		if err := m.Visit(s.fs, visit); err != nil {
			return err
		}
	}
	return nil
}

// Release ends the snapshot. It is a call on the node, like any other.
func (s *Snapshot) Release() {
	for _, c := range s.frozen {
		c.store.Thaw()
		c.touch()
	}
	s.frozen = nil
}
