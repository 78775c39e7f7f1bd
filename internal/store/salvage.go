package store

import (
	"errors"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// withoutLog returns a store that can only read the files of keys.
func withoutLog(fsys disk.FS, dir string, channel wire.ChannelID) *Store {
	return &Store{fs: fsys, dir: dir, options: Options{Channel: channel, Codec: wire.Direct{}}, segments: []*segment{newSegment(1, state{})}}
}

// SalvageKeys is KeepKeys for a store that cannot be opened, or has lost its log. It writes nothing, and takes
// what either copy of each file will give.
func SalvageKeys(fsys disk.FS, dir string, channel wire.ChannelID) (KeptKeys, error) {
	names, err := fsys.List(dir)
	s, keys := withoutLog(fsys, dir, channel), lastRows{count: keptKeys}
	var last uint64
	for _, name := range names {
		if name == outboxName || name == spareName {
			keys.add(s.salvageOutbox(name), keyUse.hashed)
		} else if number, numbered := segmentNumber(name); numbered && isKeyTable(name) && number != last {
			last = number
			keys.add(s.salvageTable(number), keyUse.hashed)
		}
	}
	return keptOf(keys.rows), err
}

func (s *Store) salvageTable(number uint64) (found []keyUse) {
	r := keyReader{store: s, keyTable: keyTable{number: number}}
	defer r.close()
	if r.loadHeader() != nil {
		return nil
	}
	for page := range r.pages() - 1 {
		if rows, err := r.loadRows(page); err == nil {
			found = append(found, parseKeyUses(rows)...)
		}
	}
	return found
}

func (s *Store) salvageOutbox(name string) []keyUse {
	if rows, _ := PeekFile(s.fs, s.path(name)); len(rows) > 0 { // StripOutbox has written it
		return parseKeyUses(rows)
	}
	var found outbox
	_, _ = s.scanOutbox(name, &found) // what precedes a fault still counts
	found.log.close()
	return found.retiredRows()
}

// StripOutbox writes the keys of a closed store's outbox over its messages. Where even that needs room, it removes the file.
func StripOutbox(fsys disk.FS, dir string, channel wire.ChannelID) error {
	s := withoutLog(fsys, dir, channel)
	var rows []byte
	for _, r := range s.salvageOutbox(outboxName) {
		rows = r.appendRow(rows, r.key)
	}
	if len(rows) > 0 {
		if err := WriteNote(fsys, s.outboxPath(), rows, true); !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	return remove(fsys, s.outboxPath())
}
