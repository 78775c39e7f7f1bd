package store

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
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
	// settling is how long the clock gets after a reboot to be put right. If it is set back by then, it was ahead.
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
	// off is how many seconds only the wall clock vouches for, until it has settled. They passed after the record
	// that is dated offSince, and before the first look of this boot, when the steady clock read startedAt seconds.
	off, offSince, startedAt int64
}

// append encodes the file. In earlier folders it ends after behind.
//
//	behind | boot base | off | off since | started at | boot
func (c *clock) append(b []byte) []byte {
	for _, field := range c.fields() {
		b = binary.AppendVarint(b, *field)
	}
	return append(b, c.boot...)
}

func (c *clock) fields() []*int64 {
	return []*int64{&c.behind, &c.bootBase, &c.off, &c.offSince, &c.startedAt}
}

func (c *clock) parse(data []byte) {
	for _, field := range c.fields() {
		value, size := binary.Varint(data)
		*field, data = value, data[max(0, size):]
	}
	c.boot = string(data)
}

// sinceStart returns the time since the first look of this boot.
func (s *Store) sinceStart() time.Duration {
	return s.options.Steady() - time.Duration(s.clock.startedAt)*time.Second
}

// doubted returns how much of the time since a date must not delete anything yet. A clock is most often wrong just after a
// reboot, and what it has deleted cannot be given back. The wait is kept to one step of the age limit.
func (s *Store) doubted(date int64) int64 {
	c := &s.clock
	if c.off == 0 || date > c.offSince || s.options.Boot == "" || s.sinceStart() >= min(settling, s.retention.limits.Age/past.TrimSteps) {
		return 0
	}
	return c.off
}

func (s *Store) now() int64 { return s.nowMilli() / 1000 }

// checkedNow is the time against which the dates hold. The clock may have been set since the last look.
func (s *Store) checkedNow() int64 {
	if s.options.Steady == nil {
		return s.now()
	}
	return s.clock.lookedAt
}

func (s *Store) nowMilli() int64 {
	if s.options.Wall == nil {
		return 0
	}
	return max(0, s.options.Wall().UnixMilli())
}

// date dates a segment whose records and mark do not, which only format 1 left.
func (s *Store) date(g *segment) {
	if g.Newest == 0 {
		g.Oldest, g.Newest = s.now(), s.now()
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
	// A look may come long after the clock was put right, so the first one past the time still counts.
	settled := c.off > 0 && s.sinceStart() >= settling
	if settled {
		c.off = 0
	}
	if boot := s.options.Boot; boot != "" && (settled || boot != c.boot || base.Sub(time.Unix(c.bootBase, 0)).Abs() >= minStep) {
		c.boot, c.bootBase, c.due, s.maintenanceDue = boot, base.Unix(), true, true
	}
	return nil
}

// clockWasSet moves the dates by step. If that corrects a clock that had yet to settle, the records from before the reboot
// have aged less than it seemed, so theirs move less.
func (s *Store) clockWasSet(step int64) error {
	c := &s.clock
	excess := max(0, min(-step, c.off))
	if err := s.moveDates(step); err != nil {
		return err
	}
	for _, g := range s.segments {
		if g.Newest <= c.offSince+step {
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
	c := &s.clock
	lastStart, sameBoot := c.bootBase+c.startedAt, c.boot != "" && c.boot == s.options.Boot
	dated := slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool { return g.Newest == 0 })
	if len(dated) == 0 {
		c.off, c.startedAt = 0, now-base
		return nil
	}
	// Earlier versions left the dates as they were, so the same goes for each segment and the next.
	var step int64
	for i := len(dated) - 2; i >= 0; i-- {
		g, next := dated[i], dated[i+1].Newest
		step = next - plausibleGap(g.Newest, next-step) - g.Newest
		s.moveDate(g, step)
	}
	gap := now - dated[len(dated)-1].Newest
	step = gap - plausibleGap(0, gap)
	if step == 0 && gap >= c.behind-int64(minStep.Seconds()) {
		step = min(gap, c.behind)
	}
	if forward := min(gap, base-c.bootBase); sameBoot && forward >= int64(minStep.Seconds()) {
		step = max(step, forward)
	}
	unsettled := c.off
	if err := s.clockWasSet(step); err != nil {
		return err
	}
	if sameBoot {
		c.off = max(0, min(c.off, unsettled+base-c.bootBase))
		return nil
	}
	// Time that two boots agree on is believed, or a machine that is never up for long would keep everything.
	c.off, c.offSince, c.startedAt = max(0, min(gap-step, now-lastStart)), now-gap+step, now-base
	return nil
}

// moveDates moves every date. It closes the active segment, so that no segment spans a setting of the clock.
func (s *Store) moveDates(step int64) error {
	if step == 0 {
		return nil
	}
	if s.active().Records > 0 {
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
	if step != 0 && g.Records > 0 {
		g.Oldest, g.Newest = 0, g.Newest+step
		s.manifestDue, s.maintenanceDue = true, true
	}
}

// dates returns the date of each of g's records, in ascending order, by counting back from the last. A record
// that has no time of arrival gets the date of the next.
func (s *Store) dates(g *segment) []int64 {
	dates, date := make([]int64, g.Records), g.Newest
	var next time.Time
	for n := g.Records - 1; n >= 0; n-- {
		stored, _ := s.arrival(g, n)
		if arrived := logfile.TimeOf(stored); !arrived.IsZero() {
			date, next = date-plausibleGap(arrived.Unix(), next.Unix()), arrived
		}
		dates[n] = date
	}
	return dates
}
