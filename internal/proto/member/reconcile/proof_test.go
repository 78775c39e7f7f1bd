package reconcile_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/member/reconcile"
)

// keepAnswering has every neighbour answer with those flags, each time that it is asked.
func (s *script) keepAnswering(d time.Duration, flags frame.SummaryFlags) {
	for end := s.now.Add(d); s.now < end; s.wait(100 * time.Millisecond) {
		for slot := range s.peers {
			s.answer(slot, flags)
		}
	}
}

func TestWhatAnswersProve(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		flags            frame.SummaryFlags
		unreached, crowd bool
		assured, witness time.Duration
	}{
		"a witness":               {frame.SummarySynced, true, true, 0, 0},
		"every member":            {0, false, false, 0, 0},
		"all but an absent one":   {0, true, false, 10 * time.Second, 40 * time.Second},
		"a part of a crowd":       {0, false, true, 10 * time.Second, 40 * time.Second},
		"all, but all recovering": {frame.SummaryRecovering, false, false, never, never},
	} {
		s := newScript(t, 12)
		s.unreached, s.crowd = c.unreached, c.crowd
		ticket := s.Demand(s.now)
		for began := s.now; s.now.Sub(began) < time.Minute; {
			s.keepAnswering(300*time.Millisecond, c.flags)
			assured, witness := s.now.Sub(began) > c.assured, s.now.Sub(began) > c.witness
			if s.Assured() != assured || s.Vouched() >= ticket != assured || s.SeeksWitness() == assured || s.Witness(s.now) != witness {
				t.Fatalf("%s, after %v: assured %v, seeking %v, witness %v", name, s.now.Sub(began), s.Assured(), s.SeeksWitness(), s.Witness(s.now))
			}
		}
		if s.expect(true, "the member's own work goes on"); (s.Doubt() == reconcile.OnlyRecovering) != (c.assured == never) {
			t.Errorf("%s: the doubt is %v", name, s.Doubt())
		}
	}
}

func TestAWitnessIsFoundBehindEightThatHaveJustWoken(t *testing.T) {
	s := newScript(t, 12)
	s.crowd = true
	ticket := s.Demand(s.now)
	for range 3 {
		for slot := range 11 {
			s.answer(slot, 0)
		}
		s.answer(11, frame.SummarySynced)
	}
	if s.Vouched() < ticket {
		t.Error("the last neighbour is not asked")
	}
}

func TestAPublicMemberOutlastsItsLastLinkUnlessAServerFellSilent(t *testing.T) {
	for name, c := range map[string]struct {
		public, theirsPublic, goodbye bool
		lasted                        time.Duration
		witness                       bool
	}{
		"a phone that is left alone": {false, true, true, time.Hour, false},
		"a server's goodbye":         {true, true, true, time.Hour, true},
		"a server's silence":         {true, true, false, time.Hour, false},
		"a phone's silence":          {true, false, false, time.Hour, true},
		"a public visitor's silence": {true, true, false, 20 * time.Second, true},
	} {
		s := newScript(t, 2)
		s.keepAnswering(time.Second, frame.SummarySynced)
		s.wait(c.lasted)
		s.public, s.peers[0].Public, s.peers[0].SaidGoodbye = c.public, c.theirsPublic, c.goodbye
		s.drop(0)
		if s.drop(0); s.Witness(s.now) != c.witness || s.Assured() {
			t.Errorf("%s: witness %v, assured %v", name, s.Witness(s.now), s.Assured())
		}
	}
}

func TestWitnessesGetTheirTimeFromTheAppsFirstCall(t *testing.T) {
	s := newScript(t, 3)
	s.crowd = true
	if s.keepAnswering(15*time.Second, 0); !s.Assured() || s.SeeksWitness() {
		t.Fatal("a member whose app does not wait goes on looking")
	}
	ticket := s.Demand(s.now)
	if s.keepAnswering(9*time.Second, 0); s.Vouched() >= ticket {
		t.Fatal("nobody has been dialled for long")
	}
	if s.keepAnswering(2*time.Second, 0); s.Vouched() < ticket {
		t.Fatal("they have had their time")
	}
	ticket = s.Demand(s.now)
	if s.keepAnswering(time.Second, 0); s.Vouched() < ticket {
		t.Error("the next call waits again")
	}
}

func TestTheStatusWaitsForAWitnessWithoutFurtherRounds(t *testing.T) {
	s := newScript(t, 3)
	s.unreached = true
	if s.keepAnswering(9*time.Second, 0); s.Assured() || !s.Finished(1) || s.Finished(2) {
		t.Fatalf("assured %v, after a second round: %v", s.Assured(), s.Finished(2))
	}
	if s.wait(time.Second); !s.Assured() {
		t.Error("the absent have had their time")
	}
}

func TestAnExcuseOutlastsALinkAndEndsWithTheRecovery(t *testing.T) {
	s := newScript(t, 1)
	s.unreached = true
	relink := func(flags frame.SummaryFlags) {
		p := s.peers[0]
		s.drop(0)
		s.peers = append(s.peers, p)
		s.Up(s.now, p)
		s.keepAnswering(15*time.Second, flags)
	}
	relink(frame.SummaryRecovering)
	s.Excuse(s.now)
	if relink(frame.SummaryRecovering); !s.Assured() {
		t.Fatal("a new link has undone the app's word")
	}
	relink(0)
	if relink(frame.SummaryRecovering); s.Assured() {
		t.Error("it covers a later recovery too")
	}
}
