package causal_test

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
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
	failing bool
}

func newMember(t *testing.T, limit int) *member {
	m := &member{T: t, has: map[wire.ID]bool{}, needed: map[wire.ID]bool{}, held: map[wire.ID]*wire.Bundle{}}
	m.graph = causal.New(m, wire.Direct{}, wire.ChannelID{})
	m.graph.Shrink(limit)
	return m
}

func (m *member) Has(id wire.ID) bool {
	m.asked++
	return m.has[id]
}

func (m *member) Satisfied(id wire.ID) bool { return m.Has(id) }

func (m *member) IgnoresCites(*wire.Bundle) bool { return false }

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
	delete(m.held, b.ID)
	return nil
}

func (m *member) add(b *wire.Bundle, from causal.Source) { m.addAs(b, causal.Origin{Source: from}) }

func (m *member) addAs(b *wire.Bundle, origin causal.Origin) {
	if !m.has[b.ID] {
		m.held[b.ID] = b
	}
	evicted := m.graph.Evicted
	if err := m.graph.Add(b, origin); err != nil && !m.failing {
		m.Fatal(err)
	}
	if m.graph.Evicted > evicted {
		maps.DeleteFunc(m.held, func(id wire.ID, _ *wire.Bundle) bool { return !m.graph.Holds(id) })
	}
}

// opened returns the gaps that have opened since the last call.
func (m *member) opened() (ids []wire.ID) {
	for _, gap := range m.graph.Opened {
		ids, m.needed[gap.ID] = append(ids, gap.ID), true
	}
	m.graph.Opened = nil
	slices.SortFunc(ids, wire.ID.Compare)
	return ids
}

// checkAtRest is the naive twin: it looks at each held bundle afresh.
func (m *member) checkAtRest() {
	m.opened()
	gaps := m.graph.Gaps()
	for _, gap := range gaps {
		if !m.graph.Awaits(gap) || m.graph.Holds(gap) {
			m.Fatalf("%v is no gap", gap)
		}
	}
	for id, b := range m.held {
		lacks := m.lacks(b)
		if len(lacks) == 0 && !m.has[id] || len(lacks) > 0 && m.graph.Parked(id) == nil {
			m.Fatalf("%v lacks %v, and is neither delivered nor rightly parked", id, lacks)
		}
		if parents := slices.DeleteFunc(slices.Clone(b.Parents), func(id wire.ID) bool { return m.has[id] }); len(parents) > 0 {
			lacks = parents
		}
		for _, gap := range lacks {
			named := slices.Contains(gaps, gap) && (m.needed[gap] || m.graph.Evicted > 0)
			if !m.graph.Awaits(gap) || m.held[gap] == nil && !named {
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
	var evicted uint64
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
		if m.graph.Copies() != 0 || len(m.graph.Gaps()) != 0 {
			t.Fatalf("seed %d: %d messages are left, behind %v", seed, m.graph.Copies(), m.graph.Gaps())
		}
		evicted += m.graph.Evicted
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
	m, gap := newMember(t, 20_000), wire.ID{Height: 1000}
	honest := solo(0, gap)
	m.add(honest, 0)
	for n := range 1000 { // lower, so they would be kept first
		m.add(solo(n, wire.ID{Height: 1}), 1)
	}
	if m.graph.Parked(honest.ID) == nil || m.graph.Copies() > 50 || m.graph.Evicted != uint64(1001-m.graph.Copies()) {
		t.Errorf("%d parked, %d evicted", m.graph.Copies(), m.graph.Evicted)
	}
}

func TestGapBlocksOnlyWhileAMessageWaitsBehindIt(t *testing.T) {
	m, gap, message := newMember(t, 1<<30), wire.ID{Height: 5}, solo(1)
	fold := pack([]wire.ID{gap})
	m.add(fold, 0)
	m.add(pack([]wire.ID{fold.ID}, message), 0)
	if blocked := m.graph.Blocked(math.MaxUint64, 10); !m.graph.Blocks(gap) || len(blocked) != 1 || blocked[0].ID != message.ID {
		t.Fatal("the message should be blocked:", blocked)
	}
	m.add(message, 0)
	if m.graph.Blocks(gap) || len(m.graph.Blocked(math.MaxUint64, 10)) != 0 {
		t.Error("nothing should be blocked, now that the message has come alone")
	}
	if !m.graph.Blocks(gap, fold.ID) {
		t.Error("a bundle that is wanted for itself is blocked")
	}
	if m.graph.Abandon(gap); len(m.graph.Gaps()) != 0 || m.graph.Copies() != 0 {
		t.Error("the bundles should be let go")
	}
}

func TestOtherDepsAreFetchedOnlyOnceTheParentsAreDelivered(t *testing.T) {
	var firsts, seconds []*wire.Bundle
	for n := range 5 {
		firsts = append(firsts, solo(n))
		seconds = append(seconds, solo(n, firsts[n].ID))
	}
	m, lost := newMember(t, 1<<30), pack(nil, firsts[1:]...)
	m.add(pack([]wire.ID{lost.ID}, seconds...), 0)
	if gaps := m.opened(); !slices.Equal(gaps, []wire.ID{lost.ID}) {
		t.Error("one lost bundle should be one gap:", gaps)
	}
	m.add(lost, 0)
	if gaps := m.opened(); !slices.Equal(gaps, []wire.ID{firsts[0].ID}) {
		t.Error("what it did not bring should be named next:", gaps)
	}
}

func TestOneMessageOpensOnlyAFewGapsAtATime(t *testing.T) {
	m, cited := newMember(t, 1<<30), map[wire.ID]*wire.Bundle{}
	for n := range wire.MaxDeps {
		cited[solo(n).ID] = solo(n)
	}
	wide := solo(0, slices.Collect(maps.Keys(cited))...)
	m.add(wide, 0)
	for gaps := m.opened(); len(gaps) > 0; gaps = m.opened() {
		if len(gaps) > 8 {
			t.Fatal(len(gaps), "gaps at once")
		}
		for _, id := range gaps {
			m.add(cited[id], 0)
		}
	}
	if !m.has[wide.ID] {
		t.Error("it should be delivered in the end")
	}
}

func TestTheStreamReleasesALateBundleByCitingOneOfItsMessages(t *testing.T) {
	message := solo(0)
	late, stream := pack(nil, message), pack(nil, solo(1, message.ID))
	for _, order := range [][]*wire.Bundle{{late, stream}, {stream, late}} {
		m := newMember(t, 1<<30)
		for _, b := range order {
			m.addAs(b, causal.Origin{At: 10, Delayed: true, Urgent: b == stream})
		}
		if !m.has[stream.ID] {
			t.Error("the stream should not wait for the late bundle's time")
		}
	}
}

func TestLateBranchWaitsForItsTimeOrForTheStream(t *testing.T) {
	m, foot, other := newMember(t, 1<<30), solo(0), solo(1)
	tip := solo(2, foot.ID)
	for i, b := range []*wire.Bundle{foot, tip, other} {
		m.addAs(b, causal.Origin{History: true, Delayed: true, At: mono.Time(10 + i)})
	}
	m.add(solo(3, tip.ID), 0)
	if m.graph.Release(9) != nil || len(m.has) != 0 || m.graph.Oldest() != 10 {
		t.Fatal("nothing should be delivered early:", m.has)
	}
	stream := pack([]wire.ID{tip.ID})
	if m.addAs(stream, causal.Origin{Urgent: true}); !m.has[stream.ID] || m.has[other.ID] || m.graph.Oldest() != 12 {
		t.Fatal("the stream should release all that it depends on, and no more:", m.has)
	}
	if m.graph.Release(12) != nil || m.graph.Copies() != 0 || m.graph.Oldest() != mono.Never {
		t.Error("the rest should be delivered when its time is up")
	}
}

func TestHistoryIsBackloggedBeforeAnythingIsEvicted(t *testing.T) {
	m, last := newMember(t, 50_000), wire.ID{Height: 5}
	for n := 0; !m.graph.Backlogged(); n++ {
		b := solo(n, last)
		m.addAs(b, causal.Origin{History: true})
		last = b.ID
		if m.graph.Evicted > 0 {
			t.Fatal("it should be backlogged by now")
		}
	}
	m.graph.Abandon(wire.ID{Height: 5})
	if m.graph.Backlogged() {
		t.Error("history that is gone should hold nothing back")
	}
}

func TestMessageIsTakenOutOfABundleThatWaitsForIt(t *testing.T) {
	pack := func(parents []wire.ID, solos ...*wire.Bundle) *wire.Bundle {
		var messages []*wire.Message
		for _, b := range solos {
			messages = append(messages, &b.Messages[0])
		}
		return wire.NewPacked(wire.ChannelID{}, author, parents, messages)
	}
	m, gone, first := newMember(t, 1<<30), solo(0), solo(1)
	second := solo(2, first.ID)
	reply := pack(nil, solo(3, second.ID))
	again := pack([]wire.ID{reply.ID}, first, second)
	m.add(reply, 0)
	m.add(again, 0)
	m.add(pack([]wire.ID{again.ID}, solo(4, gone.ID)), 0)
	if needed := m.graph.Needed(); !slices.Equal(needed, []wire.ID{gone.ID}) {
		t.Errorf("it needs %v", needed)
	}
	if err := m.graph.Unpack(); err != nil || !m.has[again.ID] || m.graph.Copies() != 1 {
		t.Errorf("%d messages are left: %v", m.graph.Copies(), err)
	}
}

func TestDrainDeliversLateBundlesAndPackedMessagesThatWaitForEachOther(t *testing.T) {
	m, foot := newMember(t, 1<<30), solo(0)
	inside := solo(1, foot.ID)
	tip := solo(2, inside.ID)
	for _, b := range []*wire.Bundle{foot, pack([]wire.ID{{Height: 9}}, inside), tip} {
		m.addAs(b, causal.Origin{Delayed: true, At: 10})
	}
	if m.graph.Drain(9) != nil || !m.has[tip.ID] {
		t.Error("all three should be delivered:", m.has)
	}
}

func TestParkedCopyOfADeliveredMessageIsNotCounted(t *testing.T) {
	m, gap, message := newMember(t, 1<<30), wire.ID{Height: 5}, solo(1)
	m.add(pack([]wire.ID{gap}, message), 0)
	m.add(message, 0)
	if count, since := m.graph.Messages(), m.graph.ParkedSince(); count != 0 || since != mono.Never {
		t.Errorf("%d messages wait, since %v", count, since)
	}
	if err := m.graph.Add(pack([]wire.ID{gap}, solo(2)), causal.Origin{At: 7}); err != nil {
		t.Fatal(err)
	}
	if count, since := m.graph.Messages(), m.graph.ParkedSince(); count != 1 || since != 7 {
		t.Errorf("beside a new one, %d messages wait, since %v", count, since)
	}
}
