package folder

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// SaveParked notes bundles that wait for others, with no sync. With none, or after a failure, it removes the note.
func SaveParked(fsys disk.FS, id wire.ChannelID, bundles [][]byte) (err error) {
	var data []byte
	for _, raw := range bundles {
		data = append(binary.AppendUvarint(data, uint64(len(raw))), raw...)
	}
	if data != nil {
		if err = smallfile.WriteNote(fsys, channelFile(id, parkedExt), data, false); err == nil {
			return nil
		}
	}
	if stays := fsys.Remove(channelFile(id, parkedExt)); !errors.Is(stays, fs.ErrNotExist) {
		return errors.Join(err, stays)
	}
	return err
}

// LoadParked returns none if the note cannot be read. Exists is false only if there certainly is no such file.
func LoadParked(fsys disk.FS, id wire.ChannelID) (bundles [][]byte, exists bool) {
	data, err := smallfile.Peek(fsys, channelFile(id, parkedExt))
	for r := wire.NewReader(data); r.Len() > 0 && r.Err() == nil; {
		bundles = append(bundles, slices.Clone(r.Sized()))
	}
	return bundles, !errors.Is(err, fs.ErrNotExist)
}
