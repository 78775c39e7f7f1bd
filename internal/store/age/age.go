// Package age keeps the dates of a log's segments, by which retention deletes them.
//
// A segment's age is the time that has really passed, whatever the wall clock was set to. So its dates are kept
// in terms of that clock as it is set now: when the clock is set, they move with it. The times of arrival that
// the app sees never change. Dates are Unix seconds.
package age

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

const (
	// FileName is that of the small file which holds what [Clock.Append] writes.
	FileName = "clock"
	// Settling is how long the clock gets after a reboot to be put right. If it is set back by then, it was ahead.
	Settling = 10 * time.Minute
	// minStep is the least change of the wall clock that counts as setting it.
	minStep = 2 * time.Second
	// maxSilence is the longest time between two records, in seconds, that is believed. Across a longer one the
	// clock was set, as from 1970 to the present.
	maxSilence = 10 * 365 * 24 * 60 * 60
)

// Log is what a Clock needs of the log that it dates.
type Log interface {
	// Segments yields them, oldest first.
	Segments(yield func(*logfile.Summary) bool)
	// CloseSegment ends the last one, if it has records.
	CloseSegment() error
	// Redated says that a segment's dates have changed, and ClockChanged that Due has been set.
	Redated()
	ClockChanged()
}

// Clock is what a store has noticed of the wall clock.
type Clock struct {
	// Wall, Steady and Boot are those of the store's options.
	Wall   func() time.Time
	Steady func() time.Duration
	Boot   string
	// Due is true if the file differs. The caller clears it.
	Due bool

	// base is the wall time at which the steady clock was zero. It is the zero time until the first look.
	base time.Time
	// lookedAt is the second of the last look.
	lookedAt int64
	// behind is by how many seconds the clock has been set back, and not forward again.
	behind int64
	// bootBase is the base, in Unix seconds, that was last seen in the boot of that name.
	boot     string
	bootBase int64
	// off is how many seconds only the wall clock vouches for, until it has settled. They passed after the record
	// that is dated offSince, and before the first look of this boot, when the steady clock read startedAt seconds.
	off, offSince, startedAt int64
}

// Append encodes the file. In earlier folders it ends after behind.
//
//	behind | boot base | off | off since | started at | boot
func (c *Clock) Append(b []byte) []byte {
	for _, field := range c.fields() {
		b = binary.AppendVarint(b, *field)
	}
	return append(b, c.boot...)
}

func (c *Clock) fields() []*int64 {
	return []*int64{&c.behind, &c.bootBase, &c.off, &c.offSince, &c.startedAt}
}

// Parse decodes it.
func (c *Clock) Parse(data []byte) {
	for _, field := range c.fields() {
		value, size := binary.Varint(data)
		*field, data = value, data[max(0, size):]
	}
	c.boot = string(data)
}

// NowMilli returns the wall time in Unix milliseconds, or 0 without a wall clock.
func (c *Clock) NowMilli() int64 {
	if c.Wall == nil {
		return 0
	}
	return max(0, c.Wall().UnixMilli())
}

// Now returns it as a date.
func (c *Clock) Now() int64 { return c.NowMilli() / 1000 }

// Age returns the seconds since a date that may count towards an age limit. It goes by the last look, since the clock
// may have been set after that.
func (c *Clock) Age(date int64, limit time.Duration) int64 {
	now := c.lookedAt
	if c.Steady == nil {
		now = c.Now()
	}
	return now - date - c.doubted(date, limit)
}

// doubted returns how much of the time since a date must not delete anything yet. A clock is most often wrong just after a
// reboot, and what it has deleted cannot be given back. The wait is kept to one step of the age limit.
func (c *Clock) doubted(date int64, limit time.Duration) int64 {
	if c.off == 0 || date > c.offSince || c.Boot == "" || c.sinceStart() >= min(Settling, limit/past.TrimSteps) {
		return 0
	}
	return c.off
}

// sinceStart returns the time since the first look of this boot.
func (c *Clock) sinceStart() time.Duration {
	return c.Steady() - time.Duration(c.startedAt)*time.Second
}

// Look moves the segments' dates if the wall clock has been set since the last call.
func (c *Clock) Look(log Log) error {
	if c.Steady == nil {
		return nil
	}
	wall := c.Wall().Round(0)
	if wall.Unix() == c.lookedAt && !c.base.IsZero() {
		return nil
	}
	var err error
	base := wall.Add(-c.Steady())
	if c.base.IsZero() {
		err = c.resume(log, wall.Unix(), base.Unix())
	} else if step := base.Sub(c.base); step.Abs() >= minStep {
		err = c.wasSet(log, int64(step.Round(time.Second).Seconds()))
	}
	if err != nil {
		return err
	}
	c.base, c.lookedAt = base, wall.Unix()
	// A look may come long after the clock was put right, so the first one past the time still counts.
	settled := c.off > 0 && c.sinceStart() >= Settling
	if settled {
		c.off = 0
	}
	if boot := c.Boot; boot != "" && (settled || boot != c.boot || base.Sub(time.Unix(c.bootBase, 0)).Abs() >= minStep) {
		c.boot, c.bootBase, c.Due = boot, base.Unix(), true
		log.ClockChanged()
	}
	return nil
}

// wasSet moves the dates by step. If that corrects a clock that had yet to settle, the records from before the reboot
// have aged less than it seemed, so theirs move less.
func (c *Clock) wasSet(log Log, step int64) error {
	excess := max(0, min(-step, c.off))
	if err := c.moveDates(log, step); err != nil {
		return err
	}
	for g := range log.Segments {
		if g.Newest <= c.offSince+step {
			moveDate(log, g, excess)
		}
	}
	c.off, c.offSince, c.behind = c.off-excess, c.offSince+step+excess, max(0, c.behind-excess)
	return nil
}

// resume is the first look. No steady clock spans a reboot, so the time since the last record counts as the wall
// clock gives it. The exceptions are a time that is not to be believed, a clock that has caught up after being set
// back, and one that was set forward with no reboot.
func (c *Clock) resume(log Log, now, base int64) error {
	lastStart, sameBoot := c.bootBase+c.startedAt, c.boot != "" && c.boot == c.Boot
	dated := slices.DeleteFunc(slices.Collect(log.Segments), func(g *logfile.Summary) bool { return g.Newest == 0 })
	if len(dated) == 0 {
		c.off, c.startedAt = 0, now-base
		return nil
	}
	// Earlier formats left the dates as they were, so the same goes for each segment and the next.
	var step int64
	for i := len(dated) - 2; i >= 0; i-- {
		g, next := dated[i], dated[i+1].Newest
		step = next - plausibleGap(g.Newest, next-step) - g.Newest
		moveDate(log, g, step)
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
	if err := c.wasSet(log, step); err != nil {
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
func (c *Clock) moveDates(log Log, step int64) error {
	if step == 0 {
		return nil
	}
	if err := log.CloseSegment(); err != nil {
		return err
	}
	for g := range log.Segments {
		moveDate(log, g, step)
	}
	if behind := max(0, c.behind-step); behind != c.behind {
		c.behind, c.Due = behind, true
		log.ClockChanged()
	}
	return nil
}

func moveDate(log Log, g *logfile.Summary, step int64) {
	if step != 0 && g.Records > 0 {
		g.Oldest, g.Newest = 0, g.Newest+step
		log.Redated()
	}
}

// plausibleGap returns the seconds between two successive dates, or zero if only setting the clock explains them.
func plausibleGap(earlier, later int64) int64 {
	if gap := later - earlier; gap > 0 && gap <= maxSilence {
		return gap
	}
	return 0
}

// Dates returns the date of each of g's records, in ascending order, by counting back from the last. A record
// whose time of arrival is zero gets the date of the next.
func Dates(g *logfile.Summary, arrival func(record int) time.Time) []int64 {
	dates, date := make([]int64, g.Records), g.Newest
	var next time.Time
	for n := g.Records - 1; n >= 0; n-- {
		if arrived := arrival(n); !arrived.IsZero() {
			date, next = date-plausibleGap(arrived.Unix(), next.Unix()), arrived
		}
		dates[n] = date
	}
	return dates
}

// Uptime reads the steady clock, or without one the wall clock.
func (c *Clock) Uptime() time.Duration {
	if c.Steady == nil {
		return time.Duration(c.NowMilli()) * time.Millisecond
	}
	return c.Steady()
}

// Since returns at least how long ago a record arrived, given the arrival of its segment's last record and that segment's date.
func (c *Clock) Since(arrived, last time.Time, date int64) time.Duration {
	now := time.UnixMilli(c.NowMilli())
	switch {
	case !c.base.IsZero(): // the clock may have been set since the last look
		now = c.base.Add(c.Steady())
	case c.boot != "" && c.boot == c.Boot:
		now = time.Unix(c.bootBase, 0).Add(c.Steady())
	}
	if date != last.Unix() { // it has moved by whole seconds
		arrived = time.Unix(date+2, 0).Add(arrived.Sub(last))
	}
	return now.Sub(arrived)
}
