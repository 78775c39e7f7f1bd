package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

func TestTheStoresOfOneStreamCloseTheirSegmentsAtDifferentBundles(t *testing.T) {
	const stores, perBundle = 6, 32
	var a author
	var stream []*wire.Bundle
	for heads := []wire.ID(nil); len(stream) <= logfile.SegmentRecords/perBundle; heads = []wire.ID{stream[len(stream)-1].ID} {
		var solos []*wire.Bundle
		for range perBundle {
			solos = append(solos, a.solo(20))
		}
		stream = append(stream, pack(heads, solos...))
	}
	lengths := map[int]bool{}
	for salt := range uint64(stores) {
		s := open(t, memdisk.New(), salt)
		for _, b := range stream {
			must(t, s.Append(b))
		}
		first := s.segments[0]
		if lengths[first.Records] = true; len(s.segments) != 2 || first.Messages < logfile.SegmentRecords*3/4 {
			t.Errorf("a store has %d segments, and %d messages in the first", len(s.segments), first.Messages)
		}
	}
	if len(lengths) < stores-1 {
		t.Errorf("the first segments have only these lengths: %v", lengths)
	}
}
