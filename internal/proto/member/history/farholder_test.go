package history_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/history"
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

// killAll is sleepAll for members that keep only what they have stored.
func (p *play) killAll(d time.Duration) {
	for _, a := range p.actors {
		old := a.History
		a.History = history.New(&a.out, a)
		if a.Effects = old.Effects; old.Waits != nil {
			a.Resume(*old.Waits)
		}
		a.Seek(p.now, a.waits)
	}
	p.sleepAll(d)
}

// freezeAll stops every member for a time. The links outlast that.
func (p *play) freezeAll(d time.Duration) {
	p.now = p.now.Add(d)
	for _, a := range p.actors {
		a.Thawed(p.now)
	}
}

// relinkSlowly is sleepAll for a chain whose links come back one by one, within half a second. It returns how long that took.
func (p *play) relinkSlowly(d time.Duration) (took time.Duration) {
	for _, a := range p.actors {
		for len(a.peers) > 0 {
			peer := a.peers[0]
			a.peers = a.peers[1:]
			a.Down(p.now, peer)
		}
		a.far = nil
		a.out.Take()
	}
	p.now = p.now.Add(d)
	const steps, step = 20, 25 * time.Millisecond
	var upAt [steps][]int
	for link := range len(p.actors) - 1 {
		at := p.rng.IntN(steps)
		upAt[at] = append(upAt[at], link)
	}
	for _, links := range upAt {
		for _, link := range links {
			p.link(p.actors[link], p.actors[link+1])
		}
		took += p.run(step, nil)
	}
	return took
}

// breaks end a stay, and return how much of the next one has passed.
var breaks = map[string]func(*play, time.Duration) time.Duration{
	"asleep":          func(p *play, d time.Duration) time.Duration { p.sleepAll(d); return 0 },
	"killed":          func(p *play, d time.Duration) time.Duration { p.killAll(d); return 0 },
	"frozen":          func(p *play, d time.Duration) time.Duration { p.freezeAll(d); return 0 },
	"slowly relinked": (*play).relinkSlowly,
}

// wakeTogether plays a chain of members at 20% loss, for up to 60 stays. The searcher is at one end, and its neighbour has given the ID up.
// It reports whether the searcher has given the ID up too, or reported it before it has dialled the holder for a minute. No dial succeeds in a play,
// so after that it rightly reports the ID as out of reach.
func wakeTogether(t *testing.T, seed uint64, links int, held bool, stay time.Duration, pause func(*play, time.Duration) time.Duration) bool {
	p, a := newPlay(t, at(5), frame.Passed)
	p.loss, p.rng, a.consents = 0.2, rand.New(rand.NewPCG(seed, 7)), true
	last := a.far[0]
	for range links - 1 {
		last = p.add(last, frame.NeverHad)
	}
	if held {
		last.holds = at(5)
	}
	a.Seek(p.now, at(5))
	var passed time.Duration
	undialledAt := p.now
	for stays := 0; stays < 60 && len(a.SkipMarkers) == 0; stays++ {
		if len(a.Dials) == 0 {
			undialledAt = p.now
		}
		if p.run(stay-passed, nil); len(a.Missing) > 0 && p.now.Sub(undialledAt) < time.Minute {
			return true
		}
		passed = pause(p, 20*time.Second)
	}
	return len(a.SkipMarkers) > 0
}

// The holder is seven links away, and is there in every stay.
func TestMembersThatWakeBrieflyTogetherGiveUpNothingThatOneHolds(t *testing.T) {
	t.Parallel()
	const runs = 100
	for name, pause := range breaks {
		for _, stay := range []time.Duration{900 * time.Millisecond, 1400 * time.Millisecond, 2 * time.Second, 3500 * time.Millisecond} {
			wrong := 0
			for seed := range uint64(runs) {
				if wakeTogether(t, seed, 7, true, stay, pause) {
					wrong++
				}
			}
			if wrong > 0 {
				t.Errorf("%s between stays of %v, the ID is given up or reported in %d of %d runs", name, stay, wrong, runs)
			}
		}
	}
}

func TestMembersThatWakeBrieflyTogetherEndASearchThatHasReachedThemAll(t *testing.T) {
	for name, pause := range breaks {
		for seed := range uint64(20) {
			if !wakeTogether(t, seed, 3, false, 900*time.Millisecond, pause) {
				t.Errorf("%s between stays, the search of seed %d does not end", name, seed)
			}
		}
	}
}
