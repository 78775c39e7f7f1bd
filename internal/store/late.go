package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
)

// An entry is marked late if an earlier one may have been written after it. Either the member had stopped waiting for it,
// or another message has overtaken it.

// isLate reports that of m, which has come in b.
func (s *Store) isLate(b *wire.Bundle, m *wire.Message) bool {
	return s.wasPassed(b, m) || s.Overtaken(b, m)
}

func (s *Store) wasPassed(b *wire.Bundle, m *wire.Message) bool {
	return b.Contents.Low < s.skipMarkers.Above && s.skipMarkers.Late(b, m)
}

// lateCount returns one more than the index of the highest late message of b, or 0.
func (s *Store) lateCount(b *wire.Bundle, skipped *logfile.Skips) (count int) {
	for i := range b.Messages {
		m := &b.Messages[i]
		if !skipped.Has(i) && (count == 0 || m.ID.Height > b.Messages[count-1].ID.Height) && s.isLate(b, m) {
			count = i + 1
		}
	}
	return count
}

// lateApart returns the messages of b that must be logged alone, in order: its late ones, and its lower new ones too if those follow any.
// An overtaken message can show that the next is overtaken too, so then all are.
func (s *Store) lateApart(b *wire.Bundle) (late []*wire.Message, err error) {
	if b.Solo() || s.lateCount(b, nil) == 0 {
		return nil, nil
	}
	h, err := s.headFor(b)
	count := s.lateCount(b, h.Skips)
	if err != nil || count == 0 {
		return nil, err
	}
	overtaken, top := s.Overtaken(b, &b.Messages[count-1]), b.Messages[count-1].ID.Height
	var news []wire.ID
	var low []*wire.Message
	for i := range b.Messages {
		switch m := &b.Messages[i]; {
		case h.Skips.Has(i):
		case s.isLate(b, m):
			late, low = append(late, m), append(low, m)
		case overtaken || m.ID.Height <= top:
			news, low = append(news, m.ID), append(low, m)
		}
	}
	followsNews := func(m *wire.Message) bool {
		return slices.ContainsFunc(m.Deps, func(dep wire.ID) bool { return slices.Contains(news, dep) })
	}
	switch {
	case len(news) == 0:
		return nil, nil
	case overtaken || slices.ContainsFunc(late, followsNews):
		return low, nil
	}
	return late, nil
}
