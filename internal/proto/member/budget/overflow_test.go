package budget_test

import (
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

// Each channel's backlog waits at a gap. A channel that seemed to have room again would fetch what it has dropped.
func TestChannelsThatShareAFullBudgetStayFull(t *testing.T) {
	var parking budget.Parking
	var graphs []*causal.Graph
	var accounts []*budget.Account
	now := mono.Time(1)
	for range 20 {
		m := holdingstest.New(t)
		graphs, accounts = append(graphs, m.Graph), append(accounts, parking.Open(m.Graph, func() {}))
		last := wire.ID{Height: 1}
		for range 42 {
			b := wire.NewSolo(m.Channel, m.Key, wire.Nonce{}, []wire.ID{last}, make([]byte, 60_000))
			m.Check(m.Graph.Add(b, causal.Origin{Source: causal.Own, At: now}))
			parking.Charge(now, accounts[len(accounts)-1])
			last = b.ID
		}
	}
	for range 5 {
		now = now.Add(budget.ShareEvery)
		parking.Charge(now, accounts[0])
	}
	for i, g := range graphs {
		if g.Evicted == 0 || g.DroppedFrom() == 0 {
			t.Errorf("channel %d has dropped %d bundles, and has room for them: %v", i, g.Evicted, g.DroppedFrom() == 0)
		}
	}
}
