package neighbour

import (
	"time"

	"kestrel.example/skein/internal/proto/mono"
)

// A queue may be anywhere on the way, and may count packets and not bytes: a crowded access point or host.
// Loss there looks like the radio's, but round trips grow on most links at once.

const (
	// jamDelay is how far over their least most round trips must be. Jitter alone stays well under it.
	jamDelay = 130 * time.Millisecond
	// A jam is looked for every jamCheck. It counts for jamHold more, or the load would only come back.
	jamCheck, jamHold = 100 * time.Millisecond, 3 * time.Second
	// jamRecovery is how long after that requests still follow the answers.
	jamRecovery = 6 * time.Second
	// jamOnset is how long that must last. A pause of this node's own looks the same until the next stamps.
	jamOnset = 600 * time.Millisecond
	// jamSample is how long ago a link may have been heard, for its round trip to count.
	jamSample = 3 * time.Second
)

type jam struct {
	// seenAt is when the links were last looked at, and since for how long most had been slow then.
	seenAt, since, until mono.Time
	// outward is true if most were slow on the way out.
	outward bool
	// lateAt is when a third of the latest round trips were last slow, and not by the uplink alone.
	lateAt mono.Time
}

// Jamming reports whether the jam is there now, and what this node sends stands in it.
func (s *Set) Jamming() bool { return s.jammedNow() && s.jam.outward }

func (s *Set) jammedNow() bool { return s.Jammed() && s.jam.since < s.jam.seenAt }

// Jammed reports whether packets queue on the way to most neighbours. Then sending more gets less through.
func (s *Set) Jammed() bool {
	if s.Now.Sub(s.jam.seenAt) >= jamCheck {
		s.lookForJam()
	}
	return s.Now < s.jam.until
}

func (s *Set) lookForJam() {
	j, q := &s.jam, s.countQueues()
	if j.outward = 2*q.slowOut > q.heard; j.outward && 2*q.slowIn > q.heard {
		s.capacity.rate = 0 // a queue both ways is not the uplink's
	}
	if 3*q.late > q.heard {
		j.lateAt = s.Now
	}
	if 2*q.slow <= q.heard || s.Now.Sub(j.seenAt) > jamOnset {
		j.since = s.Now
	}
	if j.seenAt = s.Now; s.Now.Sub(j.since) >= jamOnset {
		j.until = s.Now.Add(jamHold)
	}
}

// queues counts the links that were heard lately, and those among them on which packets queue: in the last
// two round trips, in the latest, on the way out and on the way here.
type queues struct{ heard, slow, late, slowOut, slowIn int }

func (s *Set) countQueues() (q queues) {
	for _, link := range s.All {
		if s.Now.Sub(link.Heard) >= jamSample {
			continue
		}
		out, in := link.Queues()
		if q.heard++; link.Standing() > jamDelay {
			q.slow++
		}
		if out+in > jamDelay && in > jamDelay/4 {
			q.late++
		}
		if out > jamDelay/2 {
			q.slowOut++
		}
		if in > jamDelay/2 {
			q.slowIn++
		}
	}
	return q
}

// Recovering reports whether there is a jam, or one has ended so lately that all it held up is still wanted.
func (s *Set) Recovering() bool {
	return s.Jammed() || s.jam.until != 0 && s.Now.Sub(s.jam.until) < jamRecovery
}

// Crowded reports whether there is a jam or the first sign of one, which may be only jitter.
func (s *Set) Crowded() bool {
	return s.Jammed() || s.jam.lateAt != 0 && s.Now.Sub(s.jam.lateAt) < jamOnset
}
