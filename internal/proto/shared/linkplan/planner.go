package linkplan

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
)

const (
	// A try lasts shortestTry and tryTrips round trips, up to longestTry. That is time to find a member behind NAT, link, and fetch a little.
	shortestTry, tryTrips, longestTry = 1500 * time.Millisecond, 8, 4 * time.Second
	// After a try, a need rests for about an eighth of the time that it has been open, up to about longestRest. In its first minute it does not rest.
	eager, longestRest = time.Minute, 24 * time.Hour
	// attention is for how long after a wake a member with links begins tries.
	attention = 20 * time.Second
)

// Config is what a Planner works with.
type Config struct {
	// Settings has the tries, and Amend has a change of them written.
	Settings *folder.Settings
	Amend    func(change func(*folder.Settings))
	Wall     func() time.Time
	Rand     *rand.Rand
}

// Planner decides which needs a member pursues in the present wake.
type Planner struct {
	config Config
	wokeAt mono.Time
	// lot is drawn in a wake that meets a rate limit, and is otherwise 0.
	lot      uint64
	pursuits [kinds]pursuit
	due      mono.Time
	lingers  bool
	// sleeps is true after a Reset. Until then no wake has needed the stored tries.
	sleeps bool
}

// pursuit is what has become of one need in this wake.
type pursuit struct {
	subject uint64
	// The try counts from countsAt, and ends at endsAt. Both are 0 while the need rests, and countsAt also once it has counted.
	countsAt, endsAt mono.Time
	// stored is true once a try has been, for any subject.
	stored bool
}

// New returns a planner that goes on from the stored tries.
func New(now mono.Time, config Config) *Planner {
	return &Planner{config: config, wokeAt: now, due: mono.Never}
}

// Reset begins or ends a wake.
func (p *Planner) Reset(now mono.Time) {
	*p = *New(now, p.config)
	p.sleeps = true
}

// Attends reports whether a member that has links still needs Review. One that has long had them has made all its tries.
func (p *Planner) Attends(now mono.Time) bool {
	return now.Sub(p.wokeAt) < attention || p.due != mono.Never
}

// Deadline returns when Review is next due.
func (p *Planner) Deadline() mono.Time { return p.due }

// Lingers reports whether a Sync should wait for a try that is under way.
func (p *Planner) Lingers() bool { return p.lingers }

// Review takes the open needs, and reports whether the member is to have links. Trip is its round trip, and lags is true
// while it is short of CPU. The mesh costs more packets than a visit, so it then puts off what it can.
func (p *Planner) Review(now mono.Time, list List, trip time.Duration, lags bool) (links bool) {
	p.due, p.lingers = mono.Never, false
	for kind, open := range list.open {
		r, s := &rules[kind], &p.pursuits[kind]
		if !open {
			p.count(r, s, r.once)
			*s = pursuit{stored: s.stored}
			continue
		}
		if s.subject = list.subjects[kind]; lags && !r.presses {
			continue
		}
		if s.endsAt == 0 {
			if p.rests(r, s.subject) || r.rateLimited && !p.drawn(list.RateLimit) {
				continue
			}
			length := min(shortestTry+tryTrips*trip, longestTry)
			s.countsAt, s.endsAt = now.Add(length*2/3), now.Add(length) // so it is on disk when the app stops
		}
		if links = true; now >= s.countsAt {
			p.count(r, s, false)
		} else if r.name != "" {
			p.due = min(p.due, s.countsAt)
		}
		if r.lingers && now < s.endsAt {
			p.due, p.lingers = min(p.due, s.endsAt), true
		}
	}
	return links
}

// Resting reports whether a need for that subject is in its back-off, so that Review would not link for it now.
func (p *Planner) Resting(kind Kind, subject uint64) bool { return p.rests(&rules[kind], subject) }

// Pursues is Review and Lingers for a planner that has only one need.
func (p *Planner) Pursues(now mono.Time, kind Kind, subject uint64, trip time.Duration) bool {
	var list List
	list.About(kind, subject)
	return p.Review(now, list, trip, false) && p.lingers
}

func (p *Planner) drawn(rateLimit uint8) bool {
	if rateLimit > 0 && p.lot == 0 {
		p.lot = p.config.Rand.Uint64() | 1
	}
	return p.lot>>(64-min(rateLimit, 32)) == 0
}

// last returns the stored try for a subject. One from the future shows that the clock was set back, and does not count.
func (p *Planner) last(r *rule, subject uint64) (folder.Try, bool) {
	tries := p.config.Settings.Fleet.Tries
	at := slices.IndexFunc(tries, func(t folder.Try) bool { return t.Need == r.name && t.Subject == subject })
	if at < 0 || tries[at].Last > p.config.Wall().Unix() {
		return folder.Try{}, false
	}
	return tries[at], true
}

func (p *Planner) rests(r *rule, subject uint64) bool {
	last, tried := p.last(r, subject)
	return tried && p.config.Wall().Unix() < last.Next
}

// count stores a try, unless it has counted already. Final is true if none is to follow.
func (p *Planner) count(r *rule, s *pursuit, final bool) {
	if s.countsAt == 0 || r.name == "" {
		return
	}
	wall := p.config.Wall().Unix()
	try := folder.Try{Need: r.name, Subject: s.subject, First: wall, Last: wall}
	if last, tried := p.last(r, s.subject); tried {
		try.First = last.First
	}
	if age := min(wall-try.First, int64(8*longestRest/time.Second)); age >= int64(eager/time.Second) {
		try.Next = wall + age/16 + p.config.Rand.Int64N(age/8)
	}
	if s.countsAt = 0; final {
		try.Next = math.MaxInt64
	}
	if s.stored && try.Next == 0 && !p.sleeps { // a need that comes and goes, as it does during a join, costs one write
		return
	}
	s.stored = true
	p.config.Amend(func(s *folder.Settings) {
		s.Fleet.Tries = append(slices.DeleteFunc(slices.Clone(s.Fleet.Tries), func(t folder.Try) bool { return t.Need == r.name }), try)
	})
}
