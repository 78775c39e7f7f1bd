package store

import (
	"crypto/sha256"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A stray is a message that was saved in this folder, and that the outbox has no record of: the folder has been
// restored from an older copy, or its outbox lost. Its idempotency key is gone, so the keys list it by its nonce.

// strayKey leaves out the mark that the nonce was sent under. It takes the end of the hash, and hashKey the
// start, so that it never equals an idempotency key's.
func (s *Store) strayKey(nonce wire.Nonce) keyHash {
	copy(nonce[:], s.options.FirstMark[:])
	sum := sha256.Sum256(nonce[:])
	return keyHash(sum[sha256.Size-len(keyHash{}):])
}

// SetMark notes that the folder has drawn a new mark.
func (s *Store) SetMark(mark wire.FolderMark) { s.options.Mark = mark }

// mayBeStray reports whether m may have been saved in this folder. One that has changed its mark may have forgotten
// other changes, so any message by its key may be.
func (s *Store) mayBeStray(m *wire.Message) bool {
	o := &s.options
	return m.SentBy(o.Author, o.Mark) || o.Mark != o.FirstMark && m.Author == o.Author && !m.Format1
}

// noteStrays lists those that b has just logged. If the note is lost in a crash, Open finds them.
func (s *Store) noteStrays(b *wire.Bundle, skipped *skips) {
	o := &s.outbox
	var rows []byte
	for i := range b.Messages {
		m := &b.Messages[i]
		if skipped.has(i) || !s.mayBeStray(m) || o.holds(m.ID) {
			continue
		}
		key := s.strayKey(m.Nonce)
		if _, listed := o.uses[key]; !listed {
			rows = use{id: m.ID}.appendRow(rows, key)
		}
	}
	if rows == nil {
		return
	}
	o.replayKeyRows(rows)
	if o.strays = true; s.addEntry(entryHead{kind: kindStrays}, rows) != nil {
		o.stale = true
	}
}

// holds assumes that the outbox ascends. That of format 2 may not, and a miss then only adds a needless key.
func (o *outbox) holds(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(o.bundles, id, func(b *wire.Bundle, id wire.ID) int { return b.ID.Compare(id) })
	return found
}

// Stray returns the stray that has a nonce, if the log holds one. The nonce is short, so the caller checks
// that it is the message that it wants.
func (s *Store) Stray(nonce wire.Nonce) (id wire.ID, found bool, err error) {
	if !s.outbox.strays {
		return wire.ID{}, false, nil
	}
	u, found, err := s.useOf(s.strayKey(nonce))
	if !found {
		return wire.ID{}, false, err
	}
	verdict, err := s.lookup(u.id)
	return u.id, verdict == Held, err
}
