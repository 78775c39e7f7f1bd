package preview

import (
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/store"
)

// extend logs a chain of so many messages, whose first cites deps, and returns their IDs.
func extend(m *holdingstest.Member, count int, deps ...wire.ID) (ids []wire.ID) {
	for range count {
		b := m.Write(deps...)
		m.Take(b)
		ids, deps = append(ids, b.ID), []wire.ID{b.ID}
	}
	return ids
}

func logOf(m *holdingstest.Member) *Log { return &Log{Store: m.Store} }

func TestAnEstimateIncludesALowMessageThatTheKeeperLoggedEarly(t *testing.T) {
	keeper := holdingstest.New(t)
	root := extend(keeper, 1)
	side := extend(keeper, 2, root...)
	main := extend(keeper, 9, root...)
	for _, c := range []struct {
		landmarks []wire.ID
		want      int
	}{{nil, 12}, {main[8:], 2}, {main[5:6], 5}, {[]wire.ID{side[1], main[8]}, 0}, {[]wire.ID{side[0], {Height: 4}}, 10}, {[]wire.ID{{Height: 11}}, 0}} {
		if got, _, err := logOf(keeper).estimate(wire.Key{}, Request{Landmarks: c.landmarks}); got != c.want {
			t.Errorf("after %v it counts %d, want %d: %v", c.landmarks, got, c.want, err)
		}
	}
	author := keeper.Store.Get(root[0]).Publisher
	if got, _, _ := logOf(keeper).estimate(author, Request{}); got != 0 {
		t.Errorf("it counts %d of the member's own messages", got)
	}
}

func TestTheGapsOfASkipStandForEveryBranchOfTheOlderPart(t *testing.T) {
	keeper := holdingstest.New(t)
	uncited, citedLater := extend(keeper, 2), extend(keeper, 3)
	main := extend(keeper, 100)
	extend(keeper, 1, main[99], citedLater[2])
	for previewed, lastSkipped := range map[wire.ID]wire.ID{main[90]: main[50], main[20]: main[19]} {
		answer, err := logOf(keeper).Split([]wire.ID{previewed})
		keeper.Check(err)
		r := wire.NewReader(answer)
		b := ReadBoundary(&r, []wire.ID{previewed})
		if want := []wire.ID{uncited[1], citedLater[2], lastSkipped}; r.Err() != nil || !slices.Equal(b.Edge, want) || len(b.Previewed) > 0 {
			t.Fatalf("got %+v, want the edge %v", b, want)
		}
		skipMarkers := b.SkipMarkers(0, func(id wire.ID) bool { return id != uncited[1] }, nil)
		if w := skipMarkers[1]; !slices.Equal(w.Gaps, b.Edge[1:]) || w.Reason != store.SkippedAhead || len(w.Before) > 0 || w.Floor != lastSkipped.Height+1 {
			t.Errorf("it waives %+v", w)
		}
	}
}

func TestHeadsAreCitedOnlyOnceTheyAreStored(t *testing.T) {
	m := holdingstest.New(t)
	seen := NewSeen(m.Store, &m.Settings, func(change func(*folder.Settings)) { change(&m.Settings) })
	note := func(b *wire.Bundle) func(error) {
		done, wait := seen.Note(&Reply{State: State{Heads: []wire.ID{b.ID}}, Covered: seen.Noted(), Entries: []store.Entry{{Message: &b.Messages[0]}}})
		if !wait || !seen.Stored(b.ID) {
			t.Fatalf("%v is not being stored", b.ID)
		}
		return done
	}
	want := func(when string, heads ...wire.ID) {
		if t.Helper(); !slices.Equal(seen.Heads(), heads) {
			t.Fatalf("%s it would cite %v, want %v", when, seen.Heads(), heads)
		}
	}
	first := m.Write()
	second := m.Write(first.ID)
	third := m.Write(second.ID)
	note(first)(nil)
	stored := note(second)
	want("during the commit", first.ID)
	own := m.Save(first.ID)
	m.Check(m.Store.Save(own, ""))
	stored(errors.New("the disk is full"))
	want("after a failed commit", first.ID)
	note(second)(nil)
	note(third)(nil)
	if want("after three pages", third.ID); !seen.Stored(first.ID) {
		t.Error("a restart would take the head that the outbox cites for a lost message")
	}
	for _, b := range []*wire.Bundle{first, second, third} {
		m.Take(b)
	}
	seen.Committed()
	if want("once the log has them"); len(m.Settings.Previewed) > 0 {
		t.Errorf("the settings still hold %v", m.Settings.Previewed)
	}
}

func FuzzNoRequestOrAnswerCausesAPanic(f *testing.F) {
	keeper := holdingstest.New(f)
	ids := extend(keeper, 5)
	for span := range 2 * (Further + 1) {
		q := Request{Span: span / 2, Enough: int(span % 2), Limit: 3, Position: keeper.Store.End(), ID: ids[2], Landmarks: ids[:1], Noted: ids}
		answer, _ := logOf(keeper).Answer(wire.Key{}, &q)
		f.Add(q.Append(nil), answer)
	}
	f.Fuzz(func(t *testing.T, request, answer []byte) {
		r := wire.NewReader(request)
		q := ReadRequest(&r)
		if r.Err() != nil {
			return
		}
		own, err := logOf(keeper).Answer(wire.Key{}, &q)
		r = wire.NewReader(own)
		if ReadReply(&r, &q); err != nil || r.Err() != nil || r.Len() > 0 {
			t.Errorf("the answer to %+v does not parse: %v", q, err)
		}
		ReadReply(new(wire.NewReader(answer)), &q)
		ReadConfirmation(new(wire.NewReader(answer)), ids)
		ReadBoundary(new(wire.NewReader(answer)), ids)
	})
}
