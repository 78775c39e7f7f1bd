package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func TestANeighbourThatHasJustGotAnIDDoesNotDenyIt(t *testing.T) {
	p, a := newPlay(t, at(5), frame.NeverHad)
	took := p.decide(a)
	for early := 100 * time.Millisecond; early < 2*time.Second; early *= 2 {
		p, a := newPlay(t, at(5), frame.NeverHad)
		p.run(took-early, func() bool { return false })
		holder := a.far[0]
		holder.holds = at(5)
		holder.Delivered(p.now, &wire.Bundle{ID: at(5)[0], Contents: &wire.Contents{}})
		p.run(5*time.Second, func() bool { return false })
		p.same("missing, with "+early.String()+" to go", a.MissingIDs(), nil)
	}
}
