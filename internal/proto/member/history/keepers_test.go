package history_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

func (m *member) Keeps() bool { return false }

func (m *member) IsKeeper(*mesh.Peer) bool { return false }

func (m *member) IsHole(wire.ID) bool { return false }

func (a *actor) IsHole(wire.ID) bool { return false }

func (a *actor) AuthorsBehind(wire.ID) int { return 1 }

func (a *actor) Refills() bool { return a.refills }

// Older keepers say Passed to phones too.
func TestAKeepersPassedIsNoConsent(t *testing.T) {
	p, reader := newPlay(t, []wire.ID{{Height: 5}}, frame.Passed, frame.Passed)
	reader.consents, p.actors[1].keeper, p.actors[2].keeper = true, true, true
	if p.run(time.Minute, func() bool { return false }); len(reader.SkipMarkers) > 0 || len(reader.MissingIDs()) != 1 {
		t.Errorf("it has given up %v, and misses %v", reader.givenUp(), reader.MissingIDs())
	}
}

func TestASiblingsWordOutlastsThoseOfManyPhones(t *testing.T) {
	p, keeper := newPlay(t, at(5), slices.Repeat([]frame.Stance{frame.Passed}, 8)...)
	keeper.keeper, keeper.refills, p.actors[1].keeper = true, true, true
	for i, peer := range keeper.peers {
		peer.Key = wire.Key{byte(i)}
	}
	p.run(time.Minute, nil)
	p.same("passed", keeper.givenUp(), at(5))
}

func TestTwoKeepersWordEndsTheWaitForABygoneID(t *testing.T) {
	for _, c := range []struct {
		second               frame.Stance
		wasKept, soon, later bool
	}{{frame.Forgot, false, true, true}, {frame.Unsure, false, false, true}, {frame.Unsure, true, true, true}, {frame.NeverHad, true, false, false}} {
		p, reader := newPlay(t, at(5), frame.Forgot, c.second)
		reader.bygone, reader.wasKept, p.actors[1].keeper, p.actors[2].keeper = true, c.wasKept, true, true
		p.run(10*time.Second, nil)
		soon := len(reader.givenUp()) > 0
		p.run(time.Minute, nil)
		if later := len(reader.givenUp()) > 0; soon != c.soon || later != c.later {
			t.Errorf("beside stance %d it gives up soon: %v, and later: %v", c.second, soon, later)
		}
	}
}

func TestAMemberWithNoLinkAsksItsKeepersAboutABygoneID(t *testing.T) {
	for _, bygone := range []bool{true, false} {
		p, reader := newPlay(t, at(5))
		reader.bygone = bygone
		if p.run(5*time.Second, nil); reader.AskKeepers != bygone {
			t.Errorf("it asks: %v", reader.AskKeepers)
		}
	}
}

func TestAKeeperSoonPassesAForgottenIDThatAClientDisclaims(t *testing.T) {
	for _, disclaimed := range []bool{true, false} {
		p, keeper := newPlay(t, at(5), frame.Unsure)
		keeper.keeper, keeper.refills, keeper.stance, p.actors[1].keeper = true, true, frame.Unsure, true
		if disclaimed {
			keeper.Disclaimed(p.now, wire.Key{9}, []frame.Disclaimer{{ID: at(5)[0], Trimmed: true}})
		}
		if p.run(10*time.Second, nil); len(keeper.givenUp()) > 0 != disclaimed {
			t.Errorf("with a disclaimer: %v, it has passed %v", disclaimed, keeper.givenUp())
		}
	}
}
