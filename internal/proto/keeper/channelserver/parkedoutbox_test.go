package channelserver_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

func (k *keeper) Parks(id wire.ID) bool {
	return slices.ContainsFunc(k.parked, func(b *wire.Bundle) bool { return b.ID == id })
}

func (*fleetLog) Parks(wire.ID) bool { return false }

// Every tenth message has come by the mesh, and is parked. Packing the stretches between those would take a bundle for each, in turn.
func TestAPageOfAnOutboxDoesNotWaitAtEachOfItsParkedMessages(t *testing.T) {
	k := &keeper{Member: holdingstest.New(t)}
	author := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var page []*wire.Bundle
	var deps []wire.ID
	for i := range 100 {
		b := wire.NewSolo(wire.ChannelID{}, author, wire.Nonce{}, deps, make([]byte, 100))
		if deps = []wire.ID{b.ID}; i%10 == 9 {
			k.Park(b)
		} else {
			page = append(page, b)
		}
	}
	k.Add(0, page)
	if k.runUntil(200*time.Millisecond, 0); k.Waits() || len(k.packed) != 9 || len(k.parked) != 91 {
		t.Errorf("%d messages are packed and %d parked, and others wait: %v", len(k.packed), len(k.parked), k.Waits())
	}
}
