package budget

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/member/causal"
)

// All channels together park no more than two full buffers, or on a server 32.
const phoneParking, serverParking = 2 * causal.Room, 32 * causal.Room

// Parking bounds the memory of the bundles that wait for what they cite. Its zero value is a phone's.
type Parking struct {
	Server bool

	accounts []*Account
	// used is the sum of what each was last charged. The budget is divided again at shareAt, or once that has reached strain.
	used, strain int64
	shareAt      mono.Time
}

// Account is one channel's part of it.
type Account struct {
	graph   *causal.Graph
	evicted func()
	charged int64
}

// Open adds a channel's graph. Evicted is called when a smaller share has cost it bundles.
func (p *Parking) Open(graph *causal.Graph, evicted func()) *Account {
	a := &Account{graph: graph, evicted: evicted}
	p.accounts = append(p.accounts, a)
	return a
}

// Close removes one.
func (p *Parking) Close(a *Account) {
	p.accounts = slices.DeleteFunc(p.accounts, func(other *Account) bool { return other == a })
}

// Charge takes what a channel has parked now.
func (p *Parking) Charge(now mono.Time, a *Account) {
	used, budget := a.graph.Used(), int64(phoneParking)
	if p.used, a.charged = p.used+used-a.charged, used; p.Server {
		budget = serverParking
	}
	if p.used > max(budget, p.strain) || p.strain > 0 && now >= p.shareAt {
		p.divide(now, budget)
	}
}

func (p *Parking) divide(now mono.Time, budget int64) {
	demands := make([]int64, len(p.accounts))
	for i, a := range p.accounts {
		demands[i] = a.graph.Demand()
	}
	share := folder.FairShare(budget, demands)
	p.used, p.strain, p.shareAt = 0, 0, now.Add(ShareEvery)
	for _, a := range p.accounts {
		before := a.graph.Used()
		a.graph.SetRoom(share)
		if a.charged = a.graph.Used(); a.charged < before {
			a.evicted()
		}
		p.used += a.charged
	}
	if share < causal.Room {
		p.strain = max(budget, p.used) + budget/16
	}
}
