package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

var (
	errReadFailed = errors.New("input/output error")
	errNoFiles    = errors.New("too many open files")
	errReadOnly   = errors.New("read-only file system")
)

// A spell lasts between these times. The longest outlasts a search, so that a node could come to a wrong finding.
const shortestSpell, longestSpell = 50 * time.Millisecond, 90 * time.Second

// spell is a time in which a disk refuses some kinds of operation, although all its bytes are whole. It begins in the
// sending period. Its zero value refuses nothing.
type spell struct {
	from, until mono.Time
	err         error
	// share of those operations fail, by a stream of its own so that the phone's other draws stay.
	share float64
	rng   *rand.Rand
}

// drawSpell gives one to a share of the phones.
func (c *chaos) drawSpell() spell {
	s := c.m.run.scenario
	d := dice{Rand: rand.New(rand.NewPCG(uint64(s.Seed), uint64(c.m.index)<<8|2))}
	if !d.chance(c.FailingDisks) {
		return spell{}
	}
	from := s.Start().Add(time.Duration(d.Int64N(int64(s.Duration))))
	return spell{
		from: from, until: from.Add(d.span(shortestSpell, longestSpell)),
		err: []error{errReadFailed, errNoFiles, errReadOnly}[d.IntN(3)], share: min(1, d.scale(0.2, 5)), rng: d.Rand,
	}
}

// endSoon is called while a node starts. It may fail to, and the judge counts a phone as down only by the schedule.
func (s *spell) endSoon(now mono.Time) {
	if s.from <= now {
		s.until = min(s.until, now.Add(time.Second))
	}
}

func (s *spell) lasts(now mono.Time) bool { return s.from <= now && now < s.until }

// refuses returns the error, if any, of an operation.
func (s *spell) refuses(op memdisk.Op, now mono.Time) error {
	if !s.lasts(now) {
		return nil
	}
	var fails bool
	switch op {
	case memdisk.OpRead:
		fails = errors.Is(s.err, errReadFailed)
	case memdisk.OpOpen, memdisk.OpList:
		fails = errors.Is(s.err, errNoFiles)
	case memdisk.OpCreate, memdisk.OpSyncDir:
		fails = !errors.Is(s.err, errReadFailed)
	default:
		fails = errors.Is(s.err, errReadOnly)
	}
	if fails && s.rng.Float64() < s.share {
		return s.err
	}
	return nil
}

// explains reports whether err is the spell's.
func (s *spell) explains(err error) bool { return s.err != nil && errors.Is(err, s.err) }
