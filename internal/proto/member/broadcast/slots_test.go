package broadcast_test

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/unmet"
)

func TestGrantsFollowTheUplink(t *testing.T) {
	for _, c := range []struct {
		uplink      float64
		kind        func(*mesh.Peer)
		least, most int
	}{{1 * mbit, leaf, 9, 12}, {10 * mbit, leaf, 38, 47}, {1000 * mbit, leaf, 51, 66}, {10 * mbit, symmetric, 38, 47}, {1000 * mbit, symmetric, 1600, 1600}} {
		r := ready(t)
		r.uplink(c.uplink)
		children := r.children(100, piece.All, c.kind)
		r.stream(2*time.Second, bundleBytes)
		r.expect("slots granted", r.sum(children, granted), c.least, c.most)
	}
}

func TestBurstCutsGrantsWithinASecond(t *testing.T) {
	r := ready(t)
	r.uplink(2 * mbit)
	children := r.children(45, 1, leaf)
	r.stream(10*time.Second, bundleBytes/6)
	r.expect("slots before", r.sum(children, granted), 45, 45)
	r.stream(time.Second, bundleBytes)
	r.expect("slots in the burst", r.sum(children, granted), 20, 44)
}

func TestGrantsKeepTheirFormerMargins(t *testing.T) {
	r := ready(t)
	r.uplink(1000 * mbit)
	children := r.children(100, piece.All, leaf)
	r.stream(2*time.Second, bundleBytes)
	slots := r.sum(children, granted)
	unmet.Bound(t, slots <= 58, "a gigabit relay grants %d slots, want at most 58", slots)

	r = ready(t)
	r.uplink(2 * mbit)
	children = r.children(40, 1, leaf)
	r.stream(10*time.Second, bundleBytes/6)
	r.expect("slots before", r.sum(children, granted), 40, 40)
	r.stream(time.Second, bundleBytes)
	slots = r.sum(children, granted)
	unmet.Bound(t, slots < 40, "%d of 40 children keep their slots in a burst, want fewer", slots)
}

func TestGrantsAreFairAndScarceChildrenComeFirst(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		r := ready(t)
		uplink := rapid.Float64Range(0.5, 6).Draw(rt, "uplink") * mbit
		r.uplink(uplink)
		var children []*mesh.Peer
		for range rapid.IntRange(1, 30).Draw(rt, "children") {
			kind := rapid.SampledFrom([]func(*mesh.Peer){leaf, leaf, symmetric}).Draw(rt, "kind")
			children = append(children, r.children(1, piece.Set(rapid.Uint16Min(1).Draw(rt, "order")), kind)...)
		}
		r.stream(time.Second, bundleBytes)
		r.reset()
		const bundles = 32 // each uses only some of the stripes
		r.stream(bundles*gap, bundleBytes)
		if rate := float64(r.sum(children, plain)*(bundleBytes/piece.Needed+85)) / (bundles * gap).Seconds(); rate > min(uplink, pace.Allowance) {
			rt.Errorf("%.0f bytes a second go over an uplink of %.0f", rate, uplink)
		}
		for _, a := range children {
			na := r.neighbours[a]
			if na.told.Granted&^na.says.Stripes != 0 {
				rt.Errorf("%b is granted of %b", na.told.Granted, na.says.Stripes)
			}
			for _, b := range children {
				nb, unmet := r.neighbours[b], na.told.Granted != na.says.Stripes
				if unmet && (a.Symmetric == b.Symmetric && granted(nb) > granted(na)+1 || a.Symmetric && !b.Symmetric && granted(nb) > 0) {
					rt.Errorf("one child goes short with %d stripes, and another has %d", granted(na), granted(nb))
				}
			}
		}
	})
}

func TestFullRelayTellsNewcomersNotToOrder(t *testing.T) {
	r := ready(t)
	r.uplink(1 * mbit)
	children := r.children(20, 1, leaf)
	r.stream(3*time.Second, bundleBytes)
	r.expect("stripes withheld from the last", r.neighbours[children[19]].told.Withheld, piece.Stripes, piece.Stripes)
	if !r.Wishes().Full {
		t.Error("walks still end here")
	}
}

func TestRelayRetiresWhileBetterSiblingsHaveRoom(t *testing.T) {
	r := ready(t)
	tell := func(near time.Duration, load int) {
		r.say(r.peers[0], func(o *frame.Order) {
			o.Standing = frame.Standing{Uplink: 10 * mbit, Near: near, Slots: 35, Load: load}
		})
		r.wait(5 * time.Second)
	}
	tell(2*rtt, 10)
	r.expectDemand("beside a farther sibling", mesh.Ready)
	tell(rtt/2, 33)
	r.expectDemand("beside a full sibling", mesh.Ready)
	tell(rtt/2, 10)
	r.expectDemand("beside a nearer sibling with room", mesh.Leaf)
	tell(rtt/2, 37)
	r.expectDemand("once that is just full", mesh.Leaf)
	tell(rtt/2, 50)
	r.expectDemand("once that is overloaded", mesh.Ready)
	r.children(1, 1, symmetric)
	tell(rtt/2, 10)
	r.expectDemand("with a child that can reach few others", mesh.Ready)
}

func TestLeafRelaysAgainToRelieveAFarWeakerSibling(t *testing.T) {
	r := ready(t)
	r.say(r.peers[0], func(o *frame.Order) {
		o.Standing = frame.Standing{Uplink: 10 * mbit, Near: rtt / 2, Slots: 39, Load: 5}
	})
	weak := r.link(0)
	for _, c := range []struct {
		load   int
		demand mesh.Demand
	}{{5, mesh.Leaf}, {20, mesh.Ready}} {
		r.say(weak, func(o *frame.Order) {
			o.Standing = frame.Standing{Uplink: 1.5 * mbit, Near: rtt, Slots: 9, Load: c.load}
		})
		r.wait(5 * time.Second)
		r.expectDemand(fmt.Sprint("beside a weak sibling with a load of ", c.load), c.demand)
	}
}

func TestMeteredMemberIsALeafThatOnlyOffers(t *testing.T) {
	r := ready(t)
	r.out.Link.Metered = true
	r.wait(time.Minute)
	r.expectDemand("when metered", mesh.Leaf)
	r.reset()
	r.arrive(r.solo(100), 1)
	r.Stripe(r.now, r.peers[1], stripe(r.publisher, r.packed(bundleBytes), 0, 0), false)
	r.expect("copies", r.sum(r.peers, pushes)+r.sum(r.peers, signed), 0, 0)
	r.expect("offers", r.sum(r.peers, offers), 4, 4)
}

func TestOnlyAThinUplinkAmongFarStrongerOnesIsOutclassed(t *testing.T) {
	for _, c := range []struct {
		own, others float64
		want        bool
	}{{0.4 * mbit, 10 * mbit, true}, {0.4 * mbit, 0.5 * mbit, false}, {2 * mbit, 100 * mbit, false}} {
		r := ready(t)
		r.uplink(c.own)
		for _, p := range r.peers {
			r.say(p, func(o *frame.Order) { o.Standing.Uplink = c.others })
		}
		if r.stream(time.Second, bundleBytes); r.Outclassed() != c.want {
			t.Errorf("%+v: outclassed is %v", c, !c.want)
		}
	}
}

func TestAWeakRelayTakesLittleMoreThanItsNeighboursShare(t *testing.T) {
	r := ready(t)
	r.uplink(2 * mbit)
	for _, p := range r.peers {
		r.say(p, func(o *frame.Order) { o.Standing.Uplink, o.Standing.Load = 2*mbit, 16 })
	}
	children := r.children(45, 1, leaf)
	r.stream(10*time.Second, bundleBytes/2)
	r.expect("slots", r.sum(children, granted), 20, 26)
}
