package preview

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

// checkedCount runs a member's check against a keeper's log, through the byte layouts. It also returns the number of calls.
func checkedCount(t *testing.T, keeper *Log, member *holdingstest.Member) (count, calls int) {
	self := wire.KeyOf(member.Key)
	q := &Request{Span: Summary, Limit: 1, Landmarks: Landmarks(member.Store, self), Top: member.Store.Top(), Enough: Enough}
	check := NewCheck(*q, nil, func(l *Listed) bool { return !member.Store.Has(l.ID) })
	for ; q != nil; q, calls = check.Next(), calls+1 {
		answer, err := keeper.Answer(self, new(ReadRequest(new(wire.NewReader(q.Append(nil))))))
		if err != nil {
			t.Fatal(err)
		}
		check.Take(q, ReadReply(new(wire.NewReader(answer)), q).Tally)
	}
	count, _ = check.result()
	return count, calls
}

// drawGraph returns bundles in a causal order. Some follow an old one, as if written offline, and some pack others.
func drawGraph(rng *rand.Rand, m *holdingstest.Member, size int) (bundles []*wire.Bundle) {
	author := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	offline, concurrent := rng.Float64()/4, rng.Float64()*rng.Float64()
	cite := func() []wire.ID {
		switch n := len(bundles); {
		case n == 0:
			return nil
		case rng.Float64() < offline:
			return []wire.ID{bundles[rng.IntN(n)].ID}
		case rng.Float64() < concurrent:
			return bundles[n-1].Parents
		default:
			return ascending([]wire.ID{bundles[n-1].ID, bundles[max(0, n-1-rng.IntN(8))].ID})
		}
	}
	write := func(key ed25519.PrivateKey) *wire.Bundle {
		return wire.NewSolo(m.Channel, key, wire.Nonce{}, cite(), fmt.Append(nil, rng.Uint64()))
	}
	for len(bundles) < size {
		switch again := len(bundles) - 1 - rng.IntN(20); rng.IntN(10) {
		case 0:
			bundles = append(bundles, write(m.Key))
		case 1:
			messages := []*wire.Message{&write(author).Messages[0], &write(author).Messages[0]}
			if again >= 0 && bundles[again].Solo() {
				messages = append(messages, &bundles[again].Messages[0])
			}
			bundles = append(bundles, wire.NewPacked(m.Channel, author, cite(), messages))
		default:
			bundles = append(bundles, write(author))
		}
	}
	return bundles
}

// takeMost logs all but a few of some bundles, and none that follows those. It keeps neither their order nor all of their end.
func takeMost(rng *rand.Rand, m *holdingstest.Member, bundles []*wire.Bundle, lacked int) {
	bundles = slices.Clone(bundles[:len(bundles)-rng.IntN(lacked+1)])
	for range rng.IntN(4) {
		at := len(bundles) - 1 - rng.IntN(1+rng.IntN(len(bundles)))
		bundles = slices.Delete(bundles, at, at+1)
	}
	if rng.IntN(2) == 0 {
		slices.SortFunc(bundles, func(a, b *wire.Bundle) int { return a.ID.Compare(b.ID) })
	}
	for _, b := range bundles {
		if !slices.ContainsFunc(b.Cites, m.Lacks) {
			m.Check(m.Store.Append(b))
		}
	}
	m.Check(m.Store.Flush())
}

func TestACheckedCountIsExactWhateverTheTwoLogs(t *testing.T) {
	exact := 0
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		keeper, member := holdingstest.New(t), holdingstest.New(t)
		bundles := drawGraph(rng, member, 300)
		takeMost(rng, keeper, bundles, 10)
		takeMost(rng, member, bundles, 100)
		want := map[wire.ID]bool{}
		for _, b := range bundles {
			for _, m := range b.Messages {
				if keeper.Store.Has(m.ID) && !member.Store.Has(m.ID) && m.Author != wire.KeyOf(member.Key) {
					want[m.ID] = true
				}
			}
		}
		if len(want) >= Enough {
			continue
		}
		if exact++; !t.Failed() {
			if got, calls := checkedCount(t, logOf(keeper), member); got != len(want) || calls > 5 {
				t.Errorf("seed %d counts %d in %d calls, want %d", seed, got, calls, len(want))
			}
		}
	}
	if exact < 40 {
		t.Errorf("only %d seeds had a short backlog", exact)
	}
}

func TestAPlainBacklogIsCountedInOneCall(t *testing.T) {
	keeper, member := holdingstest.New(t), holdingstest.New(t)
	ids := extend(keeper, 600)
	for had, id := range ids {
		if had%150 == 0 || had == 599 {
			if got, calls := checkedCount(t, logOf(keeper), member); got != 600-had || calls != 1 {
				t.Errorf("a member with %d messages counts %d in %d calls", had, got, calls)
			}
		}
		member.Take(keeper.Store.Get(id))
	}
}

// The member has been cut off with a longer branch than the keeper's, which the keeper has only got afterwards.
func TestALongBacklogUnderTheMembersTopIsCounted(t *testing.T) {
	keeper, member := holdingstest.New(t), holdingstest.New(t)
	lacked := extend(keeper, 500)
	had := extend(keeper, 1200)
	for _, id := range had {
		member.Take(keeper.Store.Get(id))
	}
	extend(keeper, 300, lacked[499], had[1199])
	if got, _ := checkedCount(t, logOf(keeper), member); got != 800 {
		t.Errorf("it counts %d", got)
	}
}

func TestALongBacklogLeavesOutWhatTheKeeperGotFromTheMemberLater(t *testing.T) {
	keeper, member := holdingstest.New(t), holdingstest.New(t)
	extend(keeper, 900)
	for _, id := range extend(keeper, 300) {
		member.Take(keeper.Store.Get(id))
	}
	if got, _ := checkedCount(t, logOf(keeper), member); got != 900 {
		t.Errorf("it counts %d", got)
	}
}
