package store

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Verdict is what a store knows of an ID.
type Verdict byte

const (
	// Absent means that it was certainly never delivered.
	Absent Verdict = iota
	// Unsure means that it is unknown, and under the horizon or hidden by damage.
	Unsure
	// Held means that the log holds it.
	Held
	// Forgotten means that it was trimmed or passed.
	Forgotten
)

func (v Verdict) String() string { return [...]string{"absent", "unsure", "held", "forgotten"}[v] }

// lookup returns Unsure with any error.
func (s *Store) lookup(id wire.ID) (Verdict, error) {
	at, err := s.find(&id)
	switch {
	case at.segment != nil:
		return Held, nil
	case s.passed.kinds[id] != 0:
		return Forgotten, nil
	}
	switch trimmed, ledgerErr := s.trimmed(&id); {
	case trimmed:
		return Forgotten, nil
	case err != nil || ledgerErr != nil || id.Height < s.Horizon():
		return Unsure, cmp.Or(ledgerErr, err)
	}
	return Absent, nil
}

// trimmed reports whether id, which the log does not hold, is known to have been in it.
func (s *Store) trimmed(id *wire.ID) (bool, error) {
	if id.Height >= s.past.floor {
		return false, nil
	}
	if _, isHead := slices.BinarySearchFunc(s.durableHeads, *id, wire.ID.Compare); isHead {
		return true, nil
	}
	return s.ledgersHold(id)
}

func (s *Store) has(id wire.ID) (bool, error) {
	v, err := s.lookup(id)
	return v >= Held, err
}

// Lookup says what is known of a bundle or a message.
func (s *Store) Lookup(id wire.ID) Verdict {
	v, _ := s.lookup(id)
	return v
}

// Has reports whether id is Held or Forgotten. The answer never rests on a height.
func (s *Store) Has(id wire.ID) bool { return s.Lookup(id) >= Held }

// Had reports whether id is known to have been delivered and synced here: it is Durable, or was trimmed.
func (s *Store) Had(id wire.ID) bool {
	if at, _ := s.find(&id); at.segment != nil {
		return s.durableAt(at)
	}
	trimmed, _ := s.trimmed(&id)
	return trimmed
}

// forgets reports whether anything can be under the horizon.
func (s *Store) forgets() bool { return s.past.floor > 0 || s.passed.under > 0 }

// covered reports whether m, if it is Unsure, may have been delivered or passed. Look m up first: a lookup
// that meets a bad ledger raises the horizon.
func (s *Store) covered(m *wire.Message) bool {
	return m.ID.Height < s.Horizon() && (m.ID.Height < s.passed.under || s.past.forgotten.CoversMessage(m))
}

// Old reports whether b is Unsure, and it and each of its messages may have been delivered before.
func (s *Store) Old(b *wire.Bundle) bool {
	if len(b.Messages) == 0 || !s.forgets() || s.Has(b.ID) || b.ID.Height >= s.Horizon() {
		return false
	}
	for i := range b.Messages {
		if m := &b.Messages[i]; !s.Has(m.ID) && !s.covered(m) {
			return false
		}
	}
	return b.ID.Height < s.passed.under || s.past.forgotten.CoversBundle(b)
}

// Unclassified returns the messages of b that Append would skip without knowing that they were delivered.
func (s *Store) Unclassified(b *wire.Bundle) []wire.ID {
	if !s.forgets() {
		return nil
	}
	var ids []wire.ID
	for i := range b.Messages {
		if m := &b.Messages[i]; !s.Has(m.ID) && s.covered(m) && !slices.Contains(ids, m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// skips reports whether m is to be kept out of the log.
func (s *Store) skips(m *wire.Message) (bool, error) {
	if has, err := s.has(m.ID); err != nil || !s.covered(m) {
		return has, err
	}
	if s.passed.kinds[m.ID] == passReported && m.ID.Height < s.past.horizon && s.past.forgotten.CoversMessage(m) {
		s.passed.kinds[m.ID] = passCovered
	}
	return true, nil
}
