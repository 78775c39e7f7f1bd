package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// An owned channel's records are in two files with the same content, since a moderator may have the only copy of one.
// Each is a row of entries, and only grows:
//
//	length | entry | CRC-32C[4]

const recordsExt, secondRecordsExt, newExt = ".records", ".records2", ".new"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func recordFiles(id wire.ChannelID) []string {
	return []string{channelFile(id, recordsExt), channelFile(id, secondRecordsExt)}
}

// Records is what those files hold.
type Records struct {
	Entries [][]byte
	// Size is the length of each file, or 0 if they are to be written anew.
	Size int64
	// Durable counts the entries that no power loss can take. Later ones are in only one file, perhaps from a write that has failed.
	Durable int
}

// loadRecords takes each entry from whichever file has it whole, up to the first that neither has.
func loadRecords(fsys disk.FS, settings *Settings) (records Records, err error) {
	if settings.Owned == nil {
		return records, nil
	}
	names := recordFiles(settings.Secret.Channel())
	records, err = loadEntries(fsys, names...)
	if records.Durable < len(records.Entries) && syncWhatIsThere(fsys, names) == nil {
		records.Durable = len(records.Entries)
	}
	return records, err
}

// syncWhatIsThere needs no room, unlike writing the files anew.
func syncWhatIsThere(fsys disk.FS, names []string) error {
	for _, name := range names {
		file, err := fsys.Open(name)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fsys.SyncDir(channelsDir)
}

func loadEntries(fsys disk.FS, names ...string) (records Records, err error) {
	var copies [][]byte
	for _, name := range names {
		if m, unread := store.ImageOf(fsys, name); unread == nil {
			copies = append(copies, m.Head)
		} else if !errors.Is(unread, fs.ErrNotExist) {
			err = unread
		}
	}
	if len(copies) == 0 {
		return records, err
	}
	at := 0
	for found := true; found; {
		found = false
		for _, data := range copies {
			r := wire.NewReader(data[min(at, len(data)):])
			if entry := r.Sized(); r.Uint32() == crc32.Checksum(entry, castagnoli) && len(entry) > 0 && r.Err() == nil {
				end := len(data) - r.Len()
				records.Entries = append(records.Entries, entry)
				if len(copies) > 1 && len(copies[1]) >= end && len(copies[0]) >= end && bytes.Equal(copies[0][at:end], copies[1][at:end]) {
					records.Durable = len(records.Entries)
				}
				at, found = end, true
				break
			}
		}
	}
	if len(copies) > 1 && bytes.Equal(copies[0], copies[1]) && at == len(copies[0]) {
		records.Size = int64(at)
	}
	return records, nil
}

// Save adds the entries to files of that Size, durably, and returns their new size.
func (r Records) Save(fsys disk.FS, id wire.ChannelID) (int64, error) {
	return r.saveTo(fsys, recordFiles(id)...)
}

func (r Records) saveTo(fsys disk.FS, names ...string) (int64, error) {
	var data []byte
	for _, entry := range r.Entries {
		data = append(binary.AppendUvarint(data, uint64(len(entry))), entry...)
		data = binary.BigEndian.AppendUint32(data, crc32.Checksum(entry, castagnoli))
	}
	var writes []disk.Syncer
	for _, name := range names {
		writes = append(writes, disk.SyncFunc(func() error {
			if r.Size > 0 {
				return appendAt(fsys.Open, name, r.Size, data)
			}
			return disk.InTurn([]disk.SyncFunc{
				func() error { return appendAt(fsys.Create, name+newExt, 0, data) },
				func() error { return fsys.Rename(name+newExt, name) },
				func() error { return fsys.SyncDir(channelsDir) },
			})
		}))
	}
	return r.Size + int64(len(data)), fsys.SyncAll(writes)
}

func appendAt(open func(string) (disk.File, error), name string, size int64, data []byte) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	if file.Size() < size {
		return errors.Join(store.ErrDamaged, file.Close())
	}
	err = disk.InTurn([]disk.SyncFunc{func() error { return file.Truncate(size) }, func() error { return file.Append(data, nil) }, file.Sync})
	if err != nil { // a later run would find bytes that no sync writes, and append after them
		err = errors.Join(err, file.Truncate(size))
	}
	return errors.Join(err, file.Close())
}

// removeRecords leaves the sync of the folder to its caller.
func removeRecords(fsys disk.FS, id wire.ChannelID) error {
	for _, name := range append(recordFiles(id), channelFile(id, subscriptionsExt)) {
		for _, name := range []string{name, name + newExt} {
			if err := fsys.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
