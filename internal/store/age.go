package store

import (
	"sort"
	"time"

	"kestrel.example/skein/internal/store/age"
	"kestrel.example/skein/internal/store/logfile"
)

// datedLog is a store as its clock sees it.
type datedLog Store

func (l *datedLog) Segments(yield func(*logfile.Summary) bool) {
	for _, g := range l.segments {
		if !yield(&g.Summary) {
			return
		}
	}
}

func (l *datedLog) CloseSegment() error {
	if s := (*Store)(l); s.active().Records > 0 {
		return s.rotate()
	}
	return nil
}

func (l *datedLog) Redated() { l.manifestDue, l.maintenanceDue = true, true }

func (l *datedLog) ClockChanged() { l.maintenanceDue = true }

// date dates a segment whose records and mark do not, which only format 1 left.
func (s *Store) date(g *segment) {
	if g.Newest == 0 {
		g.Oldest, g.Newest = s.clock.Now(), s.clock.Now()
	}
}

// dates returns the date of each of g's records.
func (s *Store) dates(g *segment) []int64 {
	return age.Dates(&g.Summary, func(record int) time.Time {
		stored, _ := s.arrival(g, record)
		return logfile.TimeOf(stored)
	})
}

// Since returns at least how long ago an entry arrived, however the wall clock has been set since.
func (s *Store) Since(e Entry) time.Duration {
	g := s.segments[sort.Search(len(s.segments)-1, func(i int) bool { return s.segments[i].End.Last.Index >= e.Position.Index })]
	last, err := s.arrival(g, g.Records-1)
	if err != nil {
		return 0
	}
	return s.clock.Since(e.Arrived, logfile.TimeOf(last), g.Newest)
}

// Uptime reads a clock that nobody sets.
func (s *Store) Uptime() time.Duration { return s.clock.Uptime() }

// SincePast returns at least how long ago all that is trimmed had arrived, and all that is skipped was skipped.
func (s *Store) SincePast() (trimmed, skipped time.Duration) {
	return s.Uptime() - s.retention.trimmedUntil, s.Uptime() - s.retention.skippedAt
}
