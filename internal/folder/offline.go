package folder

import (
	"errors"
	"iter"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// OnDisk opens one channel's store in the folder of a node that is not running.
func OnDisk(fsys disk.FS, codec wire.Codec, id wire.ChannelID) (*store.Store, error) {
	epoch := func() time.Time { return time.Unix(0, 0) }
	return store.Open(fsys, storeDir(id), store.Options{Channel: id, Codec: codec, Wall: epoch})
}

// Preload writes bundles, in an order that can be delivered, into the folder of a node that has yet to
// join their channel.
func Preload(fsys disk.FS, codec wire.Codec, id wire.ChannelID, bundles iter.Seq[*wire.Bundle]) error {
	const perCommit = 256
	s, err := OnDisk(fsys, codec, id)
	if err != nil {
		return err
	}
	count := 0
	for b := range bundles {
		if err = s.Append(b); err == nil && count%perCommit == 0 {
			err = s.Flush()
		}
		if count++; err != nil {
			break
		}
	}
	return errors.Join(err, s.Flush(), s.Close())
}
