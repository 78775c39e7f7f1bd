package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// below is a.Compare(b) < 0, but seldom looks past the first bytes of the hashes.
func below(a, b *wire.ID) bool {
	if a.Height != b.Height {
		return a.Height < b.Height
	}
	if tagOf(a) != tagOf(b) {
		return tagOf(a) < tagOf(b)
	}
	return *a != *b && a.Compare(*b) < 0
}

// uncovered removes the heads that b cites or holds. Only a message that it skips can have been one.
func uncovered(heads []wire.ID, b *wire.Bundle, skipped *skips) []wire.ID {
	heads = without(heads, b.Cites)
	if skipped == nil {
		return heads
	}
	return slices.DeleteFunc(heads, func(id wire.ID) bool { return b.Contents.MayHold(id) && b.Covers(id) })
}

// without removes gone from ids, in one pass. Both ascend.
func without(ids, gone []wire.ID) []wire.ID {
	if len(gone) == 0 {
		return ids
	}
	kept := searchBack(len(ids), func(i int) bool { return ids[i].Height >= gone[0].Height })
	next := kept
	for ; next < len(ids) && len(gone) > 0; next++ {
		for len(gone) > 0 && below(&gone[0], &ids[next]) {
			gone = gone[1:]
		}
		if len(gone) == 0 || gone[0] != ids[next] {
			ids[kept] = ids[next]
			kept++
		}
	}
	return append(ids[:kept], ids[next:]...)
}

func (s *Store) addHead(id wire.ID) {
	i := searchBack(len(s.heads), func(i int) bool { return !below(&s.heads[i], &id) })
	s.heads = slices.Insert(s.heads, i, id)
}

// Heads returns the delivered bundles that no delivered bundle covers, in ascending order. They stay
// heads when they are trimmed. The slice is valid until the store changes.
func (s *Store) Heads() []wire.ID { return s.heads }

// DurableHeads is Heads for the durable bundles.
func (s *Store) DurableHeads() []wire.ID { return s.durableHeads }
