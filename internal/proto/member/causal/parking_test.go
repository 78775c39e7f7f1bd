package causal_test

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestOnlyABufferThatGrewGivesBackItsRoom(t *testing.T) {
	m, last := newMember(t, 1<<30), []wire.ID(nil)
	for round, count := range []int{5, 200, 5} {
		var chain []*wire.Bundle
		for i := range count {
			chain = append(chain, wire.NewSolo(wire.ChannelID{}, author, wire.Nonce{byte(round), byte(i)}, last, nil))
			last = []wire.ID{chain[i].ID}
		}
		for _, b := range append(chain[1:], chain[0]) {
			m.add(b, 0)
		}
		if len(m.held) > 0 || m.graph.KeepsRoom() != (count == 5) {
			t.Fatalf("of %d bundles %d are not delivered, and it keeps room: %v", count, len(m.held), m.graph.KeepsRoom())
		}
	}
}
