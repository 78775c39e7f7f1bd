package mesh

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Links come and go in waves, as streams start and end. The table is first asked about some of them only later.
func TestTableKeepsEachLinksValueAndGivesBackRoom(t *testing.T) {
	rng, g := rand.New(rand.NewPCG(1, 2)), new(Group)
	var table Table[int]
	want := map[*Peer]int{}
	for wave := range 200 {
		for target := rng.IntN([]int{60, 9}[wave%2]); len(g.peers) != target; {
			if len(g.peers) < target != (rng.IntN(5) == 0) || len(g.peers) == 0 {
				p := &Peer{group: g, phase: up, Slot: slices.Index(g.bySlot, nil)}
				if p.Slot < 0 {
					p.Slot, g.bySlot = len(g.bySlot), append(g.bySlot, nil)
				}
				g.bySlot[p.Slot], g.peers = p, append(g.peers, p)
			} else {
				p := g.peers[rng.IntN(len(g.peers))]
				p.phase, g.peers = closed, without(g.peers, p)
				if got := *table.At(p); got != want[p] {
					t.Fatalf("wave %d: a link that is going has %d, want %d", wave, got, want[p])
				}
				table.Reset(p)
				g.bySlot[p.Slot] = nil
			}
			if len(g.peers) == 0 || rng.IntN(3) == 0 {
				continue
			}
			for _, q := range g.peers {
				if got := table.At(q); *got != want[q] || got != table.InSlot(q.Slot) {
					t.Fatalf("wave %d: slot %d has %d, want %d", wave, q.Slot, *got, want[q])
				}
			}
			p := g.peers[rng.IntN(len(g.peers))]
			want[p] = rng.Int()
			*table.At(p) = want[p]
		}
		if wave%2 == 1 && cap(table.Rows()) > 2*mostListed {
			t.Fatalf("wave %d: %d links keep room for %d", wave, len(g.peers), cap(table.Rows()))
		}
	}
}
