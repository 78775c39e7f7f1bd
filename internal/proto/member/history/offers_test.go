package history_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func span(from, count uint64) (ids []wire.ID) {
	for height := range count {
		ids = append(ids, at(from+height)...)
	}
	return ids
}

func TestOfferedHeadsAreFollowedHoweverMuchElseIsLacking(t *testing.T) {
	for name, c := range map[string]struct{ gaps, heardOf, heads uint64 }{
		"many trimmed IDs are heard of": {1, 100, 1},
		"many gaps are searched for":    {300, 0, 1},
		"one member has many heads":     {1, 0, 100},
	} {
		p, a := newPlay(t, span(500, c.gaps), frame.Forgot)
		holder := p.add(p.actors[1], frame.Unaware)
		p.run(10*time.Second, nil)
		holder.holds = span(100, c.heads)
		holder.Heads(p.now, holder.peers[0], &frame.Summary{Top: 1000, Floor: 900}, 0)
		p.run(8*time.Second, nil)
		a.Heads(p.now, a.peers[0], &frame.Summary{Top: 1000, Floor: 900, Heads: span(300, c.heardOf)}, 0)
		p.run(6*time.Second, nil)
		followed := a.GapIDs(1000)
		if lost := slices.DeleteFunc(holder.holds, func(id wire.ID) bool { return slices.Contains(followed, id) }); len(lost) > 0 {
			t.Errorf("%s: %d of %d heads are not followed", name, len(lost), c.heads)
		}
	}
}
