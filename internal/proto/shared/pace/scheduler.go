package pace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/ranked"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// Scheduler decides what leaves a node, and when. Frames enter by the channels' queues, and leave in Flush, which
// must follow every input and be called at Deadline. It is the mesh's Gauge.
//
// Live frames and history take turns by historyShare. Channels take equal turns in the live part, classes take
// turns in a channel by their cost, and receivers take equal turns in a class.
type Scheduler struct {
	trace, metered bool

	uplink line
	jitter jitter
	lag    lag
	// paths holds a controller for each link that carries history, or has shown a queue of its own.
	paths  map[*mesh.Peer]*path
	trains trains
	// wary is a second token bucket, filled by waryPace. All packets draw on it, but only history waits for it.
	wary  flow.Bucket
	usage nodeUsage

	// active holds the channels that have live frames, in the order of their turns.
	active  []*Queue
	history ring
	// owed is the bytes that history may send before live frames go on.
	owed float64
	// History used up the allowance from backlogFrom to backlogAt. Backlogged is true while that has gone on for
	// longBacklog. The allowance is then lifted.
	backlogFrom, backlogAt mono.Time
	backlogged             bool

	// bytes counts all frames. Those that linger or are held are not in liveBytes or historyBytes.
	bytes, liveBytes, historyBytes int
	publishBytes                   int // of liveBytes
	outlets                        int
	dropped                        uint64

	timers ranked.Queue[*outlet]
	due    mono.Time // when the backlog can move again
	packet packet
}

// path is the way to one neighbour, beyond the uplink.
type path struct {
	line
	busyAt mono.Time
	// relayed is true for a path through a relay, whose quota shows in no stamp.
	relayed bool
	// idleFrom, unless 0, is the least rate of the uplink at which one of the link's uncalibrated stamps met no queue.
	idleFrom float64
}

// pace returns the path's limit as a token bucket's.
func (w *path) pace() flow.Limit {
	if w.relayed && w.limit > usable*mesh.RelayRate {
		return flow.Limit{Rate: usable * mesh.RelayRate, Burst: mesh.RelayRate * lineTime.Seconds()}
	}
	return w.line.pace()
}

// New returns a scheduler that knows nothing of its uplink. Trace turns on Cargo.
func New(trace bool) *Scheduler {
	s := &Scheduler{trace: trace, due: mono.Never, backlogAt: mono.LongAgo}
	s.NetworkChanged(0)
	return s
}

// Open returns the queue of a channel whose packets leave by wire.
func (s *Scheduler) Open(wire Wire) *Queue { return &Queue{scheduler: s, wire: wire} }

// SetMetered holds the node to Allowance, and has it send no padding.
func (s *Scheduler) SetMetered(metered bool) { s.metered = metered }

// NetworkChanged forgets what the last uplink could carry.
func (s *Scheduler) NetworkChanged(now mono.Time) {
	s.jitter, s.paths = newJitter(), nil
	s.uplink = newLine(Allowance, uplinkTarget, witnesses, &s.jitter)
	s.trains = trains{queue: s.trains.queue, wanted: s.trains.wanted, due: mono.Never, before: -1, gap: settling}
	s.retrainLater(now)
}

// Dropped returns how many frames were late, or found no room.
func (s *Scheduler) Dropped() uint64 { return s.dropped }

// Deadline returns when Flush is next due.
func (s *Scheduler) Deadline() mono.Time {
	due := min(s.due, s.trains.due)
	if len(s.timers) > 0 {
		due = min(due, s.timers[0].due)
	}
	return due
}

// Flush sends what the uplink has room for.
func (s *Scheduler) Flush(now mono.Time) {
	s.lag.expire(now)
	s.usage.advance(now)
	for len(s.timers) > 0 && s.timers[0].due <= now {
		s.timers[0].queue.wake(now, s.timers[0])
	}
	for s.due = mono.Never; len(s.active) > 0 || s.history.head != nil; {
		pace := s.pace()
		left := s.uplink.bucket.Left(now, pace)
		if left <= 0 {
			s.serveExempt(now)
			s.uplink.held, s.due = true, s.uplink.bucket.Refilled(now, pace)
			if len(s.active) > 0 && s.active[0].bytes[Relay] > leastRoom/2 && s.uplink.knee == 0 {
				s.active[0].Probe(now, daring*roomy) // traffic that the allowance paces can never prove that much
			}
			break
		}
		if s.history.head != nil && s.historyGoes(now, pace) {
			bytes := s.serve(now, s.history.pop(History), History)
			s.usage.history.add(s.usage.epoch, bytes)
			s.owed = max(s.owed-float64(bytes), -mesh.MaxPayload)
		} else if len(s.active) > 0 {
			s.owed = min(s.owed+historyShare*float64(s.serveLive(now, float64(s.liveBytes) <= left)), mesh.MaxPayload)
		} else {
			s.holdHistory(now, pace)
			break
		}
	}
	s.due = max(s.due, now.Add(quantum))
	s.noteBacklog(now)
	if s.trains.due <= now {
		s.runTrains(now)
	}
}

func (s *Scheduler) exempts() bool {
	return s.uplink.knee == 0 && s.usage.published.rate(s.usage.epoch) < trifle
}

func (s *Scheduler) serveExempt(now mono.Time) {
	if s.publishBytes == 0 || !s.exempts() {
		return
	}
	for _, q := range s.active {
		for q.rings[Publish].head != nil && q.exempt() {
			s.usage.send(&q.usage, s.serve(now, q.rings[Publish].pop(Publish), Publish))
		}
	}
}

// pace returns the rate at which the node sends at most.
func (s *Scheduler) pace() flow.Limit {
	pace := s.uplink.pace()
	if s.uplink.knee == 0 {
		pace.Burst = pace.Rate * burstTime.Seconds()
	}
	if s.uplink.proven < roomy && !s.backlogged || s.metered {
		allowed := max(Allowance*s.usage.streams(), publishRoom*s.usage.published.rate(s.usage.epoch))
		pace = flow.Limit{Rate: min(pace.Rate, allowed), Burst: min(pace.Burst, allowed*burstTime.Seconds())}
	}
	return pace
}

// waryPace returns the total rate above which the node holds history back. It stays close to the rate that the uplink
// has been seen to carry, as TCP's slow start does, so that a catch-up builds no queue in front of live frames.
func (s *Scheduler) waryPace(now mono.Time) flow.Limit {
	rate := max(s.uplink.proven, surely)
	if !s.uplink.forming {
		rate *= daring
	}
	if s.historyBytes > 0 && !s.backlogged {
		rate = min(rate, Allowance)
	}
	if s.uplink.proven == 0 && s.historyBytes > 0 {
		return flow.Limit{Rate: rate, Burst: firstWindow}
	}
	return flow.Limit{Rate: rate, Burst: max(leastBurst, rate*uplinkTarget.Seconds())}
}

// historyGoes reports whether it is history's turn. Beyond its share it leaves most of a burst for live frames to come.
func (s *Scheduler) historyGoes(now mono.Time, pace flow.Limit) bool {
	// History has its share of a full path too. Otherwise a stream that fills the path would keep out what it waits for.
	path := s.paths[s.history.head.peer]
	if s.owed > 0 && (len(s.active) == 0 || s.uplink.held || path != nil && path.held) {
		return true
	}
	return len(s.active) == 0 && s.uplink.bucket.Left(now, pace) > liveReserve*pace.Burst && s.wary.Left(now, s.waryPace(now)) > 0
}

// noteBacklog keeps track of how long history has used up the allowance. A backlog begins only if history frames are
// queued all the time: otherwise the receivers are the limit, and a higher rate would not help. It ends when the rate
// falls, and not when the queue empties, because lifting the allowance empties the queue.
func (s *Scheduler) noteBacklog(now mono.Time) {
	if now.Sub(s.backlogAt) > epoch || !s.backlogged && s.history.head == nil {
		s.backlogFrom = now
	}
	if s.usage.spendsOnHistory() {
		s.backlogAt = now
	}
	s.backlogged = now.Sub(s.backlogFrom) >= longBacklog
}

func (s *Scheduler) holdHistory(now mono.Time, pace flow.Limit) {
	pace.Burst *= 1 - liveReserve
	s.uplink.held = true
	s.due = max(s.uplink.bucket.Refilled(now, pace), s.wary.Refilled(now, s.waryPace(now)))
}

// serveLive gives the next channel a turn, by deficit round robin. It returns the bytes sent.
func (s *Scheduler) serveLive(now mono.Time, allFits bool) (bytes int) {
	q := s.active[0]
	class, ok := q.nextClass(allFits)
	if ok && allFits && !s.fitsPath(now, q.rings[class].head) {
		class, ok = q.nextClass(false)
	}
	if ok && (q.credit >= 0 || len(s.active) == 1) {
		start := q.spent[class]
		bytes = s.serve(now, q.rings[class].pop(class), class)
		q.clock, q.spent[class] = max(q.clock, start), start+cost[class]*int64(bytes)
		q.credit = max(q.credit, 0) - bytes
		s.usage.send(&q.usage, bytes)
		if q.rings != ([History]ring{}) {
			return bytes
		}
		ok = false
	}
	s.active, q.credit = slices.Delete(s.active, 0, 1), min(q.credit, 0)+mesh.MaxPayload
	if q.active = ok; ok {
		s.active = append(s.active, q)
	}
	return bytes
}

// fitsPath reports whether the path to o's receiver takes all its live frames at once. If not, a stream that fills the path
// must share it with the answers that the receiver waits for.
func (s *Scheduler) fitsPath(now mono.Time, o *outlet) bool {
	path := s.paths[o.peer]
	if path == nil {
		return true
	}
	bytes := 0
	for _, list := range o.lists[:History] {
		bytes += list.bytes
	}
	return float64(bytes) <= path.bucket.Left(now, path.pace())
}

// admits reports whether there is room for another frame of a class for o.
func (s *Scheduler) admits(o *outlet, class Class) bool {
	if s.bytes < leastRoom {
		return true
	}
	room := max(leastRoom, int(s.pace().Rate*queueTime.Seconds()))
	return s.bytes < room || s.bytes < 2*room && o.lists[class].bytes+o.lists[lingering].bytes < room/(2*s.outlets)
}

// waitFor returns how long a bucket takes to let so many bytes through.
func waitFor(now mono.Time, bucket flow.Bucket, pace flow.Limit, bytes int) time.Duration {
	return mono.Seconds(max(0, float64(bytes)-bucket.Left(now, pace)) / pace.Rate)
}

// Watches implements mesh.Gauge. Prompt echoes are worth their packets while the node sends more than it has
// proved, is at its limit, or sees a queue form.
func (s *Scheduler) Watches(now mono.Time, p *mesh.Peer) bool {
	if s.Lag() > 0 {
		return false
	}
	if path := s.paths[p]; path != nil && path.mayAsk(now) {
		return true
	}
	l := &s.uplink
	if !l.mayAsk(now) {
		return false
	}
	wary := s.waryPace(now)
	if wary.Burst /= 2; l.proven == 0 {
		wary.Burst = leastBurst
	}
	return l.forming || waitFor(now, s.wary, wary, 0) > 0 || l.held && l.limit <= s.pace().Rate
}

// Full implements mesh.Gauge.
func (s *Scheduler) Full() bool {
	return len(s.active) > 0 && s.due != mono.Never || s.uplink.forming && s.uplink.knee > 0
}

// Sent implements mesh.Gauge. The mesh's own packets count against the rate, but never wait.
func (s *Scheduler) Sent(now mono.Time, p *mesh.Peer, bytes int, stamp link.Stamp) {
	s.uplink.sent(now, p, bytes, stamp)
	borrow(now, &s.uplink.bucket, s.pace(), bytes)
	borrow(now, &s.wary, s.waryPace(now), bytes)
	if p != nil && p.Relayed && bytes > mesh.MaxPayload/2 {
		s.watchPath(now, p)
	}
	if path := s.paths[p]; path != nil {
		path.sent(now, p, bytes, stamp)
		borrow(now, &path.bucket, path.pace(), bytes)
	}
}

// borrow spends bytes, but runs up a debt of about one burst at most. The mesh's own packets never wait, so an
// unbounded debt would let them keep all frames back.
func borrow(now mono.Time, bucket *flow.Bucket, pace flow.Limit, bytes int) {
	if bucket.Left(now, pace) > -pace.Burst {
		bucket.Spend(now, pace, bytes)
	}
}

// Echoed implements mesh.Gauge.
func (s *Scheduler) Echoed(now mono.Time, p *mesh.Peer, sample link.Sample) (idle bool) {
	if !s.uplink.overrules(sample) {
		s.jitter.add(sample)
	}
	idle = !sample.Calibrated && (p.MinRTT() < uplinkTarget/2 || s.uplink.idle(p, sample.Sent)) // so short a trip hides no queue
	idle = s.wasIdle(p, sample) || idle
	if backlog, cut := s.uplink.echoed(now, p, sample); cut {
		s.uplink.bucket.Reset(now, s.pace(), backlog)
		s.trains.postpone(now)
		s.retrainLater(now)
	}
	if s.uplink.foreign { // the paths have been cut for the same delay
		s.uplink.foreign, s.paths = false, nil
		p.RemeasureAll()
		return false
	}
	s.echoedOnPath(now, p, sample)
	return idle
}

// wasIdle reports whether the rate that is proved by now shows an earlier stamp to have met no queue. While history fills a
// link, no later one is sent on an idle line.
func (s *Scheduler) wasIdle(p *mesh.Peer, sample link.Sample) bool {
	w := s.paths[p]
	if w == nil {
		return false
	}
	if sample.Calibrated || s.uplink.knee > 0 || len(s.uplink.queued) >= witnesses {
		w.idleFrom = 0
	} else if before := s.uplink.find(sample.Sent, p.Slot); before != nil {
		rate := before.explain(mono.LongAgo, uplinkTarget/2)
		w.idleFrom = min(cmp.Or(w.idleFrom, rate), rate)
	}
	return w.idleFrom > 0 && w.idleFrom <= s.uplink.proven
}

// watchPath returns the controller of the path to p, and makes one if there is none.
func (s *Scheduler) watchPath(now mono.Time, p *mesh.Peer) *path {
	w := s.paths[p]
	if w == nil {
		if s.paths == nil {
			s.paths = map[*mesh.Peer]*path{}
		}
		w = &path{line: newLine(math.MaxFloat32, pathTarget, 1, &s.jitter), relayed: p.Relayed}
		s.paths[p] = w
	}
	w.busyAt = now
	return w
}

func (s *Scheduler) echoedOnPath(now mono.Time, p *mesh.Peer, sample link.Sample) {
	w, queued := s.paths[p], sample.Queue-luck(s.jitter.mean(), 1) > pathTarget
	switch {
	case w == nil && !queued:
		return
	case w == nil:
		w = s.watchPath(now, p)
	case !queued && !w.held && now.Sub(w.busyAt) > forgetQueue:
		delete(s.paths, p)
		return
	}
	if queued || w.held {
		w.busyAt = now
	}
	if s.uplink.stands(sample.Sent) {
		return
	}
	if backlog, cut := w.echoed(now, p, sample); cut {
		w.bucket.Reset(now, w.pace(), backlog)
	}
	if w.foreign {
		w.foreign = false
		p.Remeasure()
	}
}
