package sim

import (
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/journal"
)

// storeOn opens a channel's store as a start would find it on a disk.
func storeOn(d disk.FS, codec wire.Codec, channel wire.ChannelID) (*store.Store, error) {
	replayed, err := journal.Open(d)
	if err != nil {
		return nil, err
	}
	return folder.OnDisk(replayed, codec, channel)
}

// useDisk gives a node its disk, behind a journal unless it is to have none.
func useDisk(c *engine.Config, d disk.FS) error {
	if c.FS = d; c.Journal != nil {
		return nil
	}
	journaled, err := journal.Open(d)
	c.FS, c.Journal = journaled, journaled
	return err
}

// exposeLog takes the journal from the phone whose disk rots, in half of the seeds. In a short run it would mend nearly all.
func (c *chaos) exposeLog() {
	if c.Damage > 0 && c.m.index == rottingPhone && c.m.run.scenario.Seed/4%2 == 0 {
		c.m.config.Journal = disk.NoJournal{}
	}
}
