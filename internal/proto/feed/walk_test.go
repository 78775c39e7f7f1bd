package feed

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// wideWalk returns a hasty walk down a chain of 200 bundles, each of which packs 100 messages from the 100 heights under it.
// The reader has the chain, and wants a message from under it. So the edge is wide, and its one lacking ID is its lowest.
func wideWalk(wantedHeight uint64) *Walk {
	const bottom, top = 1000, 1200
	bundles := map[wire.ID]*wire.Bundle{}
	for height := uint64(bottom); height <= top; height++ {
		b := &wire.Bundle{ID: wire.ID{Height: height}, Contents: new(wire.Contents)}
		b.Cites = []wire.ID{{Height: height - 1}}
		for back := range uint64(100) {
			message := wire.ID{Height: height - 1 - back}
			message.Hash[0] = byte(1 + back)
			b.Contents.Messages = append(b.Contents.Messages, message)
		}
		bundles[b.ID] = b
	}
	wanted := wire.ID{Height: wantedHeight}
	wanted.Hash[1] = 1
	bundles[wanted] = &wire.Bundle{ID: wanted, Contents: new(wire.Contents)}
	w := &Walk{Wanted: []wire.ID{wanted}, Limit: maxPlanned, Hasty: true, Load: func(id wire.ID) *wire.Bundle { return bundles[id] }}
	w.note(wire.ID{Height: top}, had)
	w.Begin(w.Wanted, nil)
	return w
}

func TestAHastyWalkGoesOnOnlyToALackingIDThatIsNear(t *testing.T) {
	for height, near := range map[uint64]bool{1200 - walkLead: true, 1200 - walkLead - 1: false} {
		w := wideWalk(height)
		for !w.Step() {
		}
		if found := slices.Equal(w.Found, w.Wanted); found != near {
			t.Errorf("with the lacking ID at %d, the walk found %v", height, w.Found)
		}
	}
}

func BenchmarkHastyWalk(b *testing.B) {
	for b.Loop() {
		for w := wideWalk(1200 - walkLead); !w.Step(); {
		}
	}
}
