package broadcast_test

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/proto/member/broadcast"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

func TestFirstBundleOfABurstMayExceedTheAllowance(t *testing.T) {
	for size, want := range map[int]bool{2 * bundleBytes: false, 5 * bundleBytes: true} {
		r, _, _, _ := relay(t)
		r.Stripe(r.now, r.peers[0], stripe(r.publisher, r.aligned(size), 0, 5), false)
		sent := r.out.Take()
		if len(sent) == 0 || slices.ContainsFunc(sent, func(f pacetest.Frame) bool { return f.Heavy != want }) {
			t.Errorf("of a bundle of %d bytes, not all %d pieces have Heavy set to %v", size, len(sent), want)
		}
	}
}

func TestSeedIsAcknowledgedAlsoIfItsBundleIsHeld(t *testing.T) {
	r, _, _, _ := relay(t)
	b := r.aligned(5 * bundleBytes)
	r.Arrived(r.now, broadcast.Arrival{Bundle: b, Striped: true})
	for index := range 16 {
		r.Stripe(r.now, r.peers[0], stripe(r.publisher, b, index, 0), true)
	}
	r.expect("acks of the first four and every eighth", r.sum(r.peers[:1], func(n *neighbour) int { return n.acks }), 6, 6)
}
