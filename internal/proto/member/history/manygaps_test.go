package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/shared/linkplan"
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
	var got, want linkplan.List
	a.Needs(&got)
	if want.Add(linkplan.Gap, true); got != want {
		t.Errorf("the needs are %+v", got)
	}
}

func TestAMomentsStayCountsWithTheBreakBeforeIt(t *testing.T) {
	for away, most := range map[time.Duration]int{20 * time.Second: 30, 100 * time.Millisecond: 100} {
		p, a := newPlay(t, at(5), frame.NeverHad)
		a.far[0].keeper = true
		a.Seek(p.now, at(5))
		stays, began, peers := 0, p.now, a.peers
		for ; len(a.Missing) == 0 && stays <= most; stays++ {
			p.run(900*time.Millisecond, nil)
			a.peers = nil
			a.Down(p.now, peers[0])
			p.now, a.peers = p.now.Add(away), peers
			a.Up(p.now, peers[0])
		}
		if took := p.now.Sub(began); stays > most || took < history.MissingAfter {
			t.Errorf("with breaks of %v, the report takes %d stays and %v", away, stays, took)
		}
	}
}
