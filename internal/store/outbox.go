package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

var errKeyUsed = errors.New("a message has already been saved under this key")

// outbox holds this node's messages until they are confirmed.
type outbox struct {
	// log has each entry twice, and commits sync it. The spare has each once more, in a file of its own, and
	// is left to the system to write out. It is read only where the log shows damage.
	log, spare tail
	bundles    []*wire.Bundle
	notes      []note // one for each of bundles
	wrappers   wrappers
	keyring
	// since is an index of the log. This node's messages up to it are confirmed, and the file lists each later one,
	// as saved or as confirmed.
	since uint64
	// through is a later index. If the file is whole, those up to it that it does not list are confirmed.
	through uint64
	// strays says which kinds of row strays have ever been given.
	strays strayRows

	// serial numbers the last entry in the file.
	serial  uint64
	durable outboxPoint
	// confirmedThrough is what the mark says: the messages up to that serial number are confirmed.
	confirmedThrough uint64
	// garbage is how many bytes of the file a rewrite would save.
	garbage int64
	// lowestRemoved is the least height among the messages that have left the outbox but not its files, or 0.
	lowestRemoved uint64
	// stale is true if the files are damaged or lack a confirmation, and should be rewritten.
	stale bool
	// incomplete is true if memory holds entries that the log lacks. It takes no more until it is rewritten.
	incomplete bool
	// noRoom is true if a rewrite has found the disk full since the last erasure.
	noRoom bool
	// rewrite is the running commit's, or nil.
	rewrite *rewriteJob
	// lost, whole and confirmed are what Open found: see Losses.
	lost      int
	whole     bool
	confirmed wire.ID
}

// note is what the outbox keeps beside a message.
type note struct {
	serial uint64
	key    keyHash
}

// outboxPoint is how far the outbox's files went at some time.
type outboxPoint struct {
	serial      uint64
	size, spare int64
}

func (o *outbox) point() outboxPoint { return outboxPoint{o.serial, o.log.size, o.spare.size} }

// Save adds a solo bundle to the outbox, under an idempotency key unless that is empty. The caller has asked
// Recall. The next commit makes it durable. After an error nothing has changed.
func (s *Store) Save(b *wire.Bundle, key string) error {
	o := &s.outbox
	h := entryHead{kind: kindSaved, key: hashKey(key)}
	if _, used := o.uses[h.key]; used {
		return errKeyUsed
	}
	if end := s.active().end; end != s.durable.end {
		h.kind, h.follows = kindFollows, positionOf(end.last.Index, end.chain) // the chain covers records without entries too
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
	o.add(b, note{o.serial, h.key})
	return nil
}

// addEntry writes the entry with the next serial number, or nothing.
func (s *Store) addEntry(h entryHead, body []byte) error {
	o := &s.outbox
	h.serial = o.serial + 1
	f := outboxFrame{h, body}
	if err := s.writableOutbox(); err != nil {
		return err
	}
	if err := o.log.appendEntries(copies, f); err != nil {
		return err
	}
	o.writeSpare(f)
	o.rewrite.repeat(f, wire.ID{})
	o.serial++
	return nil
}

func (o *outbox) add(b *wire.Bundle, n note) {
	o.bundles, o.notes = append(o.bundles, b), append(o.notes, n)
	if n.key != (keyHash{}) {
		o.remember(n.key, use{b.ID, payloadOf(&b.Messages[0])})
	}
}

// Outbox returns the unconfirmed bundles, durable or not, in the order of saving. The slice is valid
// until the store changes.
func (s *Store) Outbox() []*wire.Bundle { return s.outbox.bundles }

// Confirm takes a message out of the outbox, and returns it, or nil. The next commit makes that durable, and needs no
// room on the disk for it.
func (s *Store) Confirm(id wire.ID) *wire.Bundle {
	o := &s.outbox
	i := slices.IndexFunc(o.bundles, func(b *wire.Bundle) bool { return b.ID == id })
	if i < 0 {
		return nil
	}
	b := o.bundles[i]
	f := outboxFrame{entryHead: entryHead{kind: kindConfirmed, serial: o.notes[i].serial}}
	s.writeUnsynced(f)
	o.rewrite.repeat(f, id)
	o.cancel(i, kindConfirmed)
	s.backlog.counted = s.backlog.counted && len(o.bundles) > 0 // some may have left without entering the log
	if o.stale && !o.incomplete {
		o.markConfirmed()
	}
	o.log.unsynced = o.log.unsynced || o.log.file != nil && !o.incomplete
	s.maintenanceDue = s.maintenanceDue || s.outboxHoldsTrimmed()
	return b
}

// noteThrough records that the outbox is as new as the log, so that Open need not look for own messages in what is sealed.
func (s *Store) noteThrough() {
	o := &s.outbox
	if o.through = s.End().Index; o.log.size == 0 || o.stale { // stale files may lack the row of a stray
		o.stale, s.maintenanceDue = true, true
	} else {
		s.writeUnsynced(outboxFrame{entryHead{kind: kindThrough}, binary.AppendUvarint(nil, o.through)})
	}
}

// CreateOutbox has the next commit write the outbox's files, if there are none.
func (s *Store) CreateOutbox() {
	if s.outbox.log.size == 0 {
		s.noteThrough()
	}
}

// writeUnsynced adds a frame that has no serial number of its own, and asks for no commit.
func (s *Store) writeUnsynced(f outboxFrame) {
	o := &s.outbox
	size, unsynced := o.log.size, o.log.unsynced
	if s.writableOutbox() != nil || o.log.appendEntries(1, f) != nil {
		o.stale = true
	} else {
		o.writeSpare(f)
	}
	o.log.unsynced, o.garbage = unsynced, o.garbage+o.log.size-size
}

func (o *outbox) cancel(i int, kind byte) {
	b, key := o.bundles[i], o.notes[i].key
	o.garbage += copies * int64(entryOverhead+len(b.Raw))
	o.noteRemoved(b.ID.Height)
	if i == 0 { // the usual case, which must not move thousands of others
		o.bundles[0] = nil
		o.bundles, o.notes = o.bundles[1:], o.notes[1:]
	} else {
		o.bundles, o.notes = slices.Delete(o.bundles, i, i+1), slices.Delete(o.notes, i, i+1)
	}
	o.dropWrappers(b.ID.Height)
	switch {
	case o.uses[key].id != b.ID:
	case kind == kindDiscarded:
		delete(o.uses, key)
	default:
		o.retired = append(o.retired, key)
	}
}

// noteRemoved notes that the files hold a message of that height which has left the outbox. Zero is none.
func (o *outbox) noteRemoved(height uint64) {
	o.lowestRemoved = min(cmp.Or(o.lowestRemoved, height), cmp.Or(height, o.lowestRemoved))
}

func (s *Store) advanceOutbox(p outboxPoint) {
	o := &s.outbox
	grown := p.serial != o.durable.serial
	if o.durable = p; grown {
		o.markFiles()
	}
}

func (s *Store) rollBackOutbox() {
	o := &s.outbox
	keep := len(o.notes)
	for ; keep > 0 && o.notes[keep-1].serial > o.durable.serial; keep-- {
		delete(o.uses, o.notes[keep-1].key)
	}
	o.bundles, o.notes, o.serial = o.bundles[:keep], o.notes[:keep], o.durable.serial
	o.log.fresh = fresh{spoilt: true} // the failed sync may have been that of an earlier cut
	o.spare.cut(max(o.durable.spare, headerSize(outboxMarkValues)))
	if o.log.cut(max(o.durable.size, headerSize(outboxMarkValues))) {
		o.stale = true // confirmations may have gone with the cut
	}
}
