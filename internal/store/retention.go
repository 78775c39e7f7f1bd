package store

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// trimSteps is how many segments a retention limit is cut into. Whole segments are removed, so what
	// is kept stays within one part in trimSteps of the limit.
	trimSteps = 8
	// minSegmentBytes keeps a tiny limit from spending more on indexes and syncs than on records.
	minSegmentBytes = 8 << 10
	// minShrinkableBytes is the same for a log that no limit has reached.
	minShrinkableBytes = 32 << 10
	// sliceBytes is about the most log that one call of Trim parses, which takes 2 to 3 ms.
	sliceBytes = 256 << 10
)

// pin is a bundle that a segment holds.
type pin struct {
	segment *segment
	bundle  *wire.Bundle
}

// SetShrinkable says that the limit given to Trim may fall at any time. Segments then stay a small part of
// the log, so that a limit far under today's can still be kept.
func (s *Store) SetShrinkable(shrinkable bool) { s.shrinkable = shrinkable }

// OldestEnd returns the position at which the oldest segment ends.
func (s *Store) OldestEnd() Position { return s.segments[0].end.last }

// Trim removes the oldest segments while the log takes more than maxBytes, or while they are older than
// maxAge. Zero is no limit. It raises the floor above all that they held, and keeps their IDs and their
// chains' heights. It removes no entry after upTo, and stops before a segment with a bundle for which keep,
// unless nil, is true. Size alone never takes the newest segment. Only sealed segments go, read a slice at a time,
// so Trim may leave the store Dirty, and finish after the commits that follow: call it after each of them,
// and now and then for age.
func (s *Store) Trim(maxBytes int64, maxAge time.Duration, upTo Position, keep func(*wire.Bundle) bool) error {
	s.segmentBytes = segmentBytes
	if maxBytes > 0 {
		s.segmentBytes = max(minSegmentBytes, min(segmentBytes, maxBytes/trimSteps))
	}
	if s.shrinkable {
		s.segmentBytes = min(s.segmentBytes, max(minShrinkableBytes, s.LogBytes()/trimSteps))
	}
	olderThan := func(date int64, age time.Duration) bool { return maxAge > 0 && s.now()-date > int64(age.Seconds()) }
	if g := s.active(); g.records > 0 && g.oldest != 0 && olderThan(g.oldest, maxAge/trimSteps) {
		if err := s.rotate(); err != nil {
			return err
		}
	}
	var total int64
	if maxBytes > 0 {
		for _, g := range s.segments {
			total += g.bytes()
		}
	}
	// Damage hides chains, and a blind height in their place would cover new authors too. So a damaged segment
	// waits to be mended, until it is twice over a limit.
	patient := (maxBytes == 0 || total/2 < maxBytes) && !olderThan(s.segments[0].newest, 2*maxAge)
	count := 0
	for i, g := range s.segments[:s.sealed] {
		tooBig := total > maxBytes && s.segments[i+1].records > 0
		if count == i && g.end.last.Index <= upTo.Index && (tooBig || olderThan(g.newest, maxAge)) {
			count = i + 1
		}
		total -= g.bytes()
	}
	// A running commit or a backup may be reading them.
	if count == 0 || s.commit.seal != nil || s.commit.keys != nil || s.frozen > 0 {
		return nil
	}
	t, err := s.gather(s.segments[:count], keep, patient)
	if err != nil || t.count == 0 {
		return err
	}
	return s.failed(s.drop(t, ledgerBound(maxBytes)))
}

// trimming is what remains of the first count segments once they are gone.
type trimming struct {
	count  int
	ids    []wire.ID
	chains cut.Cut
	// horizon is above all that damage has kept out of ids.
	horizon uint64
}

// sifting is how far Trim has read a segment.
type sifting struct {
	segment *segment
	scan    *scanner
	chains  cut.Cut
}

// sift reads on in g for about so many bytes, and reports whether it is through. It pins a bundle to keep.
func (s *Store) sift(g *segment, keep func(*wire.Bundle) bool, bytes int64) (through bool, err error) {
	f := &s.sifting
	if f.segment != g {
		*f = sifting{segment: g, scan: s.surveyor(&g.summary)}
	}
	s.pinned = pin{}
	f.scan.pause = f.scan.segment.size + bytes
	f.scan.visit = func(_ int, b *wire.Bundle, _ *skips) {
		if f.chains.AddBundle(b); keep != nil && keep(b) {
			s.pinned = pin{g, b}
		}
	}
	if err := f.scan.resume(); err != nil || s.pinned.segment == g {
		*f = sifting{}
		return false, err
	}
	if f.scan.paused() && f.scan.segment.size < g.size {
		s.choresDue = true
		return false, nil
	}
	return true, nil
}

// gather reads segments until one holds a bundle to keep, or damage if it is patient, or it has read a slice.
func (s *Store) gather(segments []*segment, keep func(*wire.Bundle) bool, patient bool) (t trimming, err error) {
	var read int64
	for _, g := range segments {
		if keep != nil && s.pinned.segment == g && keep(s.pinned.bundle) || patient && s.damagedIn(g) {
			break
		}
		if read >= sliceBytes {
			s.choresDue = true
			break
		}
		if through, err := s.sift(g, keep, sliceBytes-read); !through {
			return t, err
		}
		found, chains := s.sifting.scan.findings(&g.summary), s.sifting.chains
		s.sifting = sifting{}
		if s.noteFindings(g, found); patient && s.damagedIn(g) {
			break
		}
		t.chains.Merge(chains)
		t.chains.Blind(found.blind)
		t.ids, t.horizon = found.table.appendIDs(t.ids), max(t.horizon, found.blind)
		t.count, read = t.count+1, read+g.size
	}
	return t, nil
}

// drop removes the segments that t stands for. The floor file makes the change in one step.
func (s *Store) drop(t trimming, bound int64) error {
	if err := s.syncMended(); err != nil {
		return err
	}
	last, before, next := s.segments[t.count-1], s.past, s.past
	next.floor, next.horizon = max(next.floor, last.end.top+1), max(next.horizon, t.horizon)
	err := s.addLedger(&next, &last.summary, t.ids, bound)
	if s.closeArchive(); err != nil {
		return err
	}
	if err := s.forget(next, t.chains, last.next()); err != nil {
		return err
	}
	for _, l := range before.ledgers {
		if !next.hasLedger(l.number) {
			err = errors.Join(err, remove(s.fs, s.name(l.number, ledgerSuffix)))
		}
	}
	for _, g := range s.segments[:t.count] {
		err = errors.Join(err, remove(s.fs, s.name(g.number, logSuffix)), remove(s.fs, s.name(g.number, indexSuffix)))
	}
	s.sealed, s.reading = s.sealed-t.count, spot{}
	s.segments = slices.Delete(s.segments, 0, t.count)
	s.expireKeys()
	s.forgetDamage(func(at spot) bool { return at.segment.number <= last.number })
	return err
}
