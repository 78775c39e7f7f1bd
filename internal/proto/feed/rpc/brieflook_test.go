package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// sideBySide returns so many messages that all follow the node's log, and not each other.
func (n *node) sideBySide(count int) (heads []*wire.Bundle) {
	for range count {
		heads = append(heads, n.chain(1, 10)...)
	}
	return heads
}

func TestALookThatFindsNothingNewCostsTheSameWhateverTheHeads(t *testing.T) {
	cost := func(heads int) int {
		w := newWorld(t, 1)
		bob := w.phone()
		give(bob.sideBySide(heads), append(w.keepers, bob)...)
		w.within(1, "the look", bob.look())
		return sentBy(w.keepers)
	}
	for _, heads := range []int{2, 12, 200} {
		if many, one := cost(heads), cost(1); many != one {
			t.Errorf("the keepers sent %d bytes for %d heads, and %d for one", many, heads, one)
		}
	}
}

func TestAHintThatFitsByChanceHidesNoMessage(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.sideBySide(3), append(w.keepers, bob)...)
	stranger := w.sleeper(nil)
	hintWith := func(b *wire.Bundle) byte {
		return headsDigest(slices.SortedFunc(slices.Values(append(slices.Clone(bob.heads), b.ID)), wire.ID.Compare)).Hash[0]
	}
	news := stranger.chain(1, 10)
	for hintWith(news[0]) != headsDigest(bob.heads).Hash[0] {
		news = stranger.chain(1, 10)
	}
	give(news, w.keepers...)
	if w.within(4, "the look", bob.look()); !bob.Has(news[0].ID) {
		t.Error("the look has ended without the new message")
	}
}

func TestALookWithAHintEndsAtKeepersThatIgnoreIt(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.sideBySide(3), append(w.keepers, bob)...)
	news := bob.sideBySide(2)
	for _, k := range w.keepers {
		give(news, k)
		serve := k.endpoint.Handler
		k.endpoint.Handler = func(now mono.Time, r session.Request) {
			if IsLook(r.Body) {
				r.Body = r.Body[:len(r.Body)-1]
			}
			serve(now, r)
		}
	}
	if !w.run(time.Second, bob.look()) || len(bob.log) != 5 {
		t.Errorf("Bob has %d of 5 messages", len(bob.log))
	}
}
