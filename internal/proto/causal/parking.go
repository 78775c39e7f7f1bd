package causal

import (
	"container/heap"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// parked is a bundle that waits. Its parsed form would take three times the memory.
type parked struct {
	*wire.Contents
	Origin
	raw      []byte
	messages int
	// watched holds the cites that it was last found to lack, and lacks counts those still to come.
	watched []wire.ID
	lacks   int
	place   int // in its account's heap
	// foreseen is true once its deps have been looked at ahead of its turn.
	foreseen bool
}

// usage is an amount of the buffer.
type usage struct{ bytes, messages int }

func (u *usage) add(p *parked, sign int) {
	u.bytes += sign * (len(p.raw) + bundleCost + messageCost*p.messages)
	u.messages += sign * p.messages
}

// load returns u as a share of the buffer.
func (u usage) load() float64 { return max(float64(u.bytes)/maxBytes, float64(u.messages)/maxMessages) }

// buffer keeps the accounts of what is parked.
type buffer struct {
	limit        float64 // as a load
	all, history usage
	accounts     []account // by source, from Own up
	distinct     int       // messages, or 0 until they are counted
	// lowest is the lowest parked history, found while that is over its share, or nil.
	lowest *parked
}

// account holds what one source has parked, as a heap with the highest bundle on top.
type account struct {
	parked []*parked
	usage
}

func (a *account) Len() int { return len(a.parked) }

func (a *account) Less(i, j int) bool { return a.parked[i].ID.Compare(a.parked[j].ID) > 0 }

func (a *account) Swap(i, j int) {
	a.parked[i], a.parked[j] = a.parked[j], a.parked[i]
	a.parked[i].place, a.parked[j].place = i, j
}

func (a *account) Push(x any) {
	p := x.(*parked)
	p.place, a.parked = len(a.parked), append(a.parked, p)
}

func (a *account) Pop() any {
	last := len(a.parked) - 1
	a.parked[last], a.parked = nil, a.parked[:last]
	return nil
}

func (g *Graph) park(b *wire.Bundle, origin Origin) *parked {
	if g.parked == nil {
		g.parked, g.waiting = map[wire.ID]*parked{}, map[wire.ID][]*parked{}
	}
	for int(origin.Source-Own) >= len(g.accounts) {
		g.accounts = append(g.accounts, account{})
	}
	p := &parked{Contents: b.Contents, Origin: origin, raw: b.Raw, messages: len(b.Messages)}
	g.parked[b.ID] = p
	heap.Push(&g.accounts[p.Source-Own], p)
	g.charge(p, 1)
	return p
}

func (g *Graph) unpark(p *parked) {
	delete(g.parked, p.ID)
	heap.Remove(&g.accounts[p.Source-Own], p.place)
	g.charge(p, -1)
}

func (b *buffer) charge(p *parked, sign int) {
	b.accounts[p.Source-Own].add(p, sign)
	b.distinct = 0
	if b.all.add(p, sign); !p.History {
		return
	}
	if b.history.add(p, sign); b.lowest != nil && p.ID.Height <= b.lowest.ID.Height {
		b.lowest = nil
	}
}

// victim returns the highest bundle of the source that has parked most. So one link cannot crowd out the
// others, and what is nearest to delivery stays.
func (b *buffer) victim() *parked {
	largest := &b.accounts[0]
	for i := range b.accounts {
		if b.accounts[i].load() > largest.load() {
			largest = &b.accounts[i]
		}
	}
	return largest.parked[0]
}

func (g *Graph) drop(p *parked) {
	g.unpark(p)
	same := func(other *parked) bool { return other == p }
	if p.lacks == 0 {
		g.ready, g.held = slices.DeleteFunc(g.ready, same), slices.DeleteFunc(g.held, same)
	}
	for _, id := range p.watched {
		if rest := slices.DeleteFunc(g.waiting[id], same); len(rest) > 0 {
			g.waiting[id] = rest
		} else {
			delete(g.waiting, id)
		}
	}
}

// Crowded reports whether late bundles should be released, to leave room for the history that is on its way.
func (b *buffer) Crowded() bool { return b.all.load() > lateShare*b.limit }

// Ceiling returns the greatest height at which more history is welcome. Once history fills its share of the
// buffer, that is only what the parked history may be waiting for.
func (b *buffer) Ceiling() uint64 {
	if b.history.load() <= historyShare*b.limit {
		return math.MaxUint64
	}
	if b.lowest == nil {
		for i := range b.accounts {
			for _, p := range b.accounts[i].parked {
				if p.History && (b.lowest == nil || p.ID.Height < b.lowest.ID.Height) {
					b.lowest = p
				}
			}
		}
	}
	return b.lowest.ID.Height
}

// WriteOff stops counting what is parked as history, so that a branch that will never be delivered does not
// hold the Ceiling down.
func (g *Graph) WriteOff() {
	for _, p := range g.parked {
		p.History = false
	}
	g.history, g.lowest = usage{}, nil
}
