package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// waiting returns the neighbours to which a push lingers.
func waiting(frames []pacetest.Frame) (to []*mesh.Peer) {
	for _, f := range frames {
		if frame.Kind(f.Data[0]) == frame.KindLone && f.Linger > 0 {
			to = append(to, f.To)
		}
	}
	return to
}

func TestHalfOfTheLastPushesWaitAndGiveWayToTheNeighbours(t *testing.T) {
	r := ready(t)
	for range 20 {
		r.arrive(r.solo(100), 9)
		r.wait(200 * time.Millisecond)
	}
	r.arrive(r.solo(100), 1)
	r.expect("pushes that wait in the first hops", len(waiting(r.out.Take())), 0, 0)
	waited := 0
	for range 100 {
		b := r.solo(100)
		r.arrive(b, 9)
		r.expect("pushes", len(r.out.Frames), 4, 4)
		later := waiting(r.out.Frames)
		for _, p := range later {
			r.Pushed(p, b.ID)
		}
		waited += len(later)
		r.expect("pushes that are not withdrawn", len(r.out.Take()), 4-len(later), 4-len(later))
	}
	r.expect("pushes of 400 that waited", waited, 160, 240)
}
