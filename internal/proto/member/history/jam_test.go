package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/history"
)

func TestAJamPutsASearchOffOnceHoweverShortTheRuns(t *testing.T) {
	for _, run := range []time.Duration{8 * time.Second, 2 * time.Minute} {
		p, a := newPlay(t, at(5), frame.Unaware)
		var stored folder.Waits
		var online time.Duration
		for ; online < 3*time.Minute; p.restartAfter(0, a, &stored) {
			*a.peers[0] = *mesh.NewJammedPeer(0, 50*time.Millisecond, 150*time.Millisecond)
			if online += p.run(run, func() bool { return len(a.Missing) > 0 }); len(a.Missing) > 0 {
				break
			}
		}
		if online < history.MissingAfter+10*time.Second || len(a.Missing) == 0 {
			t.Errorf("in runs of %v it reported %v after %v online", run, a.Missing, online)
		}
	}
}

func TestMemberFarBehindAStreamDoesNoMoreWorkForMoreGaps(t *testing.T) {
	listed := func(gaps int) int {
		waits := make([]wire.ID, gaps)
		p, a := newPlay(t, waits, frame.Unaware)
		for second := range uint64(60) {
			for i := range waits {
				waits[i].Height = second*uint64(gaps) + uint64(i)
			}
			a.Streaming(p.now)
			a.Watch(p.now)
			p.run(time.Second, nil)
		}
		return a.listed
	}
	if few, many := listed(500), listed(4000); many > 2*few {
		t.Errorf("in a minute it went through %d IDs with 500 gaps, and %d with 4,000", few, many)
	}
}

func TestSearchesInAJamKeepToABudgetAndReportNothingThatTheyCouldNotAsk(t *testing.T) {
	waits := make([]wire.ID, 256)
	for i := range waits {
		waits[i].Height = uint64(20 + i)
	}
	p, a := newPlay(t, waits, make([]frame.Stance, 30)...)
	for slot, peer := range a.peers {
		*peer = *mesh.NewJammedPeer(slot, 50*time.Millisecond, 150*time.Millisecond)
	}
	p.run(40*time.Second, nil)
	if a.sent > 4000 || len(a.Missing) > 0 {
		t.Errorf("in 40 s it has sent %d frames, and reported %d IDs", a.sent, len(a.Missing))
	}
	if p.run(3*time.Minute, func() bool { return len(a.Missing) > 0 }); len(a.Missing) == 0 {
		t.Error("no search ends while the jam lasts")
	}
	for slot, peer := range a.peers {
		*peer = *mesh.NewPeer(slot, 50*time.Millisecond)
	}
	if p.run(3*time.Minute, func() bool { return len(a.Missing) == len(waits) }); len(a.Missing) < len(waits) {
		t.Errorf("after the jam it has reported %d of %d", len(a.Missing), len(waits))
	}
}

func TestRefusalsInAJamAddUpToNoReport(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Unaware)
	a.far[0].stubborn = true
	*a.peers[0] = *mesh.NewJammedPeer(0, 50*time.Millisecond, 150*time.Millisecond)
	if p.run(5*time.Minute, nil); len(a.Missing) > 0 {
		t.Errorf("it has reported %v, though nobody could be asked", a.Missing)
	}
}
