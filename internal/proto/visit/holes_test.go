package visit

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func (n *node) Holes() []wire.ID                                 { return nil }
func (n *node) Declines(wire.ID) bool                            { return false }
func (n *node) Disclaimer(wire.ID) (frame.Disclaimer, bool)      { return frame.Disclaimer{}, false }
func (n *node) Disclaimed(wire.Key, wire.ID, []frame.Disclaimer) {}

func TestAReceiptNamesHolesOnlyToAVisitorThatKnowsOthers(t *testing.T) {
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
