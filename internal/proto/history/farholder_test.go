package history_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/unmet"
)

// sleepAll ends every link for a time.
func (p *play) sleepAll(d time.Duration) {
	var links [][]*mesh.Peer
	for _, a := range p.actors {
		peers := a.peers
		for i, peer := range peers {
			a.peers = peers[i+1:]
			a.Down(p.now, peer)
		}
		a.out.Take()
		links = append(links, peers)
	}
	p.now = p.now.Add(d)
	for at, a := range p.actors {
		for i, peer := range links[at] {
			a.peers = links[at][:i+1]
			a.Up(p.now, peer)
		}
	}
}

// The searcher's only neighbour has given the ID up. The holder is seven links away, and is there in every stay.
func TestMembersThatWakeBrieflyTogetherGiveUpNothingThatOneHolds(t *testing.T) {
	const runs = 100
	givenUp := 0
	for seed := range uint64(runs) {
		p, a := newPlay(t, at(5), frame.Passed)
		p.loss, p.rng, a.consents = 0.2, rand.New(rand.NewPCG(seed, 7)), true
		holder := a.far[0]
		for range 6 {
			holder = p.add(holder, frame.NeverHad)
		}
		holder.holds = at(5)
		a.Seek(p.now, at(5))
		for stays := 0; stays < 60 && len(a.Waivers)+len(a.Missing) == 0; stays++ {
			p.run(900*time.Millisecond, nil)
			p.sleepAll(20 * time.Second)
		}
		if len(a.Waivers) > 0 {
			givenUp++
		}
	}
	unmet.Bound(t, givenUp == 0, "the ID is given up in %d of %d runs, and should be in none", givenUp, runs)
}
