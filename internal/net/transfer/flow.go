package transfer

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// leastStanding is the least credit, in cells, that is left with a server whose streams are all standing.
	leastStanding = 4
	// A flow with a backlog sends about requestsPerTrip requests in each round trip, and at least one for each longestStep cells.
	requestsPerTrip, longestStep = 8, 2 * maxRun
	// A cancelled stream is listed in cancelRepeats requests. If all those are lost, its next bytes have it listed again.
	cancelRepeats = 3
)

// ackDelayFor returns how long a reader may put off its report on a cell, so that the report covers further ones.
func ackDelayFor(trip time.Duration) time.Duration {
	return min(max(trip/4, 5*time.Millisecond), 50*time.Millisecond)
}

// Flow is a reader's end of the streams of one session.
type Flow struct {
	reader *Reader
	output Output
	reads  map[uint64]*read
	closed bool

	arrivals arrivals
	path     path
	decoder  *decoder // nil until the first grouped cell

	// credit is the highest number that the server may use, and grants says when each part of it was first granted.
	credit    uint32
	grants    []grant
	grantedAt mono.Time
	// backlog is true if the server is believed to have more to send.
	backlog bool
	// usable is how much credit the server uses promptly, in cells. It keeps a slow server from holding the window.
	usable float64
	// share is the flow's part of the window, as the latest Flush worked it out.
	share int

	// requests counts those sent. The next is due at reportAt, if new credit does not call for one earlier.
	requests uint32
	reportAt mono.Time
	// The flow has waited for a cell since waitingSince. It has repeated its request so many times, last at repeatedAt.
	waitingSince, repeatedAt mono.Time
	repeats                  int
	cancelled                []cancellation
}

type grant struct {
	credit uint32
	at     mono.Time
	// outstanding is all the credit that the server had then.
	outstanding int
}

type cancellation struct {
	stream uint64
	listed int
}

// NewFlow returns the flow for a new session, whose round trip is about trip.
func (r *Reader) NewFlow(now mono.Time, trip time.Duration, output Output) *Flow {
	f := &Flow{reader: r, output: output, reads: map[uint64]*read{}, arrivals: arrivals{settled: 1}, path: newPath(trip), reportAt: mono.Never}
	r.window.resume(now)
	f.usable = r.window.size
	r.flows = append(r.flows, f)
	return f
}

// Close drops the flow and all its streams, since the session has ended. No sink is called.
func (f *Flow) Close() {
	for _, id := range slices.Collect(maps.Keys(f.reads)) {
		f.Forget(id)
	}
	r := f.reader
	f.closed, r.flows = true, slices.DeleteFunc(r.flows, func(other *Flow) bool { return other == f })
	if len(r.flows) == 0 {
		r.spare = nil
	}
}

// Spent reports whether the session must end, because its request numbers are running out.
func (f *Flow) Spent() bool { return f.requests >= lastCell || f.arrivals.highest >= lastCell }

// Receive takes a cell, and reports whether it had not come before. It returns an error if the cell is malformed.
func (f *Flow) Receive(now mono.Time, number uint32, cell []byte) (fresh bool, err error) {
	if len(cell) < cellHeader || len(cell) > cellSize || !f.arrivals.plausible(number) {
		return false, wire.ErrMalformed
	}
	flags, body, previous := cell[0], cell[cellHeader:], f.arrivals.highest
	silence := now.Sub(f.reader.arrivedAt)
	afterOutage := number > previous && f.reader.window.isOutage(number-previous-1, silence)
	replaced := f.arrivals.wasRebuilt(number)
	if !f.arrivals.add(now, number, afterOutage) {
		return false, nil
	}
	f.reader.stats.Cells++
	f.reader.arrivedAt = now
	f.reportAt = min(f.reportAt, now.Add(ackDelayFor(f.path.trip())))
	f.waitingSince, f.repeatedAt, f.repeats = now, now, 0
	if flags&flagParity == 0 {
		f.arrivals.settle(number - min(uint32(binary.BigEndian.Uint16(cell[5:])), number))
	}
	switch backlog := flags&flagBacklog != 0; {
	case number < previous:
	case backlog && !f.backlog:
		f.beginBacklog(now)
	default:
		f.backlog = backlog
	}
	f.measure(now, number, previous, cell, silence)
	if replaced { // parity has overtaken it
		return true, nil
	}
	if flags&(flagGrouped|flagParity) == 0 {
		return true, f.readChunks(now, body)
	}
	return true, f.receiveGrouped(now, number, cell)
}

func (f *Flow) receiveGrouped(now mono.Time, number uint32, cell []byte) error {
	if f.decoder == nil {
		f.decoder = &decoder{}
	}
	if body := cell[cellHeader:]; cell[0]&flagParity == 0 {
		f.decoder.addCell(number, body)
		if err := f.readChunks(now, body); err != nil {
			return err
		}
	} else if !f.decoder.addParity(number, int(cell[5]), int(cell[6]), body) {
		return wire.ErrMalformed
	}
	for _, rebuilt := range f.decoder.rebuild(&f.reader.coders) {
		if !f.arrivals.rebuilt(rebuilt.number) {
			continue
		}
		f.reader.stats.Rebuilt++
		if err := f.readChunks(now, rebuilt.chunks); err != nil {
			return err
		}
	}
	return nil
}

// measure tells the window what a cell shows about the line. The highest number before this cell was previous.
func (f *Flow) measure(now mono.Time, number, previous uint32, cell []byte, silence time.Duration) {
	w, p := &f.reader.window, &f.path
	p.arrived(now, clockAt(cell[1:]), clockAt(cell[3:]), silence, number == previous+1)
	if number < previous {
		p.jitter.add(now, f.arrivals.lateness.value/2) // the cells that lead show the queue, so half of it is margin enough
	}
	w.reviewBase(now, p)
	if len(cell) == cellHeader {
		return
	}
	s := sample{cells: float64(max(number, previous) - previous), queue: p.queue(), target: p.target(), trip: p.loop(), backlog: cell[0]&flagBacklog != 0}
	// Credit that lay unused at the server says nothing about how much more the line could carry.
	g := f.grantOf(now, number)
	age, fresh := now.Sub(g.at)-s.queue, 2*(s.trip+s.target)+ackDelayFor(p.trip())
	s.prompt = age < fresh || w.size < leastWindow // the pace then holds the credit back
	if s.prompt {
		f.usable = min(f.usable+min(s.cells, 4)*max(w.growth, 0.5), 2*max(w.size, leastWindow))
	} else {
		f.usable = max(min(f.usable, float64(g.outstanding)*float64(fresh)/float64(age)), leastWindow, w.floor)
	}
	w.arrived(now, s)
	// A queue or a cut at far under what the line has lately carried has some other cause, such as a busy server's bursts.
	if (w.fullRate > 0 || w.pressed && w.settling(now)) && w.arrivalRate() > w.bestRate/2 {
		f.reader.fullAt = now
	}
}

// grantOf returns the grant that first allowed a cell, and forgets the earlier ones.
func (f *Flow) grantOf(now mono.Time, number uint32) grant {
	for len(f.grants) > 0 && f.grants[0].credit < number {
		f.grants = f.grants[1:]
	}
	if len(f.grants) == 0 { // the cell had left before its credit was taken back
		return grant{at: now}
	}
	return f.grants[0]
}

// renewGrants has all outstanding credit count as granted just now.
func (f *Flow) renewGrants(now mono.Time) {
	f.grants = append(f.grants[:0], grant{f.credit, now, f.outstanding()})
}

// beginBacklog notes that a server which had nothing to send now has. That it left credit unused is no longer held against it.
func (f *Flow) beginBacklog(now mono.Time) {
	f.backlog, f.usable = true, max(f.usable, f.reader.window.size)
	f.renewGrants(now)
}

// judge decides which cells are lost, and tells the window.
func (f *Flow) judge(now mono.Time) {
	before := f.arrivals.judged
	f.arrivals.judge(now, f.path.trip(), func(lost, outage bool) { f.reader.window.judged(now, lost, outage) })
	if f.arrivals.judged > before {
		f.reportAt = min(f.reportAt, now.Add(ackDelayFor(f.path.trip())))
	}
}

// expect notes that the server is about to send, since a stream has been opened.
func (f *Flow) expect(now mono.Time) {
	f.reader.window.resume(now)
	if !f.hungry(now) || len(f.reads) == 1 {
		f.beginBacklog(now)
		f.waitingSince, f.repeatedAt, f.repeats = now, now, 0
	}
}

func (f *Flow) outstanding() int { return int(max(f.credit, f.arrivals.highest) - f.arrivals.highest) }

// awaiting reports whether the server has both a backlog and credit, so that a cell should arrive soon.
func (f *Flow) awaiting() bool { return f.backlog && f.outstanding() > 0 }

// stalledAt returns when a silent server stops counting against the window, so that it cannot hold up the others.
func (f *Flow) stalledAt() mono.Time { return f.waitingSince.Add(2 * f.timeout(0)) }

// slowTrip returns the round trip with the queues as they are now, which other flows may know better.
func (f *Flow) slowTrip() time.Duration {
	return max(f.path.smoothedTrip, f.path.trip()+f.reader.window.queue)
}

func (f *Flow) timeout(repeats int) time.Duration {
	return backoff(f.slowTrip()+f.reader.window.holdBack(f.path.trip()), repeats)
}

// hungry reports whether the flow takes a share of the window.
func (f *Flow) hungry(now mono.Time) bool {
	return f.backlog && len(f.reads) > 0 && (f.outstanding() == 0 || now < f.stalledAt())
}

// step returns how much new credit is worth a request.
func (f *Flow) step() int {
	requests := requestsPerTrip * (1 + 3*f.reader.window.loss.recent) // a few lost ones in a row must not empty the line
	return min(max(int(float64(f.share)/requests), min(f.share, 2)), longestStep)
}

func (f *Flow) reportDue(now mono.Time) bool {
	return now >= f.reportAt || f.awaiting() && now >= f.repeatedAt.Add(f.timeout(f.repeats))
}

func (f *Flow) deadline(now mono.Time) mono.Time {
	due := min(f.reportAt, f.arrivals.judgeAt(f.path.trip()))
	if f.awaiting() {
		due = min(due, f.repeatedAt.Add(f.timeout(f.repeats)))
		if f.stalledAt() > now {
			due = min(due, f.stalledAt())
		}
	}
	return due
}

// stand keeps so many cells of credit with a server that has nothing to send for now, so that new bytes leave at once.
func (f *Flow) stand(now mono.Time, cells int) {
	switch {
	case len(f.reads) == 0: // the server may still have to repeat something, before it can close its sources
		cells = min(cells, leastStanding)
	case f.backlog: // it has stalled, and gets no more
		cells = f.outstanding()
	}
	if f.reportDue(now) || 2*f.outstanding() < cells && (len(f.reads) > 0 || f.backlog) {
		f.grant(now, cells, cells)
	}
}

// grant sends a request that leaves the server so many cells of credit. The flow's share of the window sets the pace.
func (f *Flow) grant(now mono.Time, cells, share int) {
	if f.Spent() {
		f.reportAt, f.backlog = mono.Never, false
		return
	}
	r := f.reader
	q := &r.request
	q.overdue = f.awaiting() && now >= f.repeatedAt.Add(f.timeout(f.repeats))
	switch {
	case f.outstanding() == 0:
		f.waitingSince, f.repeatedAt, f.repeats = now, now, 0
	case q.overdue:
		f.repeatedAt, f.repeats = now, f.repeats+1
		f.renewGrants(now) // the server may never have had this credit
	}
	whole := f.arrivals.report(q)
	if !whole { // the server must not send faster than it can be told what to repeat
		cells = min(cells, max(cells-int(f.arrivals.highest-q.through), len(q.lost)))
	}
	credit := f.arrivals.highest + uint32(cells)
	if credit > f.credit {
		f.grants, f.grantedAt = append(f.grants, grant{credit, now, cells}), now
	}
	for n := len(f.grants); n > 0 && f.grants[n-1].credit > credit; n = len(f.grants) {
		f.grants[n-1].credit = credit
		if n > 1 && f.grants[n-2].credit >= credit {
			f.grants = f.grants[:n-1]
		}
	}
	f.credit, f.reportAt = credit, mono.Never
	q.clock, q.credit, q.trip, q.loss = clockOf(now), credit, f.slowTrip(), r.window.loss.recent
	q.pace, q.queue = r.window.pace(share, f.path.trip()), f.serverQueue(now)
	if !whole {
		f.reportAt = now.Add(f.timeout(0))
	}
	f.listCancelled(now, q)
	r.packet = q.append(r.packet[:0])
	f.send(r.packet)
	if f.arrivals.highest == 0 && f.repeats < eagerProbes { // nothing can start without this request
		f.send(r.packet)
	}
}

func (f *Flow) send(request []byte) {
	f.requests++
	f.reader.stats.Requests++
	f.output(f.requests, request)
}

func (f *Flow) noteCancelled(stream uint64) {
	listed := slices.ContainsFunc(f.cancelled, func(c cancellation) bool { return c.stream == stream })
	if !listed && len(f.cancelled) < MaxStreams {
		f.cancelled = append(f.cancelled, cancellation{stream: stream})
		f.reportAt = 0
	}
}

func (f *Flow) listCancelled(now mono.Time, q *request) {
	q.cancelled = q.cancelled[:0]
	for i := range min(len(f.cancelled), maxCancelled) {
		q.cancelled = append(q.cancelled, f.cancelled[i].stream)
		f.cancelled[i].listed++
	}
	f.cancelled = slices.DeleteFunc(f.cancelled, func(c cancellation) bool { return c.listed >= cancelRepeats })
	if len(f.cancelled) > 0 {
		f.reportAt = min(f.reportAt, now.Add(ackDelayFor(f.path.trip())))
	}
}
