package engine_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestCarrierReleasesALateBundleOnceManyCurrentAuthorsCiteIt(t *testing.T) {
	for _, row := range []struct {
		name         string
		oneIn        int    // of the hand-overs cites the bundle
		behind       uint64 // heights by which its author lags
		wantReleased bool
	}{
		{"a third of the authors", 3, 0, true},
		{"a tenth of the authors", 10, 0, false},
		{"all the authors, but from far behind", 1, 30, false},
	} {
		h := newHermit(t, memdisk.New())
		c, key := h.join(wire.Secret{1}), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		var top uint64
		for i := range 40 {
			top = h.say(c, fmt.Sprint(i)).Height
		}
		parent := wire.NewSolo(c.ID(), key, wire.Nonce{}, nil, []byte("parent"))
		cited := wire.NewSolo(c.ID(), key, wire.Nonce{}, []wire.ID{parent.ID}, []byte("cited"))
		other := wire.NewSolo(c.ID(), key, wire.Nonce{}, nil, []byte("other"))
		must(t, c.ParkLate(parent, cited, other))
		for i := 1; i <= 300; i++ {
			if h.now = h.now.Add(3 * time.Millisecond); i%row.oneIn == 0 {
				c.FollowAuthors(h.now, top-row.behind, frame.Ack{Outcome: frame.Lacks, Dep: cited.ID})
			} else {
				c.FollowAuthors(h.now, top, frame.Ack{})
			}
		}
		if c.Logged(cited.ID) != row.wantReleased || c.Logged(parent.ID) != row.wantReleased || c.Logged(other.ID) {
			t.Errorf("%s: delivered the bundle %v, its parent %v, and one that nobody cites %v", row.name, c.Logged(cited.ID), c.Logged(parent.ID), c.Logged(other.ID))
		}
	}
}
