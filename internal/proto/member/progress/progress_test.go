package progress_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/progress"
)

func at(millis int) mono.Time {
	return mono.Time(time.Hour).Add(time.Duration(millis) * time.Millisecond)
}

func TestScaleLearnsTheShapeOfAStream(t *testing.T) {
	s := progress.NewScale()
	for top := uint64(0); top < 600; top += 3 {
		s.Delivered(at(0), &wire.Bundle{ID: wire.ID{Height: top + 3}, Messages: make([]wire.Message, 15)}, top)
	}
	if bundles, messages := s.Bundles(301), s.Messages(100); bundles != 100 || messages < 1490 || messages > 1500 {
		t.Fatalf("301 heights hold %d bundles, and 100 bundles %d messages", bundles, messages)
	}
}

func TestGapStopsTheFlowButNotTheStream(t *testing.T) {
	s := progress.NewStream()
	if s.Heard(at(0), true); !s.Flows(at(100)) || s.ParkedFor(at(100)) != 0 {
		t.Fatal("a bundle that is delivered at once is no flow")
	}
	s.Heard(at(500), false)
	if s.Heard(at(1000), false); s.Flows(at(1000)) || s.ParkedFor(at(1000)) != time.Second || s.SilentAt() != at(1600) {
		t.Fatalf("at a gap it has parked for %v", s.ParkedFor(at(1000)))
	}
	if s.ParkedFor(s.SilentAt()) != 0 {
		t.Fatal("a stream that has ended still counts as parked")
	}
}

func TestCatchUpIsSlowOnlyIfTheStreamTakesWhatHistoryNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		fetched int
		backlog progress.Backlog
		slow    bool
	}{
		"gains little":         {399, progress.Backlog{Queued: true}, true},
		"gains enough":         {400, progress.Backlog{Queued: true}, false},
		"waits at one gap":     {0, progress.Backlog{}, false},
		"rationed, near":       {100, progress.Backlog{Queued: true, RateLimited: true, Messages: 600}, false},
		"rationed, far behind": {100, progress.Backlog{Queued: true, RateLimited: true, Messages: 601}, true},
	} {
		g, scale := progress.Gauge{}, progress.NewScale()
		g.Claimed(1000)
		g.EndPeriod(at(0), &scale, c.backlog)
		g.Claimed(1100)
		g.Arrived(c.fetched, true)
		if g.EndPeriod(at(2000), &scale, c.backlog); g.Slow() != c.slow {
			t.Errorf("%s: slow is %v", name, g.Slow())
		}
	}
}

func TestPullIsSlowUntilItPassesAHeightInTime(t *testing.T) {
	var p progress.Pull
	for _, step := range []struct {
		millis       int
		own, keepers uint64
		slow         bool
	}{{0, 5, 10, false}, {3000, 9, 20, true}, {4000, 11, 30, true}, {5000, 31, 40, false}} {
		if p.Measure(at(step.millis), wire.ID{Height: step.keepers}, func(id wire.ID) bool { return id.Height < step.own }); p.Slow(at(step.millis)) != step.slow {
			t.Errorf("it is wrong at %+v", step)
		}
	}
}
