package history_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/member/history"
)

// staysUntilDecided plays stays of one length until the searcher has reported its ID or given it up. It returns how many that takes, up to 200.
func (p *play) staysUntilDecided(a *actor, stay, away time.Duration) (stays int) {
	a.Seek(p.now, a.waits)
	for ; len(a.Missing)+len(a.SkipMarkers) == 0 && stays < 200; stays++ {
		p.run(stay, nil)
		p.sleepAll(away)
	}
	return stays
}

func TestASearchThatOthersCoverTakesFewerStays(t *testing.T) {
	for name, c := range map[string]struct {
		stance      frame.Stance
		keeper      bool
		least, most int
	}{
		"alone":                       {frame.NeverHad, false, 18, 30},
		"beside a keeper":             {frame.NeverHad, true, 5, 12},
		"after a neighbour's give-up": {frame.Passed, false, 5, 9},
	} {
		for _, away := range []time.Duration{20 * time.Second, 100 * time.Millisecond} {
			p, a := newPlay(t, at(5), c.stance)
			a.far[0].keeper = c.keeper
			began := p.now
			stays := p.staysUntilDecided(a, 1400*time.Millisecond, away)
			if took := p.now.Sub(began); stays < c.least || stays > c.most && away > time.Second || took < history.MissingAfter {
				t.Errorf("%s and with breaks of %v, the report takes %d stays and %v", name, away, stays, took)
			}
		}
	}
}

// Giving up takes a sweep and a neighbour's cut in one stay. Each is lost in more than half of its round trips.
func TestTheLastStayOfASearchNeedsLittleLuck(t *testing.T) {
	var counts []int
	for seed := range uint64(50) {
		p, a := newPlay(t, at(5), frame.Passed)
		p.loss, p.rng, a.consents = 0.35, rand.New(rand.NewPCG(seed, 7)), true
		counts = append(counts, p.staysUntilDecided(a, 1100*time.Millisecond, 20*time.Second))
	}
	if slices.Sort(counts); counts[len(counts)-1] > 20 {
		t.Errorf("the searches take so many stays: %v", counts)
	}
}

// The searcher's neighbour has a neighbour that is silent in some stays, and no sweep ends in those. The wait alone takes 18 stays or more.
func TestASearchEndsInTheFirstStayAfterItsWaitThatASweepCrosses(t *testing.T) {
	for name, c := range map[string]struct{ silentFrom, silentUntil, least, most int }{
		"silent early in the wait":  {0, 12, 18, 22},
		"silent until long past it": {12, 40, 41, 41},
	} {
		p, a := newPlay(t, at(5), frame.NeverHad)
		far := p.add(a.far[0], frame.NeverHad)
		a.Seek(p.now, at(5))
		stays := 0
		for ; len(a.Missing) == 0 && stays < 200; stays++ {
			far.deaf = c.silentFrom <= stays && stays < c.silentUntil
			p.run(1400*time.Millisecond, nil)
			p.sleepAll(20 * time.Second)
		}
		if stays < c.least || stays > c.most {
			t.Errorf("%s: the report takes %d stays", name, stays)
		}
	}
}
