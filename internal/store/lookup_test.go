package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// Branches that were written offline all have the same heights, so no height tells which segment has an ID.
func TestLookupsAmongOfflineBranchesReadOnlyTheSegmentThatHasTheID(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := open(t, d, 1)
	const branches, length = 5, 8192
	var a author
	var ids [branches][]wire.ID
	for i := range ids {
		var deps []wire.ID
		for range length {
			b := a.solo(1, deps...)
			must(t, s.Append(b))
			ids[i], deps = append(ids[i], b.ID), []wire.ID{b.ID}
		}
		must(t, s.Flush())
	}
	must(t, s.Flush())
	var ops map[memdisk.Op]int
	d.SetHook(func(op memdisk.Op, _ string) error {
		ops[op]++
		return nil
	})
	const lookups = 1000
	for range 2 { // the first pass makes the filters
		ops = map[memdisk.Op]int{}
		for n := range lookups {
			id := ids[n%branches][n*331%length]
			if !s.Has(id) || s.Has(wire.ID{Height: id.Height, Hash: [wire.HashSize]byte{byte(n), 1, 2, 3, byte(n >> 8), byte(n * 7), byte(n * 13), byte(n * 29)}}) {
				t.Fatalf("a wrong answer at the height of %v", id)
			}
		}
	}
	if ops[memdisk.OpOpen] > 0 || ops[memdisk.OpRead] > lookups*5/4 {
		t.Errorf("%d look-ups that hit and %[1]d that miss opened %d files and read %d pages", lookups, ops[memdisk.OpOpen], ops[memdisk.OpRead])
	}
}
