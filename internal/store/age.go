package store

import (
	"slices"
	"time"
)

// A segment's age is the time that has really passed, whatever the wall clock was set to. So its dates are kept
// in terms of that clock as it is set now: when the clock is set, they move with it. The times of arrival that
// the app sees never change.

const (
	// clockName is the small file that holds clock.behind, as a varint.
	clockName = "clock"
	// minStep is the least change of the wall clock that counts as setting it.
	minStep = 2 * time.Second
	// maxSilence is the longest time between two records, in seconds, that is believed. Across a longer one the
	// clock was set, as from 1970 to the present.
	maxSilence = 10 * 365 * 24 * 60 * 60
)

// clock is what a store has noticed of the wall clock.
type clock struct {
	// base is the wall time at which the steady clock was zero. It is the zero time until the first look.
	base time.Time
	// lookedAt is the second of the last look.
	lookedAt int64
	// behind is by how many seconds the clock has been set back, and not forward again. due is true if the file differs.
	behind int64
	due    bool
}

func (s *Store) now() int64 { return s.nowMilli() / 1000 }

func (s *Store) nowMilli() int64 {
	if s.options.Wall == nil {
		return 0
	}
	return max(0, s.options.Wall().UnixMilli())
}

// date dates a segment whose records and mark do not, which only format 1 left.
func (s *Store) date(g *segment) {
	if g.newest == 0 {
		g.oldest, g.newest = s.now(), s.now()
	}
}

// plausibleGap returns the seconds between two successive dates, or zero if only setting the clock explains them.
func plausibleGap(earlier, later int64) int64 {
	if gap := later - earlier; gap > 0 && gap <= maxSilence {
		return gap
	}
	return 0
}

// noticeClock moves the segments' dates if the wall clock has been set since the last call.
func (s *Store) noticeClock() error {
	c := &s.clock
	if s.options.Steady == nil {
		return nil
	}
	wall := s.options.Wall().Round(0)
	if wall.Unix() == c.lookedAt && !c.base.IsZero() {
		return nil
	}
	var err error
	base := wall.Add(-s.options.Steady())
	if c.base.IsZero() {
		err = s.resumeClock(wall.Unix())
	} else if step := base.Sub(c.base); step.Abs() >= minStep {
		err = s.moveDates(int64(step.Round(time.Second).Seconds()))
	}
	if err == nil {
		c.base, c.lookedAt = base, wall.Unix()
	}
	return err
}

// resumeClock is the first look. No steady clock spans a restart, so the time since the last record counts as
// the wall clock gives it, unless that is not to be believed, or the clock has caught up after being set back.
func (s *Store) resumeClock(now int64) error {
	dated := slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool { return g.newest == 0 })
	if len(dated) == 0 {
		return nil
	}
	// Earlier versions left the dates as they were, so the same goes for each segment and the next.
	var step int64
	for i := len(dated) - 2; i >= 0; i-- {
		g, next := dated[i], dated[i+1].newest
		step = next - plausibleGap(g.newest, next-step) - g.newest
		s.moveDate(g, step)
	}
	gap := now - dated[len(dated)-1].newest
	step = gap - plausibleGap(0, gap)
	if step == 0 && gap >= s.clock.behind-int64(minStep.Seconds()) {
		step = min(gap, s.clock.behind)
	}
	return s.moveDates(step)
}

// moveDates moves every date. It closes the active segment, so that no segment spans a setting of the clock.
func (s *Store) moveDates(step int64) error {
	if step == 0 {
		return nil
	}
	if s.active().records > 0 {
		if err := s.rotate(); err != nil {
			return err
		}
	}
	for _, g := range s.segments {
		s.moveDate(g, step)
	}
	if behind := max(0, s.clock.behind-step); behind != s.clock.behind {
		s.clock.behind, s.clock.due, s.maintenanceDue = behind, true, true
	}
	return nil
}

func (s *Store) moveDate(g *segment, step int64) {
	if step != 0 && g.records > 0 {
		g.oldest, g.newest = 0, g.newest+step
		s.manifestDue, s.maintenanceDue = true, true
	}
}

// dates returns the date of each of g's records, in ascending order, by counting back from the last. A record
// that has no time of arrival gets the date of the next.
func (s *Store) dates(g *segment) []int64 {
	dates, date := make([]int64, g.records), g.newest
	var next time.Time
	for n := g.records - 1; n >= 0; n-- {
		stored, _ := s.arrival(g, n)
		if arrived := timeOf(stored); !arrived.IsZero() {
			date, next = date-plausibleGap(arrived.Unix(), next.Unix()), arrived
		}
		dates[n] = date
	}
	return dates
}
