package engine_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestCarrierReleasesALateBranchOnceNearlyAllAuthorsHoldIt(t *testing.T) {
	for holders, wantReleased := range map[uint16]bool{3: false, 20: false, 27: true} {
		h := newHermit(t, memdisk.New())
		c, key := h.join(wire.Secret{1}), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		parent := wire.NewSolo(c.ID(), key, wire.Nonce{}, nil, []byte("parent"))
		child := wire.NewSolo(c.ID(), key, wire.Nonce{}, []wire.ID{parent.ID}, []byte("child"))
		for i := range uint16(300) {
			if i == 30 {
				must(t, c.ParkLate(parent, child))
			}
			h.now = h.now.Add(3 * time.Millisecond)
			c.PollAuthor(h.now, i%30, i >= 30 && i%30 < holders)
		}
		if c.Logged(child.ID) != wantReleased || c.Logged(parent.ID) != wantReleased {
			t.Errorf("with %d of 30 holding it: delivered the bundle %v, and its parent %v", holders, c.Logged(child.ID), c.Logged(parent.ID))
		}
	}
}
