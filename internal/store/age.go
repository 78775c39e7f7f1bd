package store

import (
	"encoding/binary"
	"slices"
	"time"
)

// A segment's age is the time that has really passed, whatever the wall clock was set to. So its dates are kept
// in terms of that clock as it is set now: when the clock is set, they move with it. The times of arrival that
// the app sees never change.

const (
	// clockName is the small file that holds what clock.append writes.
	clockName = "clock"
	// minStep is the least change of the wall clock that counts as setting it.
	minStep = 2 * time.Second
	// maxSilence is the longest time between two records, in seconds, that is believed. Across a longer one the
	// clock was set, as from 1970 to the present.
	maxSilence = 10 * 365 * 24 * 60 * 60
	// settling is how soon after a start a clock that is set back is taken to have been ahead at that start.
	settling = 10 * time.Minute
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
	// bootBase is the base, in Unix seconds, that was last seen in the boot of that name. The file has both too.
	boot     string
	bootBase int64
	// off is how many seconds the first look counted since the last record, which was dated offSince. The steady
	// clock then read startedAt.
	off, offSince int64
	startedAt     time.Duration
}

// append encodes the file. In earlier folders it ends after behind.
//
//	behind | boot base | boot
func (c *clock) append(b []byte) []byte {
	return append(binary.AppendVarint(binary.AppendVarint(b, c.behind), c.bootBase), c.boot...)
}

func (c *clock) parse(data []byte) {
	for _, field := range []*int64{&c.behind, &c.bootBase} {
		value, size := binary.Varint(data)
		*field, data = value, data[max(0, size):]
	}
	c.boot = string(data)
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
		err = s.resumeClock(wall.Unix(), base.Unix())
	} else if step := base.Sub(c.base); step.Abs() >= minStep {
		err = s.clockWasSet(int64(step.Round(time.Second).Seconds()))
	}
	if err != nil {
		return err
	}
	c.base, c.lookedAt = base, wall.Unix()
	if boot := s.options.Boot; boot != "" && (boot != c.boot || base.Sub(time.Unix(c.bootBase, 0)).Abs() >= minStep) {
		c.boot, c.bootBase, c.due, s.maintenanceDue = boot, base.Unix(), true, true
	}
	return nil
}

// clockWasSet moves the dates by step. If that corrects the clock of the start, the records from before the start
// have aged less than it seemed, so theirs move less.
func (s *Store) clockWasSet(step int64) error {
	c, excess := &s.clock, int64(0)
	if step < 0 && s.options.Steady()-c.startedAt < settling {
		excess = min(-step, c.off)
	}
	if err := s.moveDates(step); err != nil {
		return err
	}
	for _, g := range s.segments {
		if g.newest <= c.offSince+step {
			s.moveDate(g, excess)
		}
	}
	c.off, c.offSince, c.behind = c.off-excess, c.offSince+step+excess, max(0, c.behind-excess)
	return nil
}

// resumeClock is the first look. No steady clock spans a reboot, so the time since the last record counts as the wall
// clock gives it. The exceptions are a time that is not to be believed, a clock that has caught up after being set
// back, and one that was set forward with no reboot.
func (s *Store) resumeClock(now, base int64) error {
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
	if forward := min(gap, base-s.clock.bootBase); s.clock.boot != "" && s.clock.boot == s.options.Boot && forward >= int64(minStep.Seconds()) {
		step = max(step, forward)
	}
	s.clock.off, s.clock.offSince, s.clock.startedAt = gap-step, now-gap+step, s.options.Steady()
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
