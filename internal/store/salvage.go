package store

import (
	"errors"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/smallfile"
)

// withoutLog returns a store that can only read the files of keys.
func withoutLog(fsys disk.FS, dir string, channel wire.ChannelID) *Store {
	return &Store{fs: fsys, dir: dir, options: Options{Channel: channel, Codec: wire.Direct{}}, segments: []*segment{newSegment(1, logfile.State{})}}
}

// SalvageKeys is KeepKeys for a store that cannot be opened, or has lost its log. It writes nothing, and takes
// what either copy of each file will give.
func SalvageKeys(fsys disk.FS, dir string, channel wire.ChannelID, early outfile.Early) (KeptKeys, error) {
	names, err := fsys.List(dir)
	s, keys := withoutLog(fsys, dir, channel), keyring.LastRows{Count: keyring.MostKept}
	var last uint64
	for _, name := range names {
		if name == outfile.Name || name == outfile.SpareName {
			keys.Add(s.salvageOutbox(name, early), keyring.Row.Hashed)
		} else if number, numbered := segmentNumber(name); numbered && keyring.IsTable(name) && number != last {
			last = number
			keys.Add(s.salvageTable(number), keyring.Row.Hashed)
		}
	}
	return keyring.KeptOf(keys.Rows), err
}

func (s *Store) salvageTable(number uint64) (found []keyring.Row) {
	r := keyring.Reader{Dir: s.files(), Table: keyring.Table{Number: number}}
	defer r.Close()
	if r.LoadHeader() != nil {
		return nil
	}
	for page := range r.Pages() - 1 {
		if rows, err := r.LoadRows(page); err == nil {
			found = append(found, keyring.ParseRows(rows)...)
		}
	}
	return found
}

func (s *Store) salvageOutbox(name string, early outfile.Early) []keyring.Row {
	if rows, _ := smallfile.Peek(s.fs, s.path(name)); len(rows) > 0 { // StripOutbox has written it
		return keyring.ParseRows(rows)
	}
	var found outfile.Outbox
	_, _ = found.Scan(s.outboxHost(), name) // what precedes a fault still counts
	found.Log.Close()
	return append(found.RetiredRows(), found.EarlyRows(early)...)
}

// StripOutbox writes the keys of a closed store's outbox over its messages. Where even that needs room, it removes the file.
func StripOutbox(fsys disk.FS, dir string, channel wire.ChannelID, early outfile.Early) error {
	s := withoutLog(fsys, dir, channel)
	var rows []byte
	for _, r := range s.salvageOutbox(outfile.Name, early) {
		rows = r.AppendRow(rows, r.Key)
	}
	if len(rows) > 0 {
		if err := smallfile.WriteNote(fsys, s.outboxPath(), rows, true); !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	return framed.Remove(fsys, s.outboxPath())
}
