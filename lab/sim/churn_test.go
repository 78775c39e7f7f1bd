package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// vanish takes a phone away in one of four ways, and returns how to bring it back.
func (s *story) vanish(p *person, way int) (back func()) {
	switch way % 4 {
	case 0:
		p.kill()
		return p.restart
	case 1:
		p.do(func() { p.node.Sleep(p.clock) })
		return func() { p.do(func() { p.node.Wake(p.clock) }) }
	case 2:
		s.cut(p)
		return func() { s.heal(p) }
	}
	p.pause(true)
	return func() { p.pause(false) }
}

// syncsUnderChurn has one of 14 phones vanish each second, for up to 15 s, while six others call Sync again and again.
// It returns how long the slowest call took.
func syncsUnderChurn(t *testing.T, seed int64) (longest time.Duration) {
	const step, stepsPerSecond = 100 * time.Millisecond, 10
	s, draw := newStory(t, setting{phones: 20, seed: seed, nat: 0.7}), rand.New(rand.NewPCG(uint64(seed), 0))
	people := s.gather(20)
	callers, others := people[:6], people[6:]
	s.wait(time.Minute) // until they are witnesses
	s.chatter(5, callers...)
	type call struct {
		ended func() bool
		began int
	}
	calls, returns, away := map[*person]call{}, map[int][]func(){}, map[*person]int{}
	for now := 1; now <= 60*stepsPerSecond || len(calls) > 0; now++ {
		for _, back := range returns[now] {
			back()
		}
		if p := others[draw.IntN(len(others))]; now%stepsPerSecond == 0 && away[p] < now {
			away[p] = now + stepsPerSecond + draw.IntN(14*stepsPerSecond)
			returns[away[p]] = append(returns[away[p]], s.vanish(p, draw.Int()))
		}
		for _, p := range callers {
			c, calling := calls[p]
			if !calling && now <= 60*stepsPerSecond && draw.IntN(stepsPerSecond) == 0 {
				calls[p] = call{p.sync(), now}
			} else if lasted := time.Duration(now-c.began) * step; calling && (c.ended() || lasted > time.Minute) {
				longest = max(longest, lasted)
				delete(calls, p)
			}
		}
		s.wait(step)
	}
	return longest
}

func TestSyncWaitsForVanishedNeighboursTogetherAndNotInTurn(t *testing.T) {
	t.Parallel()
	// One vanished neighbour costs 7.5 s.
	median, worst := figuresOf(func(seed int64) time.Duration { return syncsUnderChurn(t, seed) })
	if median > 15*time.Second || worst > 20*time.Second {
		t.Errorf("the slowest call took %v on the middle seed, and %v on the worst", median, worst)
	}
}
