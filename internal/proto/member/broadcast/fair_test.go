package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
)

func TestAParentOfSymmetricPhonesTakesMoreThanItsPartOnlyIfOthersAreAsLoaded(t *testing.T) {
	for othersLoad, want := range map[int][2]int{5: {10, 16}, 40: {30, 30}} {
		r := ready(t)
		r.uplink(2 * mbit)
		for colour := range 8 {
			r.say(r.link(1+colour, func(p *mesh.Peer) { p.Public = true }), func(o *frame.Order) {
				o.Standing = frame.Standing{Uplink: 2 * mbit, Slots: 12, Load: othersLoad}
			})
		}
		phones := r.children(30, piece.Set(0).With(0), symmetric)
		r.stream(5*time.Second, bundleBytes/4)
		r.expect("grants in a light stream", r.sum(phones, granted), want[0], want[1])
	}
}
