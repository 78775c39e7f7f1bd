package history_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/member/history"
)

// sleep takes a member and its only neighbour off their link for a while.
func (p *play) sleep(a *actor, d time.Duration) {
	other := a.far[0]
	for _, end := range []*actor{a, other} {
		peer := end.peers[0]
		end.peers, end.far = nil, nil
		end.Down(p.now, peer)
	}
	p.run(d, nil)
	p.link(a, other)
}

// restart leaves a member only what it has stored.
func (p *play) restart(a *actor, stored *folder.Waits) { p.restartAfter(time.Minute, a, stored) }

// restartAfter is restart for a member that finds its neighbour after so long.
func (p *play) restartAfter(alone time.Duration, a *actor, stored *folder.Waits) {
	if a.Waits != nil {
		*stored = *a.Waits
	}
	a.History = history.New(&a.out, a)
	a.Resume(*stored)
	a.Watch(p.now)
	p.sleep(a, alone)
}

func TestShortWakesAddUpToTheWholeWaitAndNoLess(t *testing.T) {
	for _, awake := range []time.Duration{5 * time.Second, 12 * time.Second, 25 * time.Second} {
		p, a := newPlay(t, at(5), frame.Forgot)
		a.consents = true
		var online time.Duration
		for ; len(a.SkipMarkers) == 0 && online < 2*time.Minute; p.sleep(a, 10*time.Minute) {
			online += p.run(awake, func() bool { return len(a.SkipMarkers) > 0 })
		}
		if online < history.MissingAfter || online > 50*time.Second {
			t.Errorf("in wakes of %v it gave up %v after %v online", awake, a.givenUp(), online)
		}
	}
}

func TestShortRunsAddUpEvenIfTheGapHasMovedUpEachTime(t *testing.T) {
	for _, rise := range []uint64{0, 100} {
		p, a := newPlay(t, at(5), frame.Forgot)
		var stored folder.Waits
		var online time.Duration
		for a.consents = true; online < 2*time.Minute; p.restart(a, &stored) {
			a.Heads(p.now, a.peers[0], &frame.Summary{Top: 9000, Floor: a.waits[0].Height + 1}, 0)
			if online += p.run(10*time.Second, func() bool { return len(a.SkipMarkers) > 0 }); len(a.SkipMarkers) > 0 {
				break
			}
			a.waits = at(a.waits[0].Height + rise)
		}
		if online < history.MissingAfter || online > 80*time.Second {
			t.Errorf("with a rise of %d it gave up %v after %v online", rise, a.givenUp(), online)
		}
	}
}

func TestWaitBeginsAnewOnceAHolderHasBeenSeen(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	a.consents = true
	p.run(28*time.Second, nil)
	p.actors[1].holds = at(5)
	p.sleep(a, time.Minute)
	p.run(5*time.Second, nil)
	p.actors[1].holds = nil
	p.sleep(a, time.Minute)
	if took := p.decide(a); took < history.MissingAfter {
		t.Errorf("it gave up %v after %v", a.givenUp(), took)
	}
}

func TestOutrunMemberDoesNotWaitAgainForWhatWasTrimmedMeanwhile(t *testing.T) {
	for crowded, quick := range map[bool]bool{true: true, false: false} {
		p, a := newPlay(t, at(5), frame.Forgot)
		a.consents, a.crowded = true, crowded
		p.decide(a)
		a.Heads(p.now, a.peers[0], &frame.Summary{Top: 9000, Floor: 1000}, 0)
		a.waits = at(900)
		a.Watch(p.now)
		if took := p.run(time.Minute, func() bool { return len(a.SkipMarkers) == 2 }); took < 8*time.Second != quick {
			t.Errorf("its buffer was full: %v; the second gap took %v", crowded, took)
		}
	}
}

// None of these is a finding that nobody holds the ID.
func TestSearchThatGetsNowhereIsReportedAndNeverGivenUpUnasked(t *testing.T) {
	for name, hinder := range map[string]func(*play){
		"a neighbour has no room":    func(p *play) { p.actors[2].stubborn = true },
		"a distant member has none":  func(p *play) { p.add(p.actors[2], frame.Forgot).stubborn = true },
		"a neighbour never answers":  func(p *play) { p.actors[2].deaf = true },
		"the holder is out of reach": func(p *play) { p.add(p.add(p.actors[2], frame.Forgot), frame.Unaware).holds = at(5, 6, 7, 8, 9) },
	} {
		p, a := newPlay(t, at(5, 6, 7, 8, 9), frame.Forgot, frame.Forgot)
		a.consents = true
		hinder(p)
		p.run(100*time.Second, nil)
		reported := slices.Clone(a.Missing)
		if p.run(30*time.Minute, nil); len(reported) != 5 || len(a.SkipMarkers) > 0 {
			t.Errorf("%s: it reported %v, and gave up %v", name, reported, a.givenUp())
		}
	}
}

func TestRefusedSearchEndsOnceThereIsRoom(t *testing.T) {
	for _, refusedFor := range []time.Duration{10 * time.Second, 5 * time.Minute} {
		p, a := newPlay(t, at(5), frame.Forgot)
		far := p.add(p.actors[1], frame.Forgot)
		a.consents, far.stubborn = true, true
		p.run(refusedFor, nil)
		far.stubborn = false
		if took := p.run(refusedFor+2*time.Minute, func() bool { return len(a.SkipMarkers) > 0 }); took < history.MissingAfter || len(a.SkipMarkers) == 0 {
			t.Errorf("refused for %v, it gave up %v after %v more", refusedFor, a.givenUp(), took)
		}
	}
}

func TestMissingBundleIsWithdrawnOnceItHoldsUpNothing(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Unaware)
	p.decide(a)
	a.waits = nil // the parked bundles were evicted
	p.run(time.Minute, nil)
	p.same("missing", a.MissingIDs(), at(5))
	a.idle = true
	a.Changed()
	a.Watch(p.now)
	p.run(10*time.Second, nil)
	p.same("withdrawn", a.Found, at(5))
	p.same("dropped with what is parked behind it", a.Dropped, at(5))
}

func TestNewNeighbourIsAskedForWhatTheAppHasGivenUp(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Insists)
	p.decide(a)
	a.GiveUp(p.now)
	p.run(time.Hour, nil)
	p.add(a, frame.Unaware).holds = at(5)
	if p.run(time.Second, nil); len(a.Offers) != 1 || a.Offers[0] != (history.Offer{From: a.peers[1], ID: at(5)[0]}) {
		t.Errorf("it fetches %v", a.Offers)
	}
}

func TestNeighbourThatGetsWhatTheAppHasGivenUpIsAskedAgain(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Insists)
	p.decide(a)
	a.GiveUp(p.now)
	p.run(10*time.Second, nil)
	p.actors[1].holds = at(5)
	if p.run(10*time.Second, nil); len(a.Offers) == 0 {
		t.Error("it is not fetched")
	}
}

// A message that stays missing keeps the member from being synced, which would end all its waits.
func TestWaitForHistoryThatHasComeShortensNoLaterSearch(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	a.consents = true
	a.Heads(p.now, a.peers[0], &frame.Summary{Top: 9000, Floor: 1000}, 0)
	p.run(28*time.Second, nil)
	a.holds, a.waits = at(5), nil
	a.Changed()
	p.sleep(a, time.Hour)
	a.waits = at(900)
	a.Watch(p.now)
	online := p.run(10*time.Second, nil)
	p.sleep(a, time.Second)
	if online += p.decide(a); online < history.MissingAfter {
		t.Errorf("it gave up %v after %v", a.givenUp(), online)
	}
}

// The member's earlier searches still stand at each start, so their gaps open again. Only the newest holds up its messages.
func TestShortRunsGetPastTheNewestGapWhileOlderOnesAreGivenUp(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	var stored folder.Waits
	a.consents = true
	for range 12 {
		newest := a.waits[len(a.waits)-1]
		a.Heads(p.now, a.peers[0], &frame.Summary{Top: 9000, Floor: newest.Height + 1}, 0)
		if p.run(9*time.Second, nil); slices.Contains(a.givenUp(), newest) {
			return
		}
		given := a.SkipMarkers
		a.waits = append(a.waits, at(newest.Height+100)...)
		p.restart(a, &stored)
		a.SkipMarkers = given
	}
	t.Errorf("it has given up only %v", a.givenUp())
}
