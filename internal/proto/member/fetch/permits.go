package fetch

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/ranked"
)

// Node is what the fetchers of one node share, so that catch-ups in many channels load its line as one would.
// The zero value is ready.
type Node struct {
	windows windows
	// A channel that was up to date, and lacks little, does not wait behind the catch-ups.
	catchUps, repairs permits
	answers           flow.Meter
	// trip is the least round trip to any neighbour since tripAt.
	trip   time.Duration
	tripAt mono.Time
}

// Serve gives the room that an input has freed to the channels that wait for it. It must follow every input.
func (n *Node) Serve(now mono.Time) {
	n.repairs.serve(now, n)
	n.catchUps.serve(now, n)
	n.windows.serve(now)
}

// permits bounds how many channels catch up at once. A window cannot do that: each channel also asks for heads and
// listings, and each may have a neighbour of its own. The bound follows the rate at which answers arrive. Delay
// would mislead it, since links that come up together are first timed in each other's queue.
type permits struct {
	// A channel stays in taken until another needs its permit. Load is the sum of their weights.
	taken   []*permit
	load    int
	waiting ranked.Queue[*permit]
}

// permit is one channel's claim.
type permit struct {
	ranked.Place // among those that wait
	fetcher      *Fetcher
	among        *permits
	rank         mono.Time
	// weight is about how many pieces it will ask for at first.
	weight int
	// until is when its turn ends, or 0 if it has none.
	until mono.Time
}

// Before puts first the channel that lacks least, unless another has waited for long.
func (s *permit) Before(other *permit) bool { return s.rank < other.rank }

func (s *permit) giveUp() {
	if s.among != nil {
		s.among.waiting.Remove(s)
		s.among.vacate(func(claim *permit) bool { return claim == s })
	}
}

func (n *Node) hasRoom(now mono.Time, s *permits) bool {
	return s.load < leastLoad || float64(s.load) < n.answers.Count(now, n.memory())
}

func (n *Node) memory() time.Duration { return loadTrips * max(n.trip, queueTarget) }

// contested reports whether other channels wait for such a permit. Bytes then count for more than round trips.
func (s *permit) contested() bool { return s.among != nil && len(s.among.waiting) > 0 }

func (n *Node) noteTrip(now mono.Time, trip time.Duration) {
	if n.trip == 0 || trip <= n.trip || now.Sub(n.tripAt) > tripLife && len(n.catchUps.waiting) == 0 {
		n.trip, n.tripAt = trip, now
	}
}

func (s *permits) take(now mono.Time, claim *permit) {
	claim.until, s.taken, s.load = now.Add(max(leastTurn, turnTrips*claim.fetcher.Node.trip)), append(s.taken, claim), s.load+claim.weight
}

// vacate frees the permits that match.
func (s *permits) vacate(match func(*permit) bool) {
	s.taken = slices.DeleteFunc(s.taken, func(claim *permit) bool {
		if match(claim) {
			claim.until, s.load = 0, s.load-claim.weight
		}
		return claim.until == 0
	})
}

func (s *permits) serve(now mono.Time, n *Node) {
	if len(s.waiting) > 0 {
		s.vacate(func(claim *permit) bool { return now >= claim.until || !claim.fetcher.busy() })
	}
	for len(s.waiting) > 0 && n.hasRoom(now, s) {
		f := s.waiting[0].fetcher
		s.waiting.Remove(&f.permit)
		s.take(now, &f.permit)
		f.wake(now)
		for _, w := range slices.Clone(f.timers) {
			if w.due == mono.Never {
				f.setTimer(w, now)
			}
		}
		f.View.Resume()
	}
}

func (f *Fetcher) busy() bool { return f.live+f.Behind() > 0 || f.View.Comparing() }

// Permitted reports whether the channel may catch up now. If not, it is Waiting until it may.
func (f *Fetcher) Permitted(now mono.Time) bool {
	if now < f.permit.until || f.Waiting() {
		return !f.Waiting()
	}
	f.permit.giveUp()
	top, named, wasLevel := f.View.Top(), uint64(0), false
	for _, l := range f.links.Rows() {
		named, wasLevel = max(named, l.named), wasLevel || l.wasLevel
	}
	lack := int(min(max(named-min(named, top), uint64(len(f.wants)), 1), longestLack))
	s := &f.Node.catchUps
	if wasLevel && lack <= heaviest {
		s = &f.Node.repairs
	}
	f.permit = permit{fetcher: f, among: s, rank: now.Add(time.Duration(lack) * lackRank), weight: min(lack, heaviest)}
	if now < f.talkUntil && s == &f.Node.repairs {
		f.permit.rank = f.permit.rank.Add(-talkMemory)
	}
	if len(s.waiting) == 0 && f.Node.hasRoom(now, s) {
		s.take(now, &f.permit)
	} else {
		s.waiting.Set(&f.permit)
	}
	return f.permit.until != 0
}

// Waiting reports whether the channel waits for others to catch up.
func (f *Fetcher) Waiting() bool { return f.permit.Ranked() }

// Close gives back all that the channel takes of its node.
func (f *Fetcher) Close() {
	for i := range f.links.Rows() {
		f.links.Rows()[i].share.close()
	}
	f.permit.giveUp()
}
