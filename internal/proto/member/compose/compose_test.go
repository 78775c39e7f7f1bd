package compose_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/compose"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/store"
)

type author struct {
	*holdingstest.Member
	composer *compose.Composer
	wall     time.Time
}

func newAuthor(t *testing.T) *author {
	m := holdingstest.New(t)
	a := &author{Member: m, wall: time.UnixMilli(1e6)}
	a.composer = compose.New(compose.Config{
		Channel: m.Channel, Author: m.Key, Wall: func() time.Time { return a.wall }, Store: m.Store, Outbox: m.Outbox, Held: m.Holdings, Settings: &m.Settings,
	})
	return a
}

func (a *author) say(live bool) *wire.Message {
	deps, err := a.composer.Deps(0, nil, a.Graph.Deliver)
	a.Check(err)
	b, err := a.composer.Save(wire.Draft{Deps: deps}, live)
	a.Check(errors.Join(err, a.Store.Flush()))
	return &b.Messages[0]
}

func TestMessageCitesThePreviousOneAndTheHeadsThatAreNewSince(t *testing.T) {
	a := newAuthor(t)
	old, news := a.Write(), a.Write()
	a.Take(old)
	first := a.say(false)
	a.Take(news)
	if second := a.say(false); !slices.Equal(first.Deps, []wire.ID{old.ID}) || !slices.Equal(second.Deps, []wire.ID{news.ID, first.ID}) {
		t.Fatalf("they cite %v and %v", first.Deps, second.Deps)
	}
}

func TestFoldsCoverAllHeadsAndAreNotShown(t *testing.T) {
	a := newAuthor(t)
	for range wire.DepsWith(0) + 10 {
		a.Take(a.Write())
	}
	heads, m := slices.Clone(a.Store.Heads()), a.say(false)
	for _, dep := range m.Deps {
		b := a.Find(dep)
		if heads = slices.DeleteFunc(heads, b.Covers); !b.Solo() && slices.Contains(a.composer.ShownHeads(), dep) {
			t.Error("a fold is shown as a head")
		}
	}
	if len(heads) > 0 || len(m.Deps) > wire.DepsWith(0) {
		t.Fatalf("%d deps leave %d heads uncovered", len(m.Deps), len(heads))
	}
}

func TestBurstHasConsecutiveDatesThatNeverGoBack(t *testing.T) {
	a := newAuthor(t)
	for _, step := range []struct {
		pause time.Duration
		live  bool
		want  uint64
	}{{0, false, 1_000_000}, {time.Second, false, 1_000_001}, {0, true, 0}, {2 * time.Minute, false, 1_121_000}, {-time.Minute, false, 1_121_001}} {
		a.wall = a.wall.Add(step.pause)
		if got := a.say(step.live).Date; got != step.want {
			t.Errorf("%+v: the date is %d", step, got)
		}
	}
}

func TestPreviewedHeadsAreFoldedOnceTheyAreGivenUp(t *testing.T) {
	a := newAuthor(t)
	a.Take(a.Write())
	var heads []wire.ID
	for range wire.DepsWith(wire.MaxText) {
		heads = append(heads, a.Write().ID)
	}
	if _, err := a.composer.Deps(wire.MaxText, heads, a.Graph.Deliver); !errors.Is(err, compose.ErrBranches) {
		t.Fatalf("while the log waits for them: %v", err)
	}
	a.Store.AddSkipMarker(store.SkipMarker{Gaps: slices.SortedFunc(slices.Values(heads), wire.ID.Compare)})
	a.Check(a.Store.Flush())
	a.Store.ApplySkipMarker()
	deps, err := a.composer.Deps(wire.MaxText, heads, a.Graph.Deliver)
	a.Check(err)
	for _, dep := range deps {
		heads = slices.DeleteFunc(heads, func(id wire.ID) bool { return id == dep || a.Find(dep) != nil && a.Find(dep).Covers(id) })
	}
	if len(heads) > 0 || len(deps) > wire.DepsWith(wire.MaxText) {
		t.Errorf("%d deps leave %d heads uncovered", len(deps), len(heads))
	}
}
