package rpc

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func (n *node) Holes() []wire.ID                                 { return nil }
func (n *node) Declines(wire.ID) bool                            { return false }
func (n *node) Disclaimer(wire.ID) (frame.Disclaimer, bool)      { return frame.Disclaimer{}, false }
func (n *node) Disclaimed(wire.Key, wire.ID, []frame.Disclaimer) {}

// listening is a keeper that notes what is disclaimed.
type listening struct {
	*node
	disclaimed []frame.Disclaimer
}

func (l *listening) Disclaimed(_ wire.Key, _ wire.ID, all []frame.Disclaimer) {
	l.disclaimed = append(l.disclaimed, all...)
}

func TestAnOlderPhoneDisclaimsWhatItIsAskedForAndDoesNotSend(t *testing.T) {
	for _, explicit := range []bool{false, true} {
		w := newWorld(t, 1)
		ann := w.phone()
		var keepers []*listening
		for _, k := range w.keepers {
			keepers = append(keepers, &listening{node: k})
			k.handler.backend = keepers[len(keepers)-1]
		}
		chain := ann.chain(2, 10)
		for _, bundles := range [][]*wire.Bundle{chain[1:], nil} {
			answers := 0
			for seat := range keepers {
				ann.client.call(w.now, seat, kindDeposit, slip{id: chain[1].ID, explicit: explicit}.append(bundles), func(mono.Time, standing, *wire.Reader) { answers++ })
			}
			w.within(10, "the receipts", func() bool { return answers == len(keepers) })
		}
		got := keepers[0].disclaimed
		if slices.Equal(got, []frame.Disclaimer{{ID: chain[0].ID, Trimmed: true, Unsure: true}}) == explicit {
			t.Errorf("explicit is %v, and it has disclaimed %v", explicit, got)
		}
	}
}

func TestAReceiptNamesHolesOnlyToAClientThatKnowsOthers(t *testing.T) {
	lists := []holes{nil, {{Height: 3}}, {{Height: 3}, {Height: 9}}}
	plain := len(receipt{had: true, wholeFrom: 10}.append(nil, 0))
	for i, known := range lists {
		for j, present := range lists {
			raw := receipt{had: true, wholeFrom: 10, holes: present}.append(nil, known.digest())
			r := wire.NewReader(raw)
			if got := readReceipt(&r, known); r.Err() != nil || !slices.Equal(got.holes, present) || got.records != 0 || (len(raw) == plain) != (i == j) {
				t.Errorf("knowing %v, %d bytes for %v read as %+v: %v", known, len(raw), present, got, r.Err())
			}
		}
	}
}
