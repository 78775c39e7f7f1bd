package store

import (
	"crypto/sha256"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// keptKeys is how many idempotency keys outlive the confirmation of their messages.
const keptKeys = 10_000

var errKeyUsed = errors.New("a message has already been saved under this key")

// keyHash stands for an idempotency key of any length. Zero is no key.
type keyHash [wire.HashSize]byte

func hashKey(key string) keyHash {
	if key == "" {
		return keyHash{}
	}
	sum := sha256.Sum256([]byte(key))
	return keyHash(sum[:])
}

// outbox holds this node's messages until they are confirmed.
type outbox struct {
	log     tail
	bundles []*wire.Bundle
	notes   []note // one for each of bundles
	keys    map[keyHash]wire.ID
	// retired holds the keys of confirmed messages, oldest first.
	retired []keyHash

	// serial numbers the last entry in the file.
	serial  uint64
	durable outboxPoint
	// garbage is how many bytes of the file a rewrite would save.
	garbage int64
	// stale is true if the file is damaged or lacks a confirmation, and should be rewritten.
	stale bool
	lost  int
}

type note struct {
	serial uint64
	key    keyHash
	// early is true if the log had records that were not durable when the message was saved.
	early bool
}

// outboxPoint is how far the outbox's file went at some time.
type outboxPoint struct {
	serial uint64
	size   int64
}

func (o *outbox) point() outboxPoint { return outboxPoint{o.serial, o.log.size} }

// Save adds a solo bundle to the outbox, under an idempotency key unless that is empty. The next commit
// makes it durable. After an error nothing has changed.
func (s *Store) Save(b *wire.Bundle, key string) error {
	o := &s.outbox
	n := note{o.serial + 1, hashKey(key), s.active().end != s.durable.end}
	if _, used := o.keys[n.key]; used {
		return errKeyUsed
	}
	if err := s.writableOutbox(); err != nil {
		return err
	}
	if err := s.writeEntry(&o.log, n.head(), b.Raw); err != nil {
		return err
	}
	o.serial++
	o.add(b, n)
	return nil
}

func (o *outbox) add(b *wire.Bundle, n note) {
	o.bundles, o.notes = append(o.bundles, b), append(o.notes, n)
	o.remember(n.key, b.ID)
}

func (o *outbox) remember(key keyHash, id wire.ID) {
	if key == (keyHash{}) {
		return
	}
	if o.keys == nil {
		o.keys = make(map[keyHash]wire.ID)
	}
	if _, known := o.keys[key]; known { // a key that had expired, by confirmations that the file lacks
		o.retired = slices.DeleteFunc(o.retired, func(other keyHash) bool { return other == key })
	}
	o.keys[key] = id
}

// Sent returns the message saved under key. It knows the keys in the outbox, durable or not, and those
// of the last 10,000 confirmed messages that had one.
func (s *Store) Sent(key string) (wire.ID, bool) {
	id, found := s.outbox.keys[hashKey(key)]
	return id, found
}

// Outbox returns the unconfirmed bundles, durable or not, in the order of saving. The slice is valid
// until the store changes.
func (s *Store) Outbox() []*wire.Bundle { return s.outbox.bundles }

// LostFromOutbox returns how many saved, unconfirmed messages Open found damaged in both their copies.
func (s *Store) LostFromOutbox() int { return s.outbox.lost }

// Confirm takes a message out of the outbox. That needs no sync and no room on the disk: if the note of
// it is lost, the message is back after a restart, and is confirmed again.
func (s *Store) Confirm(id wire.ID) { s.cancel(id, kindConfirmed) }

// Discard is Confirm for a message that will never be sent. Its key is free again.
func (s *Store) Discard(id wire.ID) { s.cancel(id, kindDiscarded) }

func (s *Store) cancel(id wire.ID, kind byte) {
	o := &s.outbox
	i := slices.IndexFunc(o.bundles, func(b *wire.Bundle) bool { return b.ID == id })
	if i < 0 {
		return
	}
	size, unsynced := o.log.size, o.log.unsynced
	head := entryHead{kind: kind, serial: o.notes[i].serial}
	if s.writableOutbox() != nil || s.appendFrame(&o.log, head.append(beginFrame(s.scratch)), nil, nil) != nil {
		o.stale = true
	}
	o.log.unsynced, o.garbage = unsynced, o.garbage+o.log.size-size
	o.cancel(i, kind)
}

func (o *outbox) cancel(i int, kind byte) {
	b, key := o.bundles[i], o.notes[i].key
	o.garbage += copies * int64(entryOverhead+len(b.Raw))
	if i == 0 { // the usual case, which must not move thousands of others
		o.bundles[0] = nil
		o.bundles, o.notes = o.bundles[1:], o.notes[1:]
	} else {
		o.bundles, o.notes = slices.Delete(o.bundles, i, i+1), slices.Delete(o.notes, i, i+1)
	}
	switch {
	case o.keys[key] != b.ID:
	case kind == kindDiscarded:
		delete(o.keys, key)
	default:
		o.retire(key)
	}
}

func (o *outbox) retire(key keyHash) {
	if o.retired = append(o.retired, key); len(o.retired) > keptKeys {
		delete(o.keys, o.retired[0])
		o.retired = o.retired[1:]
	}
}

func (s *Store) advanceOutbox(p outboxPoint) {
	o := &s.outbox
	if p.serial != o.durable.serial {
		s.mark(&o.log, p.serial)
		o.durable = p
	}
}

func (s *Store) rollBackOutbox() {
	o := &s.outbox
	keep := len(o.notes)
	for ; keep > 0 && o.notes[keep-1].serial > o.durable.serial; keep-- {
		delete(o.keys, o.notes[keep-1].key)
	}
	o.bundles, o.notes, o.serial = o.bundles[:keep], o.notes[:keep], o.durable.serial
	if o.log.cut(max(o.durable.size, headerSize(outboxMarkValues))) {
		o.stale = true // confirmations may have gone with the cut
	}
}
