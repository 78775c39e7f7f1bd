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
