package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/proto/member/broadcast"
)

func TestNeighboursAreCheckedOnceWhenAHeavyStreamStops(t *testing.T) {
	for name, c := range map[string]struct{ members, size, want int }{
		"a heavy stream": {2000, bundleBytes, 1}, "a light one": {2000, bundleBytes / 10, 0}, "a small channel": {18, bundleBytes, 0},
	} {
		r := ready(t)
		r.Set(r.now, broadcast.Setting{Members: c.members, Crewed: true})
		r.stream(10*time.Second, c.size)
		r.expect(name+", while it flows", r.rollCalls, 0, 0)
		r.wait(400 * time.Millisecond)
		r.expect(name+", just after it", r.rollCalls, c.want, c.want)
		r.wait(time.Minute)
		r.expect(name+", a minute later", r.rollCalls, c.want, c.want)
	}
}

func TestNeighboursAreCheckedWhenManyParentsFallSilentThoughNoBundleIsWhole(t *testing.T) {
	for dead, want := range map[int]int{2: 0, 8: 1} {
		r := ready(t)
		r.stream(5*time.Second, bundleBytes)
		for range 6 {
			b := r.packed(bundleBytes)
			for index := range piece.Stripes {
				if stripe := piece.StripeOf(b.ID, index); stripe >= dead {
					r.Piece(r.now, r.peers[stripe], frame.Cut(new(piece.Cutter), b, true, index))
				}
			}
			r.wait(gap / 4)
		}
		r.expect("roll calls", r.rollCalls, want, want)
	}
}
