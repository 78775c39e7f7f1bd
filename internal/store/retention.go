package store

import (
	"errors"
	"slices"
	"time"
)

const (
	// trimSteps is how many segments a retention limit is cut into. Whole segments are removed, so what
	// is kept stays within one part in trimSteps of the limit.
	trimSteps = 8
	// minSegmentBytes keeps a tiny limit from spending more on indexes and syncs than on records.
	minSegmentBytes = 8 << 10
)

// Floor returns the height below which every ID counts as delivered, whether or not it ever was.
func (s *Store) Floor() uint64 { return s.floor }

// RaiseFloor raises the floor, durably, so that a newcomer skips the history below height.
func (s *Store) RaiseFloor(height uint64) error {
	if height <= s.floor {
		return nil
	}
	if err := s.writeFloor(height, s.segments[0].origin()); err != nil {
		return err
	}
	s.floor = height
	return nil
}

// Trim removes the oldest segments while the log takes more than maxBytes, or while they are older than
// maxAge, and raises the floor above all that they held. Zero is no limit. Size alone never takes the
// newest segment. Only sealed segments go, so Trim may leave the store Dirty, and finish after the
// commits that follow: call it after each of them, and now and then for age.
//
// Whatever the limits, Trim also removes the log through a segment that has lost both its index and some
// of its records, since Has cannot answer for it. So call it after ErrDamaged too.
func (s *Store) Trim(maxBytes int64, maxAge time.Duration) error {
	s.segmentBytes = segmentBytes
	if maxBytes > 0 {
		s.segmentBytes = max(minSegmentBytes, min(segmentBytes, maxBytes/trimSteps))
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
	count := 0
	for i, g := range s.segments[:s.sealed] {
		tooBig := total > maxBytes && s.segments[i+1].records > 0
		if g.lost || count == i && (tooBig || olderThan(g.newest, maxAge)) {
			count = i + 1
		}
		total -= g.bytes()
	}
	return s.drop(count)
}

// drop removes the first count segments, which are sealed.
func (s *Store) drop(count int) error {
	// A running commit may be writing their indexes.
	if count == 0 || s.commit.seal != nil {
		return nil
	}
	last := s.segments[count-1]
	floor := max(s.floor, last.end.top+1)
	if err := s.writeFloor(floor, last.next()); err != nil {
		return err
	}
	s.dropArchive()
	var err error
	for _, g := range s.segments[:count] {
		err = errors.Join(err, remove(s.fs, s.name(g.number, logSuffix)), remove(s.fs, s.name(g.number, indexSuffix)))
	}
	s.floor, s.sealed, s.reading = floor, s.sealed-count, spot{}
	s.segments = slices.Delete(s.segments, 0, count)
	s.damaged = slices.DeleteFunc(s.damaged, func(d damage) bool { return d.at.segment.number <= last.number })
	return err
}
