package causal

import (
	"container/heap"
	"iter"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// What a parked bundle takes in memory beyond its encoded bytes, with what is kept to fetch its cites.
const (
	bundleCost  = 400
	messageCost = 300
	citeCost    = 32
	lackCost    = 150
)

type parked struct {
	bundle *wire.Bundle
	lacks  int
	cost   int
	source Source
	place  int // in its account's heap
}

// account holds what one source has parked, as a heap with the highest bundle on top.
type account struct {
	parked []*parked
	cost   int
}

func (a *account) Len() int { return len(a.parked) }

func (a *account) Less(i, j int) bool {
	return a.parked[i].bundle.ID.Compare(a.parked[j].bundle.ID) > 0
}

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

func (g *Graph) park(b *wire.Bundle, from Source, lacks []wire.ID) {
	if g.parked == nil {
		g.parked, g.waiting = map[wire.ID]*parked{}, map[wire.ID][]*parked{}
	}
	for int(from) >= len(g.accounts) {
		g.accounts = append(g.accounts, account{})
	}
	p := &parked{bundle: b, lacks: len(lacks), source: from}
	p.cost = len(b.Raw) + bundleCost + messageCost*len(b.Messages) + citeCost*len(b.Cites) + lackCost*len(lacks)
	g.parked[b.ID] = p
	heap.Push(&g.accounts[from], p)
	g.charge(p, 1)
	if len(lacks) == 0 {
		g.ready = append(g.ready, p)
	}
	for _, id := range lacks {
		g.waiting[id] = append(g.waiting[id], p)
		if held := g.Parked(id); held == nil || held.ID != id {
			g.observer.Needed(id)
		}
	}
}

func (g *Graph) unpark(p *parked) {
	delete(g.parked, p.bundle.ID)
	heap.Remove(&g.accounts[p.source], p.place)
	g.charge(p, -1)
}

func (g *Graph) charge(p *parked, sign int) {
	g.accounts[p.source].cost += sign * p.cost
	g.cost += sign * p.cost
	g.messages = uncounted
}

// evict drops the highest bundle of the source that has parked most. So one link cannot crowd out the
// others, and what is nearest to delivery stays.
func (g *Graph) evict() {
	largest := &g.accounts[0]
	for i := range g.accounts {
		if g.accounts[i].cost > largest.cost {
			largest = &g.accounts[i]
		}
	}
	p := largest.parked[0]
	g.drop(p)
	g.observer.Evicted(p.bundle)
	if g.Awaits(p.bundle.ID) {
		g.observer.Needed(p.bundle.ID)
	}
}

func (g *Graph) drop(p *parked) {
	g.unpark(p)
	same := func(other *parked) bool { return other == p }
	if p.lacks == 0 {
		g.ready = slices.DeleteFunc(g.ready, same)
	}
	for _, id := range p.bundle.Cites {
		if rest := slices.DeleteFunc(g.waiting[id], same); len(rest) > 0 {
			g.waiting[id] = rest
		} else {
			delete(g.waiting, id)
		}
	}
}

// Blocks reports whether a message that the log lacks waits for id, however indirectly. If none does,
// it drops the bundles that wait: all their messages have come another way.
func (g *Graph) Blocks(id wire.ID) bool {
	var idle []*parked
	for p := range g.behind(id) {
		for i := range p.bundle.Messages {
			if !g.log.Has(p.bundle.Messages[i].ID) {
				return true
			}
		}
		idle = append(idle, p)
	}
	for _, p := range idle {
		g.drop(p)
	}
	return false
}

// Abandon evicts the bundles that wait for id, however indirectly, and reports whether there were any.
func (g *Graph) Abandon(id wire.ID) bool {
	abandoned := slices.Collect(g.behind(id))
	for _, p := range abandoned {
		g.drop(p)
		g.observer.Evicted(p.bundle)
	}
	return len(abandoned) > 0
}

// behind yields each bundle that waits for id, or for another that does.
func (g *Graph) behind(id wire.ID) iter.Seq[*parked] {
	return func(yield func(*parked) bool) {
		queue, seen := slices.Clone(g.waiting[id]), map[*parked]bool{}
		for i := 0; i < len(queue); i++ {
			if p := queue[i]; !seen[p] {
				if seen[p] = true; !yield(p) {
					return
				}
				queue = append(queue, g.waiting[p.bundle.ID]...)
			}
		}
	}
}
