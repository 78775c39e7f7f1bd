package aclsync

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

const (
	// maxPulls bounds the pulls for news and needs. Each link adds a few of its own.
	maxPulls = 256
	// A pull has up to rangeWindow ranges and partWindow parts asked for.
	rangeWindow, partWindow = 16, 2 * frame.MaxRecordIDs
	// A pull hands over its records together, so that a pass does not count before the ban beside it. It does so sooner once
	// they take heldBytes, or in a comparison once they are heldRecords, whose signatures take a few milliseconds.
	heldBytes, heldRecords = 2 << 20, 32
	// A pull fails after silence with no answer. One that has brought no record for fruitless lets another neighbour be asked too.
	silence, fruitless = 3 * time.Second, 2 * time.Second
	// A bundle waits for the last of dozens of passes, so those are asked for again before an answer is due: every half
	// round trip, and at most every leastHaste.
	leastHaste = 30 * time.Millisecond
	// A pull leaves a long record to one that is further on with it. If that asks another neighbour, it does so for yielding,
	// and for slowestPart more with each part that has come.
	yielding, slowestPart = 5 * time.Second, 50 * time.Millisecond
)

type purpose uint8

const (
	forNews purpose = iota
	forComparing
	forGreeting
	forNeed
)

// pull fetches from one neighbour the records of one scope that the member lacks.
type pull struct {
	from    *mesh.Peer
	purpose purpose
	scope   frame.Scope
	// digest is the neighbour's as a comparison began.
	digest uint64
	// ranges is a stack, of which the last are asked for.
	ranges []span
	wanted []*download
	got    []*record.Record
	// parts holds the IDs of the parts of long Lowers that the neighbour has listed or sent, and that were pending then.
	parts []record.ID
	// bytes counts those of wanted and got.
	bytes            int
	heardAt, fruitAt mono.Time
	ended            bool
}

// span is a range that has yet to be listed. It is asked for again at due.
type span struct {
	frame.AskRange
	due mono.Time
}

// download is a record that has yet to come whole. Until its first part gives its size, it has one part.
type download struct {
	id  record.ID
	raw []byte
	// due holds when each part is asked for again, or mono.Never once it has come.
	due  []mono.Time
	came int
	// long is true once it is known to have more than fewParts. Its first part came at beganAt.
	long    bool
	beganAt mono.Time
	// parsed is the record, once any pull has it.
	parsed *record.Record
}

func (e *Exchange) begin(now mono.Time, from *mesh.Peer, why purpose) *pull {
	j := &pull{from: from, purpose: why, heardAt: now, fruitAt: now}
	e.pulls, e.due = append(e.pulls, j), now
	return j
}

func (e *Exchange) list(j *pull, scope frame.Scope) *pull {
	j.scope = scope
	e.listRange(j, 0, 0)
	return j
}

func (e *Exchange) listRange(j *pull, depth int, prefix uint64) {
	e.tag++
	j.ranges = append(j.ranges, span{frame.AskRange{Tag: e.tag, Depth: depth, Prefix: prefix, Scope: j.scope}, mono.LongAgo})
}

func (j *pull) want(e *Exchange, ids []record.ID) {
	for _, id := range ids {
		j.notePart(e, id)
		if !e.has(id) && j.find(id) == nil {
			j.wanted = append(j.wanted, &download{id: id, due: []mono.Time{mono.LongAgo}})
		}
	}
}

func (j *pull) notePart(e *Exchange, id record.ID) {
	if e.isPending(id) && !slices.Contains(j.parts, id) {
		j.parts = append(j.parts, id)
	}
}

func (j *pull) find(id record.ID) *download {
	if at := slices.IndexFunc(j.wanted, func(d *download) bool { return d.id == id }); at >= 0 {
		return j.wanted[at]
	}
	return nil
}

func (e *Exchange) pulling(id record.ID) bool {
	return slices.ContainsFunc(e.pulls, func(j *pull) bool { return j.find(id) != nil })
}

func (e *Exchange) receiveListing(now mono.Time, from *mesh.Peer, f frame.Listing) {
	for _, j := range e.pulls {
		at := slices.IndexFunc(j.ranges, func(s span) bool { return s.Tag == f.Tag })
		if j.from != from || at < 0 {
			continue
		}
		asked := j.ranges[at]
		j.ranges, j.heardAt, e.due = slices.Delete(j.ranges, at, at+1), now, now
		if j.want(e, f.IDs); len(f.Digests) == 0 || asked.Depth == frame.MaxDepth {
			return
		}
		own := e.inScope(j.scope)
		for digit, digest := range f.Digests {
			if prefix := asked.Prefix<<4 | uint64(digit); digest != digestOf(nil) && digest != digestOf(inRange(own, asked.Depth+1, prefix)) {
				e.listRange(j, asked.Depth+1, prefix)
			}
		}
		return
	}
}

// downloads reports whether a pull is putting a record together from a neighbour's parts.
func (e *Exchange) downloads(from *mesh.Peer, id record.ID) bool {
	return slices.ContainsFunc(e.pulls, func(j *pull) bool {
		if j.from != from || j.ended {
			return false
		}
		d := j.find(id)
		return d != nil && d.raw != nil
	})
}

// receivePart gives a part of a long record to only one of a neighbour's pulls. Parts from different neighbours are never
// mixed, or a banned key could spoil the download of its ban.
func (e *Exchange) receivePart(now mono.Time, from *mesh.Peer, f frame.Part) {
	taken := f.Size > fewParts*frame.PartLen && e.downloads(from, f.ID)
	for _, j := range e.pulls {
		if j.from != from {
			continue
		}
		d := j.find(f.ID)
		if d == nil {
			continue
		}
		if d.long = f.Size > fewParts*frame.PartLen; d.long && d.raw == nil && taken {
			j.heardAt = now
		} else if d.raw == nil && j.bytes < heldBytes {
			d.beganAt, taken = now, true
			d.raw, d.due = make([]byte, f.Size), slices.Repeat([]mono.Time{mono.LongAgo}, (f.Size+frame.PartLen-1)/frame.PartLen)
			j.bytes += f.Size
		}
		if len(d.raw) == f.Size && d.due[f.Index] != mono.Never {
			copy(d.raw[f.Index*frame.PartLen:], f.Data)
			d.due[f.Index], d.came, j.heardAt, e.due = mono.Never, d.came+1, now, now
			d.putOff(f.Index, now.Add(retryPause(from, 0)))
		}
	}
}

// putOff gives the parts that were asked for after one more time, since they are most likely queued behind it.
func (d *download) putOff(after int, until mono.Time) {
	for i := after + 1; i < len(d.due) && d.due[i] != mono.LongAgo; i++ {
		d.due[i] = max(d.due[i], until)
	}
}

// advance takes what has come whole, and asks for more or ends the pull.
func (e *Exchange) advance(now mono.Time, j *pull) {
	for _, d := range j.wanted {
		if d.came == len(d.due) && d.parsed == nil {
			e.parse(now, d)
		}
	}
	j.wanted = slices.DeleteFunc(j.wanted, func(d *download) bool {
		if d.came < len(d.due) && d.parsed == nil && !e.has(d.id) {
			return false
		}
		j.notePart(e, d.id)
		if j.bytes -= len(d.raw); d.parsed != nil {
			j.got, j.bytes = append(j.got, d.parsed), j.bytes+len(d.parsed.Raw)
		}
		return true
	})
	whole := len(j.ranges)+len(j.wanted) == 0
	j.ended = whole || e.reached(now, j.heardAt.Add(silence+4*j.from.Timeout()))
	if whole || j.bytes >= heldBytes || j.purpose <= forComparing && (j.ended || len(j.got) >= heldRecords) {
		e.handOver(now, j)
	}
	if j.ended {
		e.finish(now, j, whole)
		return
	}
	e.askRanges(now, j)
	e.askParts(now, j)
}

// parse takes a download that has all its parts. A long one serves every pull that wants the record.
func (e *Exchange) parse(now mono.Time, d *download) {
	r, err := record.Parse(e.Channel, d.raw)
	if err != nil || r.ID != d.id {
		return
	}
	d.parsed = r
	for i := 0; d.long && i < len(e.pulls); i++ {
		if same := e.pulls[i].find(d.id); same != nil {
			same.parsed, e.due = r, now
		}
	}
}

func (e *Exchange) askRanges(now mono.Time, j *pull) {
	if len(j.wanted) >= 2*partWindow {
		return
	}
	for i := max(0, len(j.ranges)-rangeWindow); i < len(j.ranges); i++ {
		if s := &j.ranges[i]; e.reached(now, s.due) {
			e.send(now, j.from, pace.Control, s.Append(nil))
			if s.due = e.retryAt(now, j); j.purpose == forNeed {
				s.due = now.Add(max(j.from.RTT()/2, leastHaste) + now.Sub(j.heardAt)/4)
				e.due = min(e.due, s.due)
			}
		}
	}
}

// askParts asks once half of the window is free or overdue, so that a long pull takes few requests.
func (e *Exchange) askParts(now mono.Time, j *pull) {
	var names frame.AskParts
	out := 0
	for _, d := range j.wanted {
		if e.yields(now, j, d) {
			continue
		}
		for i := 0; i < len(d.due) && out+len(names) < partWindow; i++ {
			if e.reached(now, d.due[i]) {
				names = append(names, frame.PartName{ID: d.id, Index: i})
			} else if d.due[i] != mono.Never {
				out++
			}
		}
	}
	if len(names) == 0 || out > partWindow/2 {
		return
	}
	for _, name := range names {
		j.find(name.ID).due[name.Index] = e.retryAt(now, j)
	}
	for some := range slices.Chunk(names, frame.MaxRecordIDs) {
		e.send(now, j.from, pace.Control, some.Append(nil))
	}
}

func (e *Exchange) retryAt(now mono.Time, j *pull) mono.Time {
	at := now.Add(retryPause(j.from, 0) + now.Sub(j.heardAt)/2)
	e.due = min(e.due, at)
	return at
}

func (e *Exchange) yields(now mono.Time, j *pull, d *download) bool {
	if !d.long {
		return false
	}
	earlier := true
	if !slices.ContainsFunc(e.pulls, func(other *pull) bool {
		if earlier = earlier && other != j; other.from == j.from {
			return false
		}
		theirs := other.find(d.id)
		return theirs != nil && theirs.raw != nil && (theirs.came > d.came || theirs.came == d.came && earlier) &&
			now.Sub(other.heardAt) < retryPause(other.from, 2) && now.Sub(theirs.beganAt) < yielding+time.Duration(theirs.came)*slowestPart
	}) {
		return d.raw == nil && e.downloads(j.from, d.id)
	}
	j.heardAt = now
	e.retryAt(now, j)
	return true
}

// handOver offers the member a pull's records, each after its grant.
func (e *Exchange) handOver(now mono.Time, j *pull) {
	slices.SortStableFunc(j.got, func(a, b *record.Record) int { return cmp.Compare(a.Tier(), b.Tier()) })
	var added []*record.Record
	for _, r := range j.got {
		j.bytes -= len(r.Raw)
		added = append(added, e.take(r, j.purpose == forNeed && e.answersNeed(j.scope, r))...)
		j.notePart(e, r.ID)
	}
	if j.got = nil; len(added) > 0 {
		fanout := 0 // what a comparison or a message has brought is old news to most
		if j.purpose == forNews || j.purpose == forGreeting {
			fanout = joinFanout
		}
		j.fruitAt = now
		e.added(now, added, fanout)
	}
}

func (e *Exchange) finish(now mono.Time, j *pull, whole bool) {
	l := e.links.At(j.from)
	if j.purpose == forComparing && j.scope.Kind == frame.ScopeKind(record.OfJoins) {
		e.joinsAt = now.Add(joinsPause)
	}
	switch parts := e.pendingAmong(j.parts); {
	case j.purpose == forComparing && whole && len(parts) > 0 && !l.offeredPart:
		l.offeredPart = true // the neighbour may have got all parts while it was listing, so it is compared with again
	case j.purpose == forComparing && whole:
		l.compared[j.scope.Kind], l.offeredPart = j.digest, false
		if taken := e.release(parts); len(taken) > 0 {
			e.added(now, taken, 0)
		}
	case j.purpose == forGreeting && whole && j.scope.About == j.from.Key:
		e.shun(j.from)
	case (j.purpose == forComparing || j.purpose == forGreeting) && !whole:
		clear(l.greeted[:])
		l.compareAt = now.Add(silence)
	}
}
