package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
)

var errKeyUsed = errors.New("a message has already been saved under this key")

// Save adds a solo bundle to the outbox, under an idempotency key unless that is empty. The caller has asked
// FindKey. The next commit makes it durable. After an error nothing has changed.
func (s *Store) Save(b *wire.Bundle, key string) error {
	o := &s.outbox
	h := outfile.EntryHead{Kind: outfile.KindSaved, Key: keyring.HashKey(key)}
	if _, used := o.Uses[h.Key]; used {
		return errKeyUsed
	}
	if end := s.active().End; end != s.durable.End {
		h.Kind, h.Follows = outfile.KindFollows, logfile.PositionOf(end.Last.Index, end.Chain) // the chain covers records without entries too
	}
	room := roomToLog(&b.Messages[0])
	s.oweBacklog(room)
	err := s.holdRoom()
	if err == nil {
		err = s.addEntry(h, b.Raw)
	}
	if err != nil {
		s.oweBacklog(-room)
		return s.failed(err)
	}
	o.Add(b, outfile.Note{Serial: o.Serial, Key: h.Key})
	return nil
}

func (s *Store) addEntry(h outfile.EntryHead, body []byte) error {
	if err := s.writableOutbox(); err != nil {
		return err
	}
	return s.outbox.AddEntry(h, body)
}

// Outbox returns the bundles that are unconfirmed or that the log lacks, durable or not, in the order of saving. The slice is valid
// until the store changes.
func (s *Store) Outbox() []*wire.Bundle { return s.outbox.Bundles }

// Confirm takes a message out of the outbox, and returns it, or nil. The next commit makes that durable, and needs no
// room on the disk for it.
func (s *Store) Confirm(id wire.ID) *wire.Bundle {
	o := &s.outbox
	i := slices.IndexFunc(o.Bundles, func(b *wire.Bundle) bool { return b.ID == id })
	if i < 0 {
		return nil
	}
	b := o.Bundles[i]
	f := outfile.Frame{EntryHead: outfile.EntryHead{Kind: outfile.KindConfirmed, Serial: o.Notes[i].Serial}}
	s.writeUnsynced(f)
	o.Rewrite.Repeat(f, id)
	o.Cancel(i, outfile.KindConfirmed)
	s.backlog.counted = s.backlog.counted && len(o.Bundles) > 0 // some may have left without entering the log
	if o.Stale && !o.Incomplete {
		o.MarkConfirmed()
	}
	o.Log.Unsynced = o.Log.Unsynced || o.Log.File != nil && !o.Incomplete
	s.maintenanceDue = s.maintenanceDue || s.outboxHoldsTrimmed()
	return b
}

// noteThrough records that the outbox is as new as the log, so that Open need not look for own messages in what is sealed.
func (s *Store) noteThrough() {
	o := &s.outbox
	if o.Through = s.End().Index; o.Log.Size == 0 || o.Stale { // stale files may lack the row of a stray
		o.Stale, s.maintenanceDue = true, true
	} else {
		s.writeUnsynced(outfile.Frame{EntryHead: outfile.EntryHead{Kind: outfile.KindThrough}, Body: binary.AppendUvarint(nil, o.Through)})
	}
}

// CreateOutbox has the next commit write the outbox's files, if there are none.
func (s *Store) CreateOutbox() {
	if s.outbox.Log.Size == 0 {
		s.noteThrough()
	}
}

// writeUnsynced adds a frame that has no serial number of its own, and asks for no commit.
func (s *Store) writeUnsynced(f outfile.Frame) {
	o := &s.outbox
	size, unsynced := o.Log.Size, o.Log.Unsynced
	if s.writableOutbox() != nil || outfile.AppendEntries(&o.Log, 1, f) != nil {
		o.Stale = true
	} else {
		o.WriteSpare(f)
	}
	o.Log.Unsynced, o.Garbage = unsynced, o.Garbage+o.Log.Size-size
}

func (s *Store) outboxHost() outfile.Host {
	return outfile.Host{Dir: s.files(), Channel: s.options.Channel, Codec: s.options.Codec, FellShort: s.fellShort, Lacks: s.lacksCite, Expect: s.expectKeyTables}
}

func (s *Store) outboxPath() string { return s.path(outfile.Name) }

// writableOutbox creates the files, or opens the log again after a rewrite.
func (s *Store) writableOutbox() (err error) {
	switch o := &s.outbox; {
	case o.Incomplete:
		s.maintenanceDue = true
		return cmp.Or(s.fault, errIncomplete)
	case o.Log.File != nil:
	case o.Log.Size == 0:
		if err = s.createTail(&o.Log, s.outboxPath(), outfile.MarkValues); err == nil {
			o.Spare.Close()
			_ = s.createTail(&o.Spare, s.path(outfile.SpareName), outfile.MarkValues) // WriteSpare sees to a failure
		}
	default:
		o.Log.File, err = s.fs.Open(s.outboxPath())
	}
	return err
}

var errIncomplete = fmt.Errorf("%w: the outbox has yet to be written anew", ErrDamaged)

// A wrapper is a bundle that this node has made with no message of another's: its own messages packed, or a fold of heads.
// The next saved message cites it, perhaps before any other member has it. So the outbox keeps a copy, and saved
// messages do not rest on one record of the log. The copy is no entry and needs no sync: that of the next entry covers it.

// Wrappers returns the copies, oldest first. The slice is valid until the store changes.
func (s *Store) Wrappers() []*wire.Bundle { return s.outbox.Wrappers.Bundles }

// keepWrapper copies a bundle that has entered the log, if it is a wrapper of what is still unconfirmed. On a full disk the
// copy would take the room that the rest of the outbox needs to enter the log.
func (s *Store) keepWrapper(b *wire.Bundle) {
	o := &s.outbox
	if s.starved() || b.Solo() || b.Publisher != s.options.Author || slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return m.Author != b.Publisher }) {
		return
	}
	if n := len(b.Messages); n > 0 && (len(o.Bundles) == 0 || b.Messages[n-1].ID.Height < o.Bundles[0].ID.Height) {
		return
	}
	if o.Wrappers.Add(b) {
		f := outfile.WrapperFrame(b)
		s.writeUnsynced(f)
		o.Rewrite.Repeat(f, wire.ID{})
	}
}
