package spread_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/spread"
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

func TestOrdersFollowTheLossAndTheirPrice(t *testing.T) {
	for _, c := range []struct {
		loss              float64
		size, least, most int
	}{{0, bundleBytes, 9, 10}, {0.15, bundleBytes, 13, 14}, {0.3, bundleBytes, 16, 16}, {0.15, 5 * bundleBytes, 14, 14}, {0.15, bundleBytes / 6, 15, 16}} {
		r := ready(t)
		r.loss = c.loss
		r.stream(3*time.Second, c.size)
		r.expect("stripes ordered", r.sum(r.peers, wanted), c.least, c.most)
		for _, p := range r.peers {
			if stripes := r.neighbours[p].told.Stripes; stripes&^(1<<p.Colour) != 0 {
				t.Errorf("a relay of colour %d is asked for %b", p.Colour, stripes)
			}
		}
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
	r.Set(r.now, spread.Setting{Members: 2000, Crewed: true})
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

func TestMemberMovesOnlyToAMuchEarlierParent(t *testing.T) {
	r := ready(t)
	first := r.peers[0] // a sibling
	r.say(first, func(o *frame.Order) { o.Depth = 4 * frame.DepthPerHop })
	second := r.link(0)
	for _, c := range []struct {
		depth frame.Depth
		want  int
	}{{3.5 * frame.DepthPerHop, 0}, {2 * frame.DepthPerHop, 1}} {
		r.say(second, func(o *frame.Order) { o.Depth = c.depth })
		r.wait(time.Second)
		r.expect("ordered from the new sibling", wanted(r.neighbours[second]), c.want, c.want)
		r.expect("ordered from the old", wanted(r.neighbours[first]), 1-c.want, 1-c.want)
	}
}

func TestSymmetricPhoneOrdersFromServersAndWantsASecond(t *testing.T) {
	r := quiet(t)
	r.symmetric = true
	r.Set(r.now, spread.Setting{Members: 2000, Crewed: true})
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

func TestStandInsOfATinyChannelAreThePublishers(t *testing.T) {
	child, publisher := quiet(t), quiet(t)
	for _, r := range []*rig{child, publisher} {
		r.Set(r.now, spread.Setting{Members: 5, Crewed: true})
		for colour := range 3 {
			r.link(1 + colour)
		}
		r.wait(5 * time.Second)
	}
	publisher.Publish(publisher.now, publisher.packed(bundleBytes))
	publisher.deliver()
	child.expect("stripes ordered", child.sum(child.peers, wanted), 12, 15)
	for i, p := range publisher.peers {
		var seeded piece.Set
		for _, index := range publisher.neighbours[p].signed {
			seeded = seeded.With(index)
		}
		if ordered := child.neighbours[child.peers[i]].told.Stripes; ordered&^seeded != 0 {
			t.Errorf("neighbour %d is seeded %b, and asked for %b", i, seeded, ordered)
		}
	}
}

func TestMemberThatAbstainsTakesAndGivesNothing(t *testing.T) {
	r := ready(t)
	r.children(3, 1, leaf)
	r.Set(r.now, spread.Setting{Members: 2000, Crewed: true, Abstains: true})
	r.wait(time.Second)
	r.expect("stripes ordered and granted", r.sum(r.peers, wanted)+r.sum(r.peers, granted), 0, 0)
}
