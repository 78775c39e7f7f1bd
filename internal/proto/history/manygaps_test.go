package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/need"
)

func TestSearchesThatHaveSpreadAllResumeAtOnce(t *testing.T) {
	ids := span(1, 12)
	p, a := newPlay(t, ids, frame.NeverHad)
	var stored folder.Waits
	for _, id := range ids[:9] {
		stored.Gaps = append(stored.Gaps, folder.GapWait{ID: id, Unheld: time.Second})
	}
	a.Resume(stored)
	a.Seek(p.now, ids)
	a.far[0].deaf = true
	p.run(time.Second/2, nil)
	p.same("searched for", a.Sought(len(ids)), ids)
}

func TestAResumedSearchWaitsOnlyForAKeeper(t *testing.T) {
	p, a := newPlay(t, at(5), frame.NeverHad, frame.NeverHad)
	a.Resume(folder.Waits{Gaps: []folder.GapWait{{ID: at(5)[0], Unheld: time.Second}}})
	a.Seek(p.now, at(5))
	a.far[0].keeper, a.far[1].deaf = true, true
	if p.run(time.Second, nil); a.Waits.Gaps[0].Unheld < 1250*time.Millisecond {
		t.Errorf("a second's stay brings the wait from 1s to %v", a.Waits.Gaps[0].Unheld)
	}
}

func TestASearchUnderWayIsANeedThoughKeepersHaveDeniedNothing(t *testing.T) {
	p, a := newPlay(t, at(5), frame.NeverHad)
	p.run(10*time.Second, nil)
	var got, want need.List
	a.Needs(&got)
	if want.Add(need.Gap, true); got != want {
		t.Errorf("the needs are %+v", got)
	}
}
