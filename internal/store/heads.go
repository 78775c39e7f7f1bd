package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
)

// uncovered removes the heads that b cites or holds. Only a message that it skips can have been one.
func uncovered(heads []wire.ID, b *wire.Bundle, skipped *logfile.Skips) []wire.ID {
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
	kept := logfile.SearchBack(len(ids), func(i int) bool { return ids[i].Height >= gone[0].Height })
	next := kept
	for ; next < len(ids) && len(gone) > 0; next++ {
		for len(gone) > 0 && logfile.Below(&gone[0], &ids[next]) {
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
	i := logfile.SearchBack(len(s.heads), func(i int) bool { return !logfile.Below(&s.heads[i], &id) })
	s.heads = slices.Insert(s.heads, i, id)
}

// Heads returns the delivered bundles that no delivered bundle covers, in ascending order. They stay
// heads when they are trimmed. The slice is valid until the store changes.
func (s *Store) Heads() []wire.ID { return s.heads }

// DurableHeads is Heads for the durable bundles.
func (s *Store) DurableHeads() []wire.ID { return s.durableHeads }
