package mesh

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// within runs until the condition holds, and logs how long that took. It fails the test after limit.
func (w *world) within(limit time.Duration, what string, holds func() bool) {
	w.t.Helper()
	start := w.now
	for !holds() {
		if w.now.Sub(start) >= limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
		w.run(max(limit/100, 10*time.Millisecond))
	}
	w.t.Logf("%s: %v", what, w.now.Sub(start))
}

// demand sets the members' demand. From Busy up they send on every link each second, as the engine does.
func (w *world) demand(d Demand, members ...*member) {
	for _, m := range members {
		group := m.Group
		wasBusy := m.demand >= Busy
		m.SetDemand(w.now, d)
		var beat func()
		beat = func() {
			if m.Group != group || m.demand < Busy {
				return
			}
			for _, p := range m.Peers() {
				if m.host.running() {
					m.Send(w.now, p, nil)
				}
			}
			m.host.schedule()
			w.after(time.Second, beat)
		}
		if !wasBusy {
			w.after(time.Duration(w.rng.Int64N(int64(time.Second))), beat)
		}
	}
}

// graph lists for each member those that it has a link with which is up at both ends.
func graph(members []*member) [][]int {
	index := map[*Node]int{}
	byInstance := map[uint64]*member{}
	for i, m := range members {
		index[m.node], byInstance[m.node.instance] = i, m
	}
	edges := make([][]int, len(members))
	for i, m := range members {
		for _, p := range m.Peers() {
			if other := byInstance[p.instance]; other != nil && other.host.running() {
				if q := other.node.links[p.session.Remote()]; q != nil && q.phase == up && q.session.Remote() == p.local {
					edges[i] = append(edges[i], index[other.node])
				}
			}
		}
	}
	return edges
}

// reach returns how many members the first can reach, and in how many hops the farthest.
func reach(edges [][]int) (count, hops int) {
	depth := map[int]int{0: 0}
	for queue := []int{0}; len(queue) > 0; queue = queue[1:] {
		hops = depth[queue[0]]
		for _, next := range edges[queue[0]] {
			if _, seen := depth[next]; !seen {
				depth[next] = hops + 1
				queue = append(queue, next)
			}
		}
	}
	return len(depth), hops
}

func connected(members []*member) func() bool {
	return func() bool {
		count, _ := reach(graph(members))
		return count == len(members)
	}
}

func downs(members []*member) (count int) {
	for _, m := range members {
		count += m.downs
	}
	return count
}

// upload runs for d and returns the phones' mean upload in bits a second.
func (w *world) upload(d time.Duration) float64 {
	for _, h := range w.phones {
		h.bytes, h.packets = 0, 0
	}
	w.run(d)
	total := 0
	for _, h := range w.phones {
		total += h.bytes
	}
	return float64(8*total) / d.Seconds() / float64(len(w.phones))
}

// lacking returns the mean number of colours that a member has no neighbour of, though there is one to have.
func lacking(members []*member) float64 {
	var exist [Colours]int
	for _, m := range members {
		exist[m.Colour()]++
	}
	lack := 0
	for i, neighbours := range graph(members) {
		var have [Colours]int
		for _, j := range neighbours {
			have[members[j].Colour()]++
		}
		have[members[i].Colour()]++
		for colour := range Colours {
			if have[colour] == 0 && exist[colour] > 0 {
				lack++
			}
		}
	}
	return float64(lack) / float64(len(members))
}

// clustering returns the share of the pairs of a member's neighbours that are linked themselves,
// and what that share is in a random graph with as many links.
func clustering(edges [][]int) (share, random float64) {
	pairs, linked, ends := 0, 0, 0
	for _, neighbours := range edges {
		ends += len(neighbours)
		for i, a := range neighbours {
			for _, b := range neighbours[:i] {
				pairs++
				if slices.Contains(edges[a], b) {
					linked++
				}
			}
		}
	}
	return float64(linked) / float64(pairs), float64(ends) / float64(len(edges)*len(edges))
}

// settled starts a crowd and lets it reach its neighbour sets.
func (w *world) settled(count int, d Demand, cone, symmetric float64) []*member {
	members := w.crowd(count, cone, symmetric)
	w.run(2 * time.Second)
	w.demand(d, members...)
	w.run(8 * time.Second)
	w.within(20*time.Second, "joined", connected(members))
	return members
}

// pair starts two public members that know each other.
func (w *world) pair() (a, b *member) {
	a = w.phone(link.Public).join(0)
	b = w.phone(link.Public).join(0, a.host)
	w.within(5*time.Second, "paired", connected([]*member{a, b}))
	return a, b
}

// isolate cuts the members off from everybody else.
func (w *world) isolate(members ...*member) {
	inside := map[*host]bool{}
	for _, m := range members {
		inside[m.host] = true
	}
	w.cut = func(from, to *host) bool { return inside[from] != inside[to] }
}

func (w *world) stopIntroducers() {
	for _, h := range w.introducers {
		h.machine = nil
	}
}

// hasLinks reports whether the first of the members has so many working links.
func hasLinks(members []*member, count int) func() bool {
	return func() bool { return len(graph(members)[0]) >= count }
}
