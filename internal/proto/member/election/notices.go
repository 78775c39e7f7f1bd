package election

import (
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// link is what a neighbour's last notice said, and the state of telling it ours.
type link struct {
	peer                    *mesh.Peer
	dueAt                   mono.Time // of the next notice, if tries is not 0
	count, mark             uint32
	hops, toldHops, tries   uint8
	known, declines, server bool
}

// notices brings neighbours to the same census and roster. Once they agree it costs nothing.
type notices struct {
	links   mesh.Table[link]
	pending []*mesh.Peer // those with tries
	// After a change, a few neighbours are told at pushAt, and the rest at sweepAt.
	pushAt, sweepAt, retryAt mono.Time
	pushes                   flow.Bucket
	adoptedAt                mono.Time
	// hops is how many links away a carrier with no address is.
	hops     int
	informed bool
	// countedAt is the log's height when the census last changed.
	countedAt uint64
	// pushed is the size that was last passed on promptly.
	pushed int
}

// Informed reports whether this member has had a neighbour's roster since it started.
func (e *Election) Informed() bool { return e.notices.informed }

// Up greets a new neighbour.
func (e *Election) Up(now mono.Time, p *mesh.Peer) {
	*e.notices.links.At(p) = link{peer: p}
	e.query(now, p, false)
	if slices.Contains(e.roster.Crew[:], p.Addr) {
		e.findRoutes(now)
	}
}

// Down forgets a neighbour.
func (e *Election) Down(now mono.Time, p *mesh.Peer) {
	n := &e.notices
	n.links.Reset(p)
	n.pending = slices.DeleteFunc(n.pending, func(q *mesh.Peer) bool { return q == p })
	if slices.ContainsFunc(e.routes[:], func(r Route) bool { return r.Peer == p }) {
		e.findRoutes(now)
	}
}

// Ask asks a few neighbours for their notices, in case this member has missed a roster or lost the network.
// A way along links may be broken further on, so another is tried.
func (e *Election) Ask(now mono.Time) {
	if first := e.routes[0]; first.Along {
		e.notices.links.At(first.Peer).hops++
		e.findRoutes(now)
		e.query(now, first.Peer, false)
	}
	e.pick(fanout/2, func(l *link) bool { return l.tries == 0 }, func(p *mesh.Peer) { e.query(now, p, false) })
}

// Notice takes a notice. From is nil if it came in a letter.
func (e *Election) Notice(now mono.Time, from *mesh.Peer, notice *frame.Notice) {
	n := &e.notices
	e.HearCensus(now, notice.Epoch, notice.Census)
	if from != nil {
		l := n.links.At(from)
		l.count, l.mark, l.hops = checksum(notice.Epoch, notice.Census), notice.Mark, uint8(notice.Hops)
		l.known, l.declines, l.server = true, notice.Declines, notice.Server
	}
	// A member that has just started or returned has yet to see that for itself, and may first meet others that have.
	if notice.Busy || from != nil && e.CutOff(now) && now.Sub(e.traffic.stoppedAt) > busyHold/2 {
		e.traffic.saidBusyUntil = now.Add(2 * e.pause())
	}
	if notice.Roster != nil {
		e.hearRoster(now, notice.Roster)
	}
	if e.crew == nil && !e.Abstains && e.rank() >= 0 { // it has learnt its own address only now
		e.takePlace(now, &e.roster)
		e.findRoutes(now)
	}
	e.reconsider(now)
	if from == nil {
		return
	}
	l := n.links.At(from)
	e.traffic.stoppedAt = mono.LongAgo
	e.hearOfStall(now, from, notice.Stalled)
	n.informed = n.informed || notice.Roster != nil || notice.Mark == 0 || notice.Mark == e.roster.Mark()
	if e.hidden() && (from == e.routes[0].Peer || l.mark == e.roster.Mark() && notice.Hops+1 < n.hops) {
		e.findRoutes(now)
	}
	// A first query that is crossing this one says all that a reply would.
	if crossed := l.tries == 1 && e.agrees(l); notice.Asks && !crossed {
		e.tell(now, l, false, l.mark != e.roster.Mark())
	}
	switch {
	case e.agrees(l):
		l.tries = 0
	case l.mark != e.roster.Mark() && !notice.Asks && l.tries == 1:
		e.send(now, l, true) // it answered before it had this member's roster
	}
}

func checksum(epoch uint64, sketch census.Sketch) uint32 {
	return crc32.Update(uint32(epoch), crc32.IEEETable, sketch[:])
}

func (e *Election) agrees(l *link) bool {
	return l.known && l.mark == e.roster.Mark() && l.count == checksum(e.census.Current()) &&
		(!e.hidden() || int(l.hops) <= e.notices.hops+1 && int(l.toldHops) >= e.notices.hops)
}

func (e *Election) renewCensus(now mono.Time) {
	// A count costs every link a few notices, which is more than a quiet channel's messages do.
	if !e.Working(now) && e.Member.Top() < e.notices.countedAt+recountAfter {
		return
	}
	if e.census.Renew(now, e.lastTerm()) {
		e.notices.countedAt = e.Member.Top()
		e.changed(now, censusDelay)
	}
}

// passOnCensus plans that. While a crowd joins, the census changes several times a second, and keepers would hear each change
// on all their links. So a quiet kept channel hurries only if it has doubled.
func (e *Election) passOnCensus(now mono.Time) {
	n, members := &e.notices, e.Members(now)
	if e.Kept && !e.Busy(now) && members < 2*n.pushed {
		n.sweepAt = min(n.sweepAt, now.Add(keptCensusDelay))
		return
	}
	n.pushed = members
	e.changed(now, censusDelay)
}

func (e *Election) rosterChanged(now mono.Time) {
	e.notices.adoptedAt = now
	e.findRoutes(now)
	if e.notices.pushes.Take(now, pushLimit, 1) {
		e.changed(now, 0)
	} else {
		e.changed(now, censusDelay)
	}
}

func (e *Election) changed(now mono.Time, delay time.Duration) {
	n := &e.notices
	n.pushAt, n.sweepAt = min(n.pushAt, now.Add(delay)), min(n.sweepAt, now.Add(sweepDelay))
}

func (e *Election) tickNotices(now mono.Time) {
	n := &e.notices
	if n.pushAt <= now {
		n.pushAt = mono.Never
		e.pick(fanout, func(l *link) bool { return !e.agrees(l) && !l.peer.Doubted }, func(p *mesh.Peer) {
			e.query(now, p, n.links.At(p).mark != e.roster.Mark() && now.Sub(n.adoptedAt) < sweepDelay)
		})
	}
	if n.sweepAt <= now {
		n.sweepAt = mono.Never
		for _, p := range e.Member.Peers() {
			if l := n.links.At(p); l.tries == 0 && !e.agrees(l) {
				e.query(now, p, false)
			}
		}
	}
	if n.retryAt > now {
		return
	}
	n.retryAt = mono.Never
	n.pending = slices.DeleteFunc(n.pending, func(p *mesh.Peer) bool {
		l := n.links.At(p)
		if l.tries != 0 && l.dueAt <= now {
			if l.tries < noticeTries || e.CutOff(now) {
				e.send(now, l, l.known && l.mark != e.roster.Mark())
			} else {
				l.tries = 0
			}
		}
		if l.tries != 0 {
			n.retryAt = min(n.retryAt, l.dueAt)
		}
		return l.tries == 0
	})
}

// pick visits up to count links that match, drawn at random.
func (e *Election) pick(count int, match func(*link) bool, visit func(*mesh.Peer)) {
	matches := slices.DeleteFunc(slices.Clone(e.Member.Peers()), func(p *mesh.Peer) bool { return !match(e.notices.links.At(p)) })
	for i := range min(count, len(matches)) {
		j := i + e.Rand.IntN(len(matches)-i)
		matches[i], matches[j] = matches[j], matches[i]
		visit(matches[i])
	}
}

// query sends notices to p, ever more rarely, until one of its own agrees.
func (e *Election) query(now mono.Time, p *mesh.Peer, withRoster bool) {
	n := &e.notices
	l := n.links.At(p)
	if l.tries = 0; !slices.Contains(n.pending, p) {
		n.pending = append(n.pending, p)
	}
	e.send(now, l, withRoster)
}

func (e *Election) send(now mono.Time, l *link, withRoster bool) {
	e.tell(now, l, true, withRoster)
	l.dueAt = now.Add((l.peer.Timeout() + 2*e.linger(l)) << l.tries)
	l.tries = min(l.tries+1, noticeTries)
	e.notices.retryAt = min(e.notices.retryAt, l.dueAt)
}

// linger returns how long a notice with no roster may wait for a packet to share.
func (e *Election) linger(l *link) time.Duration {
	if !e.notices.informed || !l.known {
		return 0
	}
	return l.peer.RTT()
}

func (e *Election) tell(now mono.Time, l *link, asks, withRoster bool) {
	terms := pace.Terms{Class: pace.Control, Life: sweepDelay, Key: pace.Key(frame.KindNotice, 0)}
	if withRoster = withRoster && e.roster.Term > 0; withRoster {
		terms.Key++
	} else {
		terms.Linger = min(e.linger(l), slowBeat)
	}
	l.toldHops = uint8(e.notices.hops)
	var buffer [noticeRoom]byte
	e.Out.Send(now, l.peer, terms, e.appendNotice(now, buffer[:0], asks, withRoster))
}

// noticeRoom holds a notice with no roster.
const noticeRoom = 32

func (e *Election) appendNotice(now mono.Time, b []byte, asks, withRoster bool) []byte {
	notice := frame.Notice{Mark: e.roster.Mark(), Hops: e.notices.hops, Asks: asks, Declines: e.declines(), Busy: e.Busy(now), Server: e.Server, Stalled: e.stalled(now)}
	if notice.Epoch, notice.Census = e.census.Current(); withRoster {
		notice.Roster = &e.roster
	}
	return notice.Append(b)
}

// tellCrew sends the roster to one of the crew, who need not be a neighbour.
func (e *Election) tellCrew(now mono.Time, addr netip.AddrPort) {
	for range frame.MaxCopies {
		e.Out.Post(now, addr, pace.Terms{Class: pace.Control, Life: slowBeat, Apart: true}, e.appendNotice(now, nil, false, true))
	}
}
