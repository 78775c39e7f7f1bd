package folder

import (
	"errors"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// MaxHeads bounds the note of a log's heads. Honest members fold more.
const MaxHeads = 1024

// syncedFlag ends a note that was synced before the app could read what it names. Earlier releases did not wait for that.
const syncedFlag = 1

// SaveHeads notes the heads of a log that is on disk, ascending. The second file is only for a bad sector in the first, and
// is not synced.
func SaveHeads(fsys disk.FS, id wire.ChannelID, heads []wire.ID) error {
	note, name := wire.AppendIDs(nil, heads), channelFile(id, headsExt)
	secondErr := smallfile.WriteNote(fsys, channelFile(id, secondHeadsExt), note, false)
	err := smallfile.WriteNote(fsys, name, append(note, syncedFlag), true)
	if err != nil { // an older note must not pass for all that the app has read
		err = errors.Join(err, removeInTurn(fsys, id, headsExt))
	}
	return errors.Join(err, secondErr)
}

// HeadsNote is SaveHeads for a journal.
func HeadsNote(id wire.ChannelID, heads []wire.ID) disk.Note {
	m := store.SmallImage(channelFile(id, headsExt), append(wire.AppendIDs(nil, heads), syncedFlag))
	return disk.Note{Name: m.Name, Twin: channelFile(id, secondHeadsExt), Content: m.Head}
}

// createHeads makes the files for an empty log, so that its commits need no room for them.
func createHeads(fsys disk.FS, id wire.ChannelID, log *store.Store) {
	if noted, err := LoadHeads(fsys, id); err == nil && len(noted)+len(log.Heads()) == 0 && !log.Losses().Read {
		_ = SaveHeads(fsys, id, nil) // each commit tries again
	}
}

// HeadsCoverReads reports whether the app can have read nothing that the note does not lead to.
func HeadsCoverReads(fsys disk.FS, id wire.ChannelID) bool {
	data, err := smallfile.Peek(fsys, channelFile(id, headsExt))
	r := wire.NewReader(data)
	r.IDs(nil, MaxHeads)
	return err == nil && r.Byte() == syncedFlag
}

// LoadHeads returns the note from the first file that is good. It fails only if the disk may have one and cannot read it.
func LoadHeads(fsys disk.FS, id wire.ChannelID) (_ []wire.ID, unread error) {
	for _, ext := range []string{headsExt, secondHeadsExt} {
		data, err := smallfile.Peek(fsys, channelFile(id, ext))
		if err == nil {
			r := wire.NewReader(data)
			return r.IDs(nil, MaxHeads), nil
		} else if MayPass(err) {
			unread = err
		}
	}
	return nil, unread
}
