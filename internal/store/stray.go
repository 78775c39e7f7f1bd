package store

import (
	"crypto/sha256"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A stray is a message that was saved in this folder, and that the outbox has no record of: the folder has been
// restored from an older copy, or its outbox lost. Its idempotency key is gone, so the keys list it by its nonce.

// strayKey takes the other end of the sum than hashKey does, so that no idempotency key stands for it.
func strayKey(nonce wire.Nonce) keyHash {
	sum := sha256.Sum256(nonce[:])
	return keyHash(sum[sha256.Size-len(keyHash{}):])
}

// savedHere reports whether m has this folder's key and mark.
func (s *Store) savedHere(m *wire.Message) bool {
	return m.Author == s.options.Author && !m.Format1 && wire.FolderMark(m.Nonce[:]) == s.options.Mark
}

// noteStrays lists those that b has just logged. If the note is lost in a crash, Open finds them.
func (s *Store) noteStrays(b *wire.Bundle, skipped *skips) {
	o := &s.outbox
	var rows []byte
	for i := range b.Messages {
		m := &b.Messages[i]
		if skipped.has(i) || !s.savedHere(m) || o.holds(m.ID) {
			continue
		}
		key := strayKey(m.Nonce)
		if _, listed := o.uses[key]; !listed {
			rows = use{id: m.ID}.appendRow(rows, key)
		}
	}
	if rows == nil {
		return
	}
	o.replayKeyRows(rows)
	if o.strays = true; s.addEntry(entryHead{kind: kindStrays, serial: o.serial + 1}, rows) != nil {
		o.stale = true
	}
}

// holds can miss a message that later ones have bypassed, which then has a row too many.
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
	u, found, err := s.useOf(strayKey(nonce))
	if !found {
		return wire.ID{}, false, err
	}
	verdict, err := s.lookup(u.id)
	return u.id, verdict == Held, err
}
