package causal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestStashAgreesWithASortedList(t *testing.T) {
	const limit = 4000
	rng, stash := rand.New(rand.NewPCG(1, 0)), NewStash(limit)
	var twin []*wire.Bundle
	refusals := 0
	for range 5000 {
		id := wire.ID{Height: rng.Uint64N(20), Hash: [wire.HashSize]byte{byte(rng.IntN(4))}}
		b := &wire.Bundle{ID: id, Raw: bytes.Repeat(id.Hash[:1], 1+rng.IntN(200)), Messages: make([]wire.Message, rng.IntN(3))}
		at, held := slices.BinarySearchFunc(twin, id, func(b *wire.Bundle, id wire.ID) int { return b.ID.Compare(id) })
		cost, messages := len(b.Raw)+stashedCost, 0
		for _, kept := range twin {
			cost, messages = cost+len(kept.Raw)+stashedCost, messages+len(kept.Messages)
		}
		if found, raw := stash.Find(id); held != (raw != nil) || held && found != id || stash.Messages() != messages {
			t.Fatalf("%v: found %v among %d messages, want %v among %d", id, raw != nil, stash.Messages(), held, messages)
		}
		if put := stash.Put(b, Source(id.Height)); put != (!held && cost <= limit) {
			t.Fatalf("Put gives %v at a cost of %d, held %v", put, cost, held)
		} else if put {
			twin = slices.Insert(twin, at, b)
		} else if !held {
			refusals++
		}
		if height, _, ok := stash.Lowest(); ok && rng.IntN(3) == 0 {
			if raw, from := stash.Take(); height != twin[0].ID.Height || !bytes.Equal(raw, twin[0].Raw) || from != Source(height) {
				t.Fatalf("took a bundle of height %d, want %v", height, twin[0].ID)
			}
			twin = twin[1:]
		}
	}
	if refusals == 0 {
		t.Error("the stash was never full")
	}
}
