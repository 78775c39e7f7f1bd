package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/broadcast"
)

// parent returns a neighbour other than a sibling that a stripe is ordered from.
func (r *rig) parent() *mesh.Peer {
	for _, p := range r.peers[1:] {
		if wanted(r.neighbours[p]) > 0 {
			return p
		}
	}
	r.t.Fatal("nothing is ordered")
	return nil
}

func TestMemberOrdersEveryStripeAndStatesItsLoss(t *testing.T) {
	for _, c := range []struct {
		loss                 float64
		colours, least, most int
	}{{0, 16, 0, 3}, {0.15, 16, 10, 13}, {0.3, 16, 19, 22}, {0.15, 12, 16, 20}} {
		r := quiet(t)
		r.loss = c.loss
		r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true})
		for colour := range c.colours {
			r.link(colour)
		}
		r.stream(8*time.Second, bundleBytes)
		r.expect("stripes ordered", r.sum(r.peers, wanted), piece.Stripes, piece.Stripes)
		for _, p := range r.peers {
			told := r.neighbours[p].told
			r.expect("the loss in 64ths", int(told.Misses), c.least, c.most)
			if others := told.Stripes &^ (1 << p.Colour); others&(1<<c.colours-1) != 0 {
				t.Errorf("a relay of colour %d is asked for %b", p.Colour, told.Stripes)
			}
		}
	}
}

func TestRelayCountsOnItsOwnStripe(t *testing.T) {
	misses := func(reserved bool) int {
		r := quiet(t)
		r.loss = 0.5
		r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true, Reserved: reserved})
		for colour := range piece.Stripes {
			r.link(colour)
		}
		r.stream(8*time.Second, bundleBytes)
		return int(r.neighbours[r.peers[1]].told.Misses)
	}
	if relay, leaf := misses(false), misses(true); relay != leaf-2 {
		t.Errorf("a relay expects to miss %d pieces of 64, and a leaf %d", relay, leaf)
	}
}

func TestSilenceCostsNoFrames(t *testing.T) {
	for _, r := range []*rig{ready(t), quiet(t)} {
		r.link(3)
		r.wait(10 * time.Second)
		r.reset()
		r.wait(time.Hour)
		r.expect("orders in an hour", r.sum(r.peers, orders), 0, 0)
	}
}

func TestOrderIsRepeatedUntilAckedAndEverMoreRarely(t *testing.T) {
	r := quiet(t)
	r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true})
	n := r.neighbours[r.link(1)]
	n.mute = true
	r.wait(500 * time.Millisecond)
	r.expect("orders at first", n.orders, 3, 4)
	r.wait(time.Minute)
	r.expect("orders in a minute", n.orders, 8, 18)
	n.mute = false
	r.wait(time.Minute)
	r.expect("stripes ordered", wanted(n), 1, piece.Stripes)
}

func TestOvertakenOrderIsIgnored(t *testing.T) {
	r := ready(t)
	child := r.children(1, 1, leaf)
	old := r.neighbours[child[0]].says
	r.say(child[0], func(o *frame.Order) { o.Stripes = 0 })
	r.Order(r.now, child[0], old)
	r.wait(time.Second)
	r.expect("stripes granted", r.sum(child, granted), 0, 0)
}

func TestParentThatFailsOrRefusesIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(*rig, *mesh.Peer){
		"silent": func(r *rig, p *mesh.Peer) { r.neighbours[p].mute = true },
		"refuses": func(r *rig, p *mesh.Peer) {
			r.say(p, func(o *frame.Order) { o.Granted, o.Withheld = 0, piece.Stripes })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t)
			r.stream(time.Second, bundleBytes)
			p, before := r.parent(), r.sum(r.peers, wanted)
			fail(r, p)
			r.stream(600*time.Millisecond, bundleBytes)
			r.expect("stripes ordered from others", r.sum(r.peers, wanted)-wanted(r.neighbours[p]), before, before)
			if r.Use(p) != mesh.Useless {
				t.Error("the mesh is not asked for another of its colour")
			}
		})
	}
}

func TestParentGetsMoreBundlesUnderHeavyLoss(t *testing.T) {
	r := ready(t)
	r.loss = 0.4
	r.stream(time.Second, bundleBytes)
	p := r.parent()
	r.neighbours[p].mute = true
	if r.stream(8*gap, bundleBytes); r.Use(p) == mesh.Useless {
		t.Error("a parent is given up after eight bundles")
	}
	if r.stream(5*gap, bundleBytes); r.Use(p) != mesh.Useless {
		t.Error("a parent is kept after thirteen bundles")
	}
}

func TestMemberMovesOnlyToAMuchEarlierParent(t *testing.T) {
	r := ready(t)
	first := r.peers[0] // a sibling
	r.say(first, func(o *frame.Order) { o.Standing.Uplink = 1 * mbit })
	second := r.link(0)
	for _, c := range []struct {
		uplink float64
		want   int
	}{{1.5 * mbit, 0}, {10 * mbit, 1}} {
		r.say(second, func(o *frame.Order) { o.Standing.Uplink = c.uplink })
		r.wait(time.Second)
		r.expect("ordered from the new sibling", wanted(r.neighbours[second]), c.want, c.want)
		r.expect("ordered from the old", wanted(r.neighbours[first]), 1-c.want, 1-c.want)
	}
}

func TestSymmetricPhoneOrdersFromServersAndWantsASecond(t *testing.T) {
	r := quiet(t)
	r.symmetric = true
	r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true})
	offer := func(slots int, changes ...func(*mesh.Peer)) []*mesh.Peer {
		p := r.link(len(r.peers), changes...)
		r.say(p, func(o *frame.Order) { o.Standing.Slots = slots })
		r.wait(3 * time.Second)
		return []*mesh.Peer{p}
	}
	phone, relayed, server := offer(4), offer(5000, func(p *mesh.Peer) { p.Relayed = true }), offer(5000)
	r.expect("from the phone", r.sum(phone, wanted), 1, 2)
	r.expect("through the introducer", r.sum(relayed, wanted), 0, 0)
	r.expect("from the server", r.sum(server, wanted), 12, 15)
	r.expectDemand("behind symmetric NAT", mesh.Leaf)
	if !r.Wishes().Short {
		t.Error("it is content to depend on one server")
	}
	r.expect("from a server in the crew", r.sum(offer(5000, leaf), wanted), 2, 12)
	if r.Wishes().Short {
		t.Error("two servers are not enough")
	}
}

func TestMemberThatAbstainsTakesAndGivesNothing(t *testing.T) {
	r := ready(t)
	r.children(3, 1, leaf)
	r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true, Abstains: true})
	r.wait(time.Second)
	r.expect("stripes ordered and granted", r.sum(r.peers, wanted)+r.sum(r.peers, granted), 0, 0)
}
