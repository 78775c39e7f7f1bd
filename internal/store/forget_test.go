package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

// written returns a message in the chain with that number.
func written(chain, serial int, size int, deps ...wire.ID) *wire.Bundle {
	nonce := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, uint16(chain)), uint32(serial))
	return wire.NewSolo(testChannel, testKey, wire.Nonce(nonce), deps, make([]byte, size))
}

// appendPacked appends packed bundles of 50 messages, by chains 1 to authors in turn, and calls after with each commit.
func appendPacked(t testing.TB, s *Store, bundles, authors, size int, after func()) (all []*wire.Bundle) {
	for range bundles {
		var solos []*wire.Bundle
		deps := slices.Clone(s.Heads())
		for i := range 50 {
			serial := int(s.End().Index) + i
			solos = append(solos, written(1+serial%authors, serial, size, deps...))
			deps = []wire.ID{solos[i].ID}
		}
		all = append(all, pack(s.Heads(), solos...))
		must(t, errors.Join(s.Append(all[len(all)-1]), s.Flush()))
		after()
	}
	return all
}

func trimTo(t testing.TB, s *Store, limit int64) func() {
	return func() { must(t, errors.Join(s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}), s.Flush())) }
}

func TestForgettingIsExactOnBothSides(t *testing.T) {
	t.Parallel()
	const authors = past.MaxRecent + 500
	d := memdisk.New()
	s := open(t, d, 1)
	all := appendPacked(t, s, 300, authors, 1, trimTo(t, s, 50_000))
	d.PowerLoss(nil)
	s = open(t, d, 2)
	if s.Watermark() < 1000 || s.Floor()-s.Watermark() < 7000 || s.past.LedgerBytes() > past.MinLedgerBytes || s.WholeFrom() != 0 {
		t.Fatalf("horizon %d, floor %d, %d bytes of IDs", s.Watermark(), s.Floor(), s.past.LedgerBytes())
	}
	for _, b := range all {
		for _, again := range []*wire.Bundle{b, b.Messages[7].Alone()} {
			if known := again.ID.Height >= s.Watermark(); s.Had(again.ID) != known || s.Old(again) == known {
				t.Fatalf("%v is %v", again.ID, s.Lookup(again.ID))
			}
			if err := s.Append(again); !errors.Is(err, ErrDelivered) {
				t.Fatalf("%v came twice: %v", again.ID, err)
			}
		}
	}
	// An author who was away is new at any height, and so is a restored one above the watermark.
	recent, ancient := all[len(all)-100].ID, all[0].ID
	away, restored := written(authors+1, 0, 1), written(1, 0, 2, recent)
	if s.Lookup(away.ID) != Unsure || s.Lookup(restored.ID) != Absent {
		t.Fatal(s.Lookup(away.ID), s.Lookup(restored.ID))
	}
	// Under the watermark, a restored one is new by its date.
	dated := wire.NewDated(testChannel, testKey, restored.Messages[0].Nonce, 1, []wire.ID{ancient}, nil)
	mixed, end := pack(s.Heads(), away, restored, dated, all[0].Messages[7].Alone()), s.End()
	same(t, "reported", s.SkipMarkerFor(mixed).Gaps, nil)
	must(t, errors.Join(s.Append(mixed), s.Flush()))
	added, err := readFrom(s, end)
	if must(t, err); len(added) != 3 || added[0].id != away.ID || added[1].id != restored.ID || added[2].id != dated.ID {
		t.Fatalf("appended %v", added)
	}
}

func TestDamageToThePastNeverCausesADuplicate(t *testing.T) {
	t.Parallel()
	sound := memdisk.New()
	s := open(t, sound, 1)
	all := appendPacked(t, s, 60, past.MaxRecent+500, 1, trimTo(t, s, 50_000))
	for seed := range uint64(300) {
		d := sound.Clone()
		wreck(t, d, seeded(seed))
		s := open(t, d, 2)
		for _, b := range all[:40] {
			if err := s.Append(b.Messages[seed%50].Alone()); err == nil {
				t.Fatalf("seed %d: %v came twice", seed, b.Messages[seed%50].ID)
			}
		}
	}
}

func TestEitherCopyOfThePastIsEnough(t *testing.T) {
	t.Parallel()
	sound := memdisk.New()
	s := open(t, sound, 1)
	all := appendPacked(t, s, 40, past.MaxRecent+500, 1, trimTo(t, s, 50_000))
	older := sound.Clone()
	all = append(all, appendPacked(t, s, 60, past.MaxRecent+500, 1, trimTo(t, s, 50_000))...)
	for _, name := range []string{s.path(past.FloorName), s.path(past.ForgottenName)} {
		for harm, content := range map[string][]byte{"emptied": nil, "put back": contentOf(t, older, name)} {
			d := sound.Clone()
			// The first start mends the copy, or the second loss would leave none.
			for _, lost := range []string{name, name + smallfile.TwinSuffix} {
				put(t, d, lost, content)
				got := open(t, d, 2)
				if !bytes.Equal(got.Forgotten().Append(nil), s.Forgotten().Append(nil)) || got.Watermark() != s.Watermark() || !got.Had(all[0].ID) {
					t.Fatalf("%s was %s, and the past has changed", lost, harm)
				}
			}
		}
	}
}

func TestMessageThatOnlyABlindHeightKeepsOutIsReported(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	s.past.Lose(10)
	low := written(1, 0, 1)
	for _, b := range []*wire.Bundle{low, pack(nil, low), pack([]wire.ID{{Height: 20}}, low)} {
		same(t, "reported", s.SkipMarkerFor(b).Gaps, []wire.ID{low.ID})
	}
}

func TestCoveredMessageIsReportedOnlyIfItsChainMayRepeatHeightsUnseen(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	message := func(date uint64, format1 bool) *wire.Message {
		return &wire.Message{ID: wire.ID{Height: 1}, Author: wire.KeyOf(testKey), Date: date, Format1: format1}
	}
	packed := func(series wire.Series, m *wire.Message) *wire.Bundle {
		return series.Pack(testChannel, testKey, nil, []*wire.Message{m})
	}
	s.past.Skip(10)
	s.past.Forgotten.AddBundle(message(5, false).Alone())
	for i := range uint64(cut.MaxBursts) { // another author's push it into its row
		s.past.Forgotten.AddBundle((&wire.Message{ID: wire.ID{Height: 1}, Date: 100 + 2*i}).Alone())
	}
	for name, c := range map[string]struct {
		b       *wire.Bundle
		reports int
	}{
		"published again":        {message(4, false).Alone(), 0},
		"packed again":           {packed(wire.Series{1}, message(4, false)), 0},
		"said to repeat":         {packed(wire.Repeating, message(4, false)), 1},
		"said to repeat but new": {packed(wire.Repeating, message(6, false)), 0},
		"of format 1":            {message(0, true).Alone(), 1},
	} {
		if got := s.SkipMarkerFor(c.b).Gaps; len(got) != c.reports {
			t.Errorf("%s, it gives the reports %v", name, got)
		}
	}
}

func TestCutVouchesOnlyForWhatTheMemberCannotHaveSkipped(t *testing.T) {
	message := func(height, date uint64) *wire.Bundle {
		return (&wire.Message{ID: wire.ID{Height: height}, Date: date}).Alone()
	}
	s := open(t, memdisk.New(), 1)
	s.past.Floor, s.past.Watermark, s.skipMarkers.Above = 10, 10, 5
	s.past.Forgotten.AddBundle(message(2, 100))
	s.past.Forgotten.AddBundle(message(8, 0))
	for b, want := range map[*wire.Bundle]bool{message(2, 100): true, message(4, 0): false, message(5, 0): true} {
		if s.Recognise(b); !s.Has(b.ID) || s.Had(b.ID) != want {
			t.Errorf("it has had the message at height %d: %v", b.ID.Height, s.Had(b.ID))
		}
	}
}

func TestTrimStopsWhereItIsTold(t *testing.T) {
	s := open(t, memdisk.New(), 1)
	s.segmentBytes = 1
	s.options.Author = wire.KeyOf(testKey)
	all := appendPacked(t, s, 10, 3, 1, func() {})
	log := readAll(t, s)
	for _, step := range []struct {
		limits Limits
		first  int
	}{
		{Limits{UpTo: 150, Proven: 500}, 150},
		{Limits{UpTo: 500, Proven: 500, Keep: []wire.ID{all[8].ID, all[5].Messages[3].ID}}, 250},
		{Limits{UpTo: 500, Proven: 350}, 300},
		{Limits{UpTo: 500, Proven: 500}, 450},
	} {
		step.limits.Bytes = 1
		must(t, errors.Join(s.Retain(step.limits), s.Flush()))
		if s.First() != log[step.first-1].position || s.NeedsProof() != (step.limits.Proven < 500) {
			t.Fatalf("under %+v the log starts after %v, and NeedsProof is %v", step.limits, s.First(), s.NeedsProof())
		}
	}
}

func TestTrimWaitsForAMendButNotForEver(t *testing.T) {
	for _, mended := range []bool{true, false} {
		d := memdisk.New()
		s := open(t, d, 1)
		s.segmentBytes = 1
		all := appendPacked(t, s, 10, 3, 1, func() {})
		limit := s.Bytes() * 3 / 4
		must(t, d.Corrupt(s.name(1, logfile.LogSuffix), 500))
		trimTo(t, s, limit)()
		if same(t, "damaged", s.Damaged(), idsOf(all[:1])); s.First() != (Position{}) {
			t.Fatal("it did not wait")
		}
		if mended {
			must(t, s.Mend(all[0]))
		} else {
			limit /= 2
		}
		trimTo(t, s, limit)()
		if s.First() == (Position{}) || s.Old(written(99, 0, 1)) || !errors.Is(s.Append(all[0].Messages[3].Alone()), ErrDelivered) {
			t.Fatalf("mended is %v: the log starts after %v, with the horizon at %d", mended, s.First(), s.Watermark())
		}
	}
}

func TestNewcomerSkipsExactlyAPrefix(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 1 << 20
	all := appendPacked(t, s, 130, 20, 1000, func() {})
	log := readAll(t, s)
	if !slices.Contains(d.Files(), s.path(chainsName)) {
		t.Fatal("no table of chains was written")
	}
	for _, table := range []string{"kept", "lost"} {
		for _, first := range []int{0, 1, 40, 100, 103, 101, 129, 127} {
			c, ids, err := s.Present(log[50*first+10].position, 120)
			must(t, err)
			newcomer := memdisk.New()
			must(t, skip(open(t, newcomer, 1), SkipMarker{Cut: c, Before: ids, Floor: c.Top() + 1, SkipUnder: c.Top() + 1}))
			newcomer.PowerLoss(nil)
			n := open(t, newcomer, 2)
			for i, b := range all {
				if skipped := n.InSkipped(b); skipped != (i < first) || n.Had(b.ID) {
					t.Fatalf("table %s, from bundle %d: bundle %d is skipped: %v", table, first, i, skipped)
				}
				if i >= first {
					must(t, n.Append(b))
				}
			}
			if must(t, n.Flush()); int(n.End().Index) != len(log)-50*first || first > 0 && !n.Has(all[first-1].ID) || slices.Contains(marks(t, n), true) {
				t.Fatalf("table %s, from bundle %d: %d entries", table, first, n.End().Index)
			}
		}
		must(t, framed.Remove(d, s.path(chainsName)))
	}
	if must(t, s.Flush()); !slices.Contains(d.Files(), s.path(chainsName)) {
		t.Fatal("the table was not made again")
	}
}

func TestLookupReadsOnePageOfEachArray(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := open(t, d, 1)
	all := appendPacked(t, s, 170, 3, 1, func() {})
	pass := func() (reads int) {
		d.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpRead {
				reads++
			}
			return nil
		})
		for _, b := range all[:160] {
			s.readCache().pages.DropPages()
			if id := b.Messages[20].ID; !s.Has(id) {
				t.Fatalf("%v is not found", id)
			}
		}
		return reads
	}
	if first, second := pass(), pass(); second > 160+20 {
		t.Fatalf("160 lookups read %d pages, and then %d", first, second)
	}
}

// The record of IDs moves on far past the damage, so in the end only the cut and the chainless IDs remain of it.
func TestTrimmingDamageHidesNoNewMessageAndRepeatsNoOld(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"a bundle", "the log", "the log and its index"} {
		d := memdisk.New()
		s := open(t, d, 1)
		s.segmentBytes = 1
		only := written(77, 0, 1)
		lost := pack(nil, only)
		must(t, errors.Join(s.Append(lost), s.Flush()))
		appendPacked(t, s, 10, 3, 1, func() {})
		name := s.name(1, logfile.LogSuffix)
		must(t, d.Corrupt(name, int64(len(contentOf(t, d, name))-10)))
		if harm != "a bundle" {
			put(t, d, name, nil)
		}
		if harm == "the log and its index" {
			put(t, d, s.name(1, logfile.IndexSuffix), nil)
		}
		for trimTo(t, s, 10_000)(); s.Watermark() < 100; {
			appendPacked(t, s, 50, 3, 1, trimTo(t, s, 10_000))
		}
		d.PowerLoss(nil)
		s = open(t, d, 2)
		for _, again := range []*wire.Bundle{lost, only} {
			if err := s.Append(again); !errors.Is(err, ErrDelivered) {
				t.Fatalf("%s was damaged, and %v came twice: %v", harm, again.ID, err)
			}
		}
		if err := s.Append(written(99, 0, 1)); (err == nil) != (harm != "the log and its index") {
			t.Fatalf("%s was damaged, and a new author's low message gives %v", harm, err)
		}
	}
}

func TestOneCommitTrimsABoundedAmount(t *testing.T) {
	t.Parallel()
	s := open(t, memdisk.New(), 1)
	s.segmentBytes = 1 << 20
	appendPacked(t, s, 240, 3, 1000, func() {})
	limits := Limits{Bytes: 1 << 20, UpTo: s.End().Index}
	must(t, s.Retain(limits))
	for before := s.LogBytes(); s.Dirty(); before = s.LogBytes() {
		c := s.Begin()
		if s.Finish(c, c.Run()); before-s.LogBytes() > trimBytes+2<<20 {
			t.Fatalf("one commit trimmed %d bytes", before-s.LogBytes())
		}
		must(t, s.Retain(limits))
	}
	if s.LogBytes() > 1<<20 {
		t.Fatalf("%d bytes are left", s.LogBytes())
	}
}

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
