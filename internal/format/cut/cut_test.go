package cut

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func chain(n int) (c wire.Chain) {
	binary.BigEndian.PutUint32(c[:], uint32(n))
	return c
}

func TestCutAgainstAPlainTable(t *testing.T) {
	const chains, heights = 12, 40
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var parts [2]Cut
		var reached [chains]uint64
		for range rng.IntN(30) {
			n, height := rng.IntN(chains), 1+rng.Uint64N(heights)
			parts[rng.IntN(2)].Add(chain(n), height)
			reached[n] = max(reached[n], height)
		}
		blind, limit := rng.Uint64N(heights)*(seed%2), rng.Uint64N(heights)
		parts[0].Blind(blind)
		one, other := parts[0].Clone(), parts[1].Clone()
		one.Merge(parts[1])
		other.Merge(parts[0])
		parsed, err := Parse(one.Append(nil))
		if err != nil || !bytes.Equal(parsed.Append(nil), other.Append(nil)) {
			t.Fatalf("seed %d: the order of merging shows in the encoding: %v", seed, err)
		}
		var top uint64
		for n := range chains {
			for height := uint64(1); height <= heights+1; height++ {
				want := height <= reached[n] || height < blind
				if parsed.Covers(chain(n), height) != want || parsed.Capped(limit).Covers(chain(n), height) != (want && height <= limit) {
					t.Fatalf("seed %d: chain %d at %d, capped at %d", seed, n, height, limit)
				}
				if want {
					top = max(top, height)
				}
			}
		}
		if parsed.Top() != top {
			t.Fatalf("seed %d: the top is %d, want %d", seed, parsed.Top(), top)
		}
	}
}

func TestOverflowStillCoversAllThatWasAdded(t *testing.T) {
	const count = MaxChains + 10
	var c Cut
	for n := range count {
		c.Add(chain(n), uint64(n+1))
	}
	if c.Len() > MaxChains || len(c.Append(nil)) > MaxBytes {
		t.Fatalf("%d chains", c.Len())
	}
	for n := range count {
		if exact := n > count/4; !c.Covers(chain(n), uint64(n+1)) || exact && c.Covers(chain(n), uint64(n+2)) {
			t.Fatalf("chain %d", n)
		}
	}
}

func TestBlindHeightOfFormat1SparesNewerMessages(t *testing.T) {
	var c Cut
	c.BlindFormat1(10)
	covers := func(height uint64, format1 bool) bool {
		return c.CoversMessage(&wire.Message{ID: wire.ID{Height: height}, Format1: format1})
	}
	if !covers(9, true) || covers(10, true) || covers(9, false) {
		t.Fatal(covers(9, true), covers(10, true), covers(9, false))
	}
}

func TestCutCoversWhatWasAddedAndNothingDatedLater(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var parts [2]Cut
		var highest, latest uint64
		for range 1 + rng.IntN(6) {
			m := wire.Message{ID: wire.ID{Height: 1 + rng.Uint64N(9)}, Date: rng.Uint64N(9) * rng.Uint64N(2)}
			parts[rng.IntN(2)].AddBundle(m.Alone())
			highest, latest = max(highest, m.ID.Height), max(latest, m.Date)
		}
		for i := range uint64(MaxBursts) { // these push the others into their row
			parts[1].addBurst(burst{wire.Chain{1}, 100 + 2*i, reach{1, 100 + 2*i}})
		}
		parts[0].Merge(parts[1])
		c, err := Parse(parts[0].Capped(10).Append(nil))
		for n := range uint64(100) {
			m := wire.Message{ID: wire.ID{Height: 1 + n/10}, Date: n % 10}
			if err != nil || c.CoversMessage(&m) != (m.ID.Height <= highest && m.Date <= latest) {
				t.Fatalf("seed %d: height %d and date %d, after %d and %d: %v", seed, m.ID.Height, m.Date, highest, latest, err)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	var c Cut
	c.Add(chain(1), 7)
	c.raise(chain(2), reach{300, 5})
	f.Add(c.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := Parse(data); err == nil && !bytes.Equal(c.Append(nil), data) {
			t.Fatalf("%x is not canonical", data)
		}
	})
}

func TestSeriesOfBundlesNeverPushOutAuthors(t *testing.T) {
	var c Cut
	author, key := wire.Chain{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	c.Add(author, 1)
	chain := wire.NewPacked(wire.ChannelID{}, key, nil, nil).Chain()
	for height := range uint32(50_000) {
		binary.BigEndian.PutUint32(chain[:], height)
		if c.Add(chain, uint64(height)+1); !c.Covers(chain, uint64(height)+1) {
			t.Fatal("a series is not covered")
		}
	}
	again, err := Parse(c.Append(nil))
	if clear(chain[:4]); err != nil || again.Len() > 10_000 || !again.Covers(chain, 1) || !again.Covers(author, 1) || again.Covers(author, 2) || again.Covers(wire.Chain{2}, 1) {
		t.Errorf("%d chains are left, and the error is %v", again.Len(), err)
	}
}
