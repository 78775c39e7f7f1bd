package folder

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// MaxHeads bounds the note of a log's heads. Honest members fold more.
const MaxHeads = 1024

// SaveHeads notes the heads of a log that is on disk, ascending. The note is not synced: an older one only shows fewer losses.
func SaveHeads(fsys disk.FS, id wire.ChannelID, heads []wire.ID) error {
	return store.WriteNote(fsys, channelFile(id, headsExt), wire.AppendIDs(nil, heads), false)
}

// LoadHeads returns nil if the note cannot be read. The log's own header then has to show a loss.
func LoadHeads(fsys disk.FS, id wire.ChannelID) []wire.ID {
	data, err := store.PeekFile(fsys, channelFile(id, headsExt))
	if err != nil {
		return nil
	}
	r := wire.NewReader(data)
	return r.IDs(nil, MaxHeads)
}
