package causal_test

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/causal"
)

var (
	author  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	errDisk = errors.New("the disk fails")
)

// member is a log that fails its test on a delivery that is early or repeated.
type member struct {
	*testing.T
	graph   *causal.Graph
	has     map[wire.ID]bool
	needed  map[wire.ID]bool
	held    map[wire.ID]*wire.Bundle // added, and neither delivered nor evicted
	asked   int                      // calls of Has
	evicted int
	failing bool
}

func newMember(t *testing.T, limit int) *member {
	m := &member{T: t, has: map[wire.ID]bool{}, needed: map[wire.ID]bool{}, held: map[wire.ID]*wire.Bundle{}}
	m.graph = causal.New(m, m, limit)
	return m
}

func (m *member) Has(id wire.ID) bool {
	m.asked++
	return m.has[id]
}

func (m *member) lacks(b *wire.Bundle) []wire.ID {
	return slices.DeleteFunc(slices.Clone(b.Cites), func(id wire.ID) bool { return m.has[id] })
}

func (m *member) Append(b *wire.Bundle) error {
	if m.has[b.ID] || len(m.lacks(b)) > 0 {
		m.Fatalf("%v is delivered again, or before %v", b.ID, m.lacks(b))
	}
	if m.failing {
		return errDisk
	}
	m.has[b.ID] = true
	for i := range b.Messages {
		m.has[b.Messages[i].ID] = true
	}
	return nil
}

func (m *member) Delivered(b *wire.Bundle) { delete(m.held, b.ID) }

func (m *member) Needed(id wire.ID) { m.needed[id] = true }

func (m *member) Evicted(b *wire.Bundle) {
	delete(m.held, b.ID)
	m.evicted++
}

func (m *member) add(b *wire.Bundle, from causal.Source) {
	if !m.has[b.ID] {
		m.held[b.ID] = b
	}
	if err := m.graph.Add(b, from); err != nil && !m.failing {
		m.Fatal(err)
	}
}

// checkAtRest is the naive twin: it looks at each held bundle afresh.
func (m *member) checkAtRest() {
	for id, b := range m.held {
		lacks := m.lacks(b)
		if len(lacks) == 0 && !m.has[id] || len(lacks) > 0 && m.graph.Parked(id) == nil {
			m.Fatalf("%v lacks %v, and is neither delivered nor rightly parked", id, lacks)
		}
		for _, gap := range lacks {
			if !m.graph.Awaits(gap) || m.held[gap] == nil && !m.needed[gap] {
				m.Fatalf("%v waits for %v, which nobody is told to fetch", id, gap)
			}
		}
	}
}

func solo(n int, deps ...wire.ID) *wire.Bundle {
	return wire.NewSolo(wire.ChannelID{}, author, wire.Nonce{byte(n), byte(n >> 8)}, deps, nil)
}

func pack(heads []wire.ID, solos ...*wire.Bundle) *wire.Bundle {
	var messages []*wire.Message
	for _, b := range solos {
		messages = append(messages, &b.Messages[0])
	}
	return wire.NewPacked(wire.ChannelID{}, author, heads, messages)
}

// tangle returns a history in causal order, in which messages also travel in packed bundles.
func tangle(rng *rand.Rand) (history []*wire.Bundle) {
	var solos []*wire.Bundle
	for n := range 60 {
		var deps []wire.ID
		for range min(n, rng.IntN(4)) {
			deps = append(deps, history[max(0, n-1-rng.IntN(8))].ID)
		}
		if rng.IntN(3) > 0 {
			solos = append(solos, solo(n, deps...))
			history = append(history, solos[len(solos)-1])
		} else {
			history = append(history, pack(deps, solos[max(0, len(solos)-rng.IntN(5)):]...))
		}
	}
	return history
}

func TestAnyArrivalOrderGivesCausalOrder(t *testing.T) {
	evicted := 0
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		history, m := tangle(rng), newMember(t, []int{0, 4000, 20_000, 1 << 30}[seed%4])
		for range 2 * len(history) {
			m.failing = rng.IntN(6) == 0
			m.add(history[rng.IntN(len(history))], causal.Source(rng.IntN(3)))
			if m.failing = false; rng.IntN(2) == 0 && m.graph.Retry() == nil {
				m.checkAtRest()
			}
		}
		for _, b := range history { // as a catch-up would fetch them
			if m.add(b, 0); m.graph.Retry() != nil || !m.has[b.ID] {
				t.Fatalf("seed %d: %v lacks nothing, and is not delivered", seed, b.ID)
			}
		}
		if m.graph.Messages() != 0 || len(m.graph.Gaps()) != 0 {
			t.Fatalf("seed %d: %d messages are left, behind %v", seed, m.graph.Messages(), m.graph.Gaps())
		}
		evicted += m.evicted
	}
	if evicted == 0 {
		t.Error("nothing was ever evicted")
	}
}

func TestPileUpDrainsInLinearWork(t *testing.T) {
	chain := []*wire.Bundle{solo(0)}
	for n := range 9000 {
		chain = append(chain, solo(n, chain[n].ID))
	}
	m := newMember(t, 1<<30)
	for _, b := range slices.Backward(chain) {
		m.add(b, 0)
	}
	if len(m.has) != len(chain) || m.asked > 4*len(chain) {
		t.Errorf("%d of %d delivered, with %d look-ups", len(m.has), len(chain), m.asked)
	}
}

func TestOneLinkCannotCrowdOutAnother(t *testing.T) {
	m, gap := newMember(t, 50_000), wire.ID{Height: 1000}
	honest := solo(0, gap)
	m.add(honest, 0)
	for n := range 1000 { // lower, so they would be kept first
		m.add(solo(n, wire.ID{Height: 1}), 1)
	}
	if m.graph.Parked(honest.ID) == nil || m.graph.Messages() > 50 || m.evicted != 1001-m.graph.Messages() {
		t.Errorf("%d parked, %d evicted", m.graph.Messages(), m.evicted)
	}
}

func TestGapBlocksOnlyWhileAMessageWaitsBehindIt(t *testing.T) {
	m, gap, message := newMember(t, 1<<30), wire.ID{Height: 5}, solo(1)
	fold := pack([]wire.ID{gap})
	m.add(fold, 0)
	m.add(pack([]wire.ID{fold.ID}, message), 0)
	if blocked := m.graph.Blocked(10); !m.graph.Blocks(gap) || len(blocked) != 1 || blocked[0].ID != message.ID {
		t.Fatal("the message should be blocked:", blocked)
	}
	m.add(message, 0)
	if m.graph.Blocks(gap) || len(m.graph.Gaps()) != 0 || m.graph.Messages() != 0 {
		t.Error("the bundles should be let go, now that their message has come alone")
	}
}

func TestOnlyWhatAnotherBundleWillBringIsShadowed(t *testing.T) {
	var firsts, seconds []*wire.Bundle
	for n := range 5 {
		firsts = append(firsts, solo(n))
		seconds = append(seconds, solo(n, firsts[n].ID))
	}
	gap := solo(100)
	lost := pack([]wire.ID{gap.ID}, firsts[1:]...)
	m, alone, inside := newMember(t, 1<<30), firsts[0].ID, firsts[1].ID
	m.add(pack([]wire.ID{lost.ID}, seconds...), 0)
	if !m.graph.Shadowed(inside) || !m.graph.Shadowed(alone) || m.graph.Shadowed(lost.ID) {
		t.Error("the lost bundle should be asked for before all that it may hold")
	}
	m.add(lost, 0)
	if !m.graph.Shadowed(inside) || m.graph.Shadowed(alone) || m.graph.Shadowed(gap.ID) {
		t.Error("once it is parked, only what it holds should be shadowed")
	}
	m.add(solo(101, inside), 0)
	if m.graph.Shadowed(inside) {
		t.Error("a waiter that does not need that bundle should not wait for it")
	}
	clear(m.needed)
	if m.add(gap, 0); !m.needed[alone] || m.needed[inside] {
		t.Errorf("once it is delivered, what is left should be named again: %v", m.needed)
	}
}
