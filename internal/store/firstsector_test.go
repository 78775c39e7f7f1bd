package store

import (
	"errors"
	"fmt"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

const sector = 512

func TestBadFirstSectorOfALogSparesItsOtherRecords(t *testing.T) {
	for _, segments := range []int{1, 2} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		var bundles []*wire.Bundle
		for len(s.segments) <= segments {
			bundles = append(bundles, a.chain(t, s, 12)...)
			must(t, s.rotate())
		}
		must(t, framed.Remove(d, s.path(manifestName)))
		zero(t, d, s.name(uint64(segments), logfile.LogSuffix), 0, sector)

		s = open(t, d, 2)
		if s.shortened != Shortened {
			t.Errorf("%d segments: the loss went unnoticed", segments)
		}
		for _, b := range bundles[len(bundles)-12:][:3] { // what stood in that sector
			must(t, s.Append(b))
		}
		refill(t, s)
		same(t, "heads", s.Heads(), idsOf(bundles[len(bundles)-1:]))
	}
}

func TestBadFirstSectorOfTheOutboxSparesItsOtherEntries(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		first := a.solo(100)
		must(t, errors.Join(s.Save(first, ""), s.Save(a.solo(100), ""), s.Flush()))
		for confirmed && len(s.Outbox()) > 0 {
			s.Confirm(s.Outbox()[0].ID)
		}
		if confirmed {
			must(t, s.outbox.Spare.File.Sync())
		}
		var want []wire.ID
		for range 20 {
			b := a.solo(10)
			must(t, errors.Join(s.Save(b, ""), s.Flush()))
			want = append(want, b.ID)
		}
		d.PowerLoss(nil) // the spare is old, or empty
		zero(t, d, s.outboxPath(), 0, sector)

		s = open(t, d, 2)
		got := idsOf(s.Outbox())
		same(t, fmt.Sprint("outbox, with the first confirmed: ", confirmed), got[max(0, len(got)-20):], want)
		if lost := s.Losses().Messages; (lost == 0) != confirmed {
			t.Errorf("with the first confirmed: %v, %d count as lost", confirmed, lost)
		}
	}
}
