package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// AppendExactly is Append, but marks no message late for being packed with one that is.
//
// A record marks all its messages up to a height. If that would take in a new one, the late ones are first logged
// alone. They may stay in the log after an error.
func (s *Store) AppendExactly(b *wire.Bundle) error {
	late, err := s.lateApart(b)
	if err != nil {
		return err
	}
	for _, m := range late {
		if err := s.Append(m.Alone()); err != nil {
			return err
		}
	}
	return s.Append(b)
}

// lateApart returns the late messages of b, if they must and can go first.
func (s *Store) lateApart(b *wire.Bundle) (late []*wire.Message, err error) {
	v := &s.waivers
	if b.Solo() || b.Contents.Low >= v.Above {
		return nil, nil
	}
	h, err := s.headFor(b)
	count := v.LateCount(b, h.Skips)
	if err != nil || count == 0 {
		return nil, err
	}
	var news []wire.ID
	for i := range b.Messages {
		switch m := &b.Messages[i]; {
		case h.Skips.Has(i):
		case v.Late(b, m):
			late = append(late, m)
		case m.ID.Height <= b.Messages[count-1].ID.Height:
			news = append(news, m.ID)
		}
	}
	followsNews := func(m *wire.Message) bool {
		return slices.ContainsFunc(m.Deps, func(dep wire.ID) bool { return slices.Contains(news, dep) })
	}
	if len(news) == 0 || slices.ContainsFunc(late, followsNews) {
		return nil, nil
	}
	return late, nil
}
