package store

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A borrowed cut covers all the ancestors of a message that is part of its history. But a copy of a folder forks its
// chain, and a row of the cut then also covers the other branch, whose ancestors may be anything lower. So once a message
// is taken without its cites on the word of a row alone, whatever it may follow is marked late.

// Fork stands for such messages.
type Fork struct {
	// ID is the highest of them.
	ID wire.ID
	// Taken is when that was taken, in Unix milliseconds. It cannot follow what was written later.
	Taken uint64
}

// mayFollow reports whether m may be an ancestor of those messages.
func (f Fork) mayFollow(m *wire.Message) bool { return m.ID.Height < f.ID.Height && m.Date <= f.Taken }

func (f Fork) append(b []byte) []byte {
	if f.ID.Height == 0 {
		return b
	}
	return binary.AppendUvarint(append(wire.AppendID(b, f.ID), byte(forked)), f.Taken)
}

// forkFor returns what must be waived if b is taken without its cites, or zero. A series is drawn afresh at each start,
// so no copy forks it, but format 1 has none.
func (s *Store) forkFor(b *wire.Bundle) Fork {
	v := &s.waivers
	proven := b.Solo() && v.borrowed.Names(&b.Messages[0]) || !b.Solo() && !b.Format1()
	if proven || b.ID.Height <= max(v.fork.ID.Height, v.lateUnder) || !slices.ContainsFunc(b.Cites, s.waitsFor) {
		return Fork{}
	}
	return Fork{b.ID, uint64(s.nowMilli())}
}
