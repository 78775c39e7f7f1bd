package store

import (
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

// A trim that was held up takes many IDs at once. They must not all be forgotten at once.
func TestRecordOfTrimmedIDsStaysNearlyFullAfterALargeTrim(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	s.segmentBytes = minSegmentBytes
	all := appendPacked(t, s, 160, 3, 1, func() {})
	trim := trimTo(t, s, 20_000)
	trim()
	for range 120 {
		all = append(all, appendPacked(t, s, 1, 3, 1, trim)...)
		if b := all[len(all)-130]; !s.Has(b.Messages[0].ID) {
			t.Fatalf("after %d bundles it has forgotten a message that is 6,500 entries old", len(all))
		}
	}
}
