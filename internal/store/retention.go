package store

import (
	"math"
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/remnant"
)

const (
	// minSegmentBytes keeps a tiny limit from spending more on indexes and syncs than on records.
	minSegmentBytes = 8 << 10
	// Under an age limit a segment closes at one part in agedShare of the log, or at agedSegmentBytes if that is more.
	// The reserve covers the copy of a segment, and would otherwise take half of a small disk that a burst has filled.
	agedShare, agedSegmentBytes = 16, 128 << 10
	// trimBytes is how much log one commit trims, if it has the choice. Parsing that takes about 40 ms.
	trimBytes = 4 << 20
)

// Limits says how much of the log to keep, and what must stay even beyond that.
type Limits struct {
	// Bytes bounds the logs and indexes, and Age the time since an entry arrived. Zero is no limit.
	Bytes int64
	Age   time.Duration
	// Expired is the index up to which entries are over that age, whatever their dates say.
	Expired uint64
	// UpTo is the index of the last entry that may go.
	UpTo uint64
	// Keep names bundles or messages that must stay, with all that follows them in the log.
	Keep []wire.ID
	// Proven is the index up to which other members have the log. Past it, this node's packed bundles, what
	// they cite, and its unconfirmed messages stay.
	Proven uint64
	// Beside, unless zero, is the room for the keys and the record of what was trimmed. Keys of trimmed messages go to meet it.
	Beside int64
}

// retention is a store's limits, and what it has learnt in applying them.
type retention struct {
	limits Limits
	// trimmedUntil is the uptime by which all trimmed entries had arrived, and skippedAt that of the last skip. Open sets both to its own.
	trimmedUntil, skippedAt time.Duration
	// unproven is the last index of the oldest segment that was found to hold something that must stay until it is proven.
	unproven uint64
	// packed holds this node's unproven bundles, and citedBy is the last index of one whose cites have held up a trim.
	packed  map[wire.ID]packed
	citedBy uint64
	// lastLedger is the greatest number that a ledger may have been given, even by a trim that then failed.
	lastLedger uint64
	// sideHeights holds what the last trim has left in each remnant and shelved file, so that most trims read none.
	sideHeights map[string]remnant.Heights
	// noRoom is true if the last commit that borrowed the reserve has found the disk full all the same.
	noRoom bool
	// unwritten holds the stubs that the next commit writes.
	unwritten []past.StubFile
}

// Retain sets the limits that the following commits apply, oldest records first. A commit raises the floor
// above what it removes, and keeps the IDs and the chains' heights. Size alone never takes the newest entry.
// Retain may leave the store Dirty. Call it after each commit, and now and then for age.
func (s *Store) Retain(l Limits) error {
	l.Age = min(l.Age, math.MaxInt64/2) // 146 years, so that twice the limit is a duration too
	s.retention.limits, s.segmentBytes = l, logfile.SegmentBytes
	if err := s.clock.Look((*datedLog)(s)); err != nil {
		return err
	}
	total := s.sealedBytes()
	if l.Bytes > 0 {
		// While trimming is held up, segments grow with the log, so that lookups have few of them to search.
		s.segmentBytes = max(minSegmentBytes, min(logfile.SegmentBytes, max(l.Bytes, total)/past.TrimSteps))
	}
	if l.Age > 0 {
		s.segmentBytes = min(s.segmentBytes, max(agedSegmentBytes, total/agedShare))
	}
	// Only sealed segments are trimmed, so one that has its share of a limit must close even if nothing follows.
	g := s.active()
	large := l.Bytes > 0 && total > l.Bytes && g.Size >= s.segmentBytes
	if g.Records > 0 && (large || s.knownExpired(g) > 0 || l.Age > 0 && s.clock.Now()-g.Oldest > int64((l.Age/past.TrimSteps).Seconds())) {
		if err := s.rotate(); err != nil {
			return err
		}
	}
	_ = s.holdRoom() // the next record finds the disk full
	if s.frozen == 0 && s.commit.keys == nil {
		s.expireKeys()
	}
	s.noteTrimDue()
	return nil
}

// NeedsProof reports whether trimming waits for Limits.Proven to pass something that this node published.
func (s *Store) NeedsProof() bool {
	return max(s.retention.unproven, s.retention.citedBy) > s.retention.limits.Proven
}

// AwaitsReader reports whether a limit would take more of the oldest segment than Limits.UpTo allows.
func (s *Store) AwaitsReader() bool {
	g := s.segments[0]
	return s.sealed > 0 && s.unread.err == nil && g.End.Last.Index > s.retention.limits.UpTo && max(s.overSize(g, s.sealedBytes()), s.overAge(g)) > 0
}

// noteTrimDue asks for a commit if there is something to trim. A failing disk is left to the probe's commits.
func (s *Store) noteTrimDue() {
	if s.fault == nil && s.commit.trim == nil && (s.outboxHoldsTrimmed() || s.planTrim() != nil) {
		s.maintenanceDue = true
	}
}

// sealedBytes returns the room that the log takes once all of it is sealed.
func (s *Store) sealedBytes() (total int64) {
	for _, g := range s.segments {
		if g.Records > 0 {
			total += g.Bytes()
		}
	}
	return total
}

// expired reports whether there is an age limit, and a date is more than age ago.
func (s *Store) expired(date int64, age time.Duration) bool {
	return s.retention.limits.Age > 0 && s.clock.Age(date, s.retention.limits.Age) > int64(age.Seconds())
}

// planTrim returns the next step towards the limits, or nil: some whole segments, or the front of the oldest.
func (s *Store) planTrim() *trimJob {
	l := &s.retention.limits
	if l.Bytes == 0 && l.Age == 0 || s.frozen > 0 || len(s.retention.unwritten) > 0 { // a backup may be reading the files
		return nil
	}
	job := &trimJob{proven: l.Proven, room: l.ledgerRoom()}
	if s.retention.noRoom && s.starved() {
		job.targets = s.trimTargets(true)
	}
	if job.inPlace = len(job.targets) > 0; !job.inPlace {
		job.targets = s.trimTargets(false)
	}
	if len(job.targets) == 0 || s.unread.err != nil { // a lookup of what must stay may have failed
		return nil
	}
	return job
}

// trimTargets returns what one commit can trim. In place that is whole segments, sealed or only closed.
func (s *Store) trimTargets(inPlace bool) (targets []trimTarget) {
	candidates := s.sealed
	if inPlace {
		candidates = s.rank(s.durable.Number)
	}
	total, read, room := s.sealedBytes(), int64(0), s.roomToTrim(s.segments[0])
	for i, g := range s.segments[:candidates] {
		v := s.trimTarget(g, total)
		if inPlace {
			v.heads, v.forced = g.heads, false // a stub has no place for what damage hides
		}
		room -= roomForIDs(&g.Summary) // a full disk has only the reserve for them
		if v.records == 0 || v.records < g.Records && (i > 0 || inPlace) || read >= trimBytes || room < 0 && s.starved() && !inPlace {
			break
		}
		if targets = append(targets, v); v.records < g.Records {
			break
		}
		total, read = total-g.Bytes(), read+g.Size
	}
	return targets
}

// trimTarget works out what to trim of g, if g and the segments after it take total bytes.
func (s *Store) trimTarget(g *segment, total int64) trimTarget {
	l := &s.retention.limits
	v := trimTarget{segment: g, summary: g.Summary, records: max(s.overSize(g, total), s.overAge(g), s.knownExpired(g))}
	if v.records == 0 {
		return trimTarget{}
	}
	v.records = s.uncited(g, min(v.records, s.released(g)))
	if v.records < g.Records {
		// A segment of ordinary size is not worth copying: it waits until all of it may go. But expired text does not
		// wait for what holds the rest, since that takes a neighbour.
		worthCopying := s.oversized(g) || s.overlong(g) || s.expired(g.Newest, l.Age) || s.knownExpired(g) > 0
		if !worthCopying || g.unmendable {
			return trimTarget{}
		}
		v.records = s.lastWithEntry(g, v.records)
	}
	// A damaged record's authors are unknown, so the cut cannot cover it. Its segment therefore
	// waits to be mended, until the log is twice over a limit and all of the segment is due.
	overdue := l.Bytes > 0 && total/2 >= l.Bytes || s.expired(g.Newest, 2*l.Age)
	v.forced = v.records == g.Records && (overdue || g.unmendable)
	if s.damagedIn(g) && !v.forced {
		return trimTarget{}
	}
	return v
}

// oversized reports whether g is too large a part of the byte limit to go whole. It was written under another.
func (s *Store) oversized(g *segment) bool {
	limit := s.retention.limits.Bytes
	return limit > 0 && g.Bytes() > 2*limit/past.TrimSteps && g.Size > 2*minSegmentBytes
}

// overlong is oversized for the age limit.
func (s *Store) overlong(g *segment) bool {
	age := s.retention.limits.Age
	return s.expired(g.Oldest, age+2*age/past.TrimSteps) && !s.expired(g.Newest, age)
}

// overSize returns how many of g's records the byte limit takes.
func (s *Store) overSize(g *segment, total int64) int {
	limit := s.retention.limits.Bytes
	if limit == 0 || total <= limit {
		return 0
	}
	// room is what g may keep for the log to end up one step under the limit.
	newest, step := total == g.Bytes(), limit/past.TrimSteps
	room := limit - step - (total - g.Bytes())
	if !s.oversized(g) || room < step {
		if newest {
			return 0
		}
		return g.Records
	}
	from := g.Size - room*g.Size/g.Bytes()
	count := s.firstRecord(g, func(p logfile.Place) bool { return int64(p.Body.Offset) >= from })
	if newest {
		return min(count, s.firstRecord(g, func(p logfile.Place) bool { return p.Through == g.End.Last.Index }))
	}
	return count
}

// overAge returns how many of g's records the age limit takes.
func (s *Store) overAge(g *segment) int {
	age := s.retention.limits.Age
	if s.expired(g.Newest, age) {
		return g.Records
	}
	if !s.overlong(g) {
		return 0
	}
	// The manifest has no date for a segment's first record, so it is zero, and looks overlong, until now.
	dates := s.dates(g)
	if g.Oldest = dates[0]; !s.overlong(g) {
		return 0
	}
	return sort.Search(len(dates), func(n int) bool { return !s.expired(dates[n], age) })
}

// knownExpired returns how many of g's records Limits.Expired takes.
func (s *Store) knownExpired(g *segment) int {
	l := &s.retention.limits
	if l.Age == 0 || l.Expired <= g.Start.Last.Index {
		return 0
	}
	return s.firstRecord(g, func(p logfile.Place) bool { return p.Through > l.Expired })
}

// released returns how many of g's records precede all that must stay.
func (s *Store) released(g *segment) int {
	l, count := &s.retention.limits, g.Records
	upTo := l.UpTo
	if unproven := s.retention.unproven; unproven > l.Proven && g.End.Last.Index >= unproven {
		upTo = min(upTo, l.Proven)
	}
	if g.End.Last.Index > upTo {
		count = s.firstRecord(g, func(p logfile.Place) bool { return p.Through > upTo })
	}
	for _, id := range l.Keep {
		if at, _ := s.find(&id); at.segment == g {
			count = min(count, at.record)
		}
	}
	return count
}

// lastWithEntry lowers a count of g's first records until the last of them logs an entry. The head of the next
// record then gives the position at which the log starts.
func (s *Store) lastWithEntry(g *segment, count int) int {
	for ; count > 0; count-- {
		if p, err := s.place(g, count-1); err != nil {
			return 0
		} else if p.Through > p.After {
			break
		}
	}
	return count
}

// firstRecord returns the first of g's records that is, with all after it, as wanted. One that cannot be
// placed counts as wanted, which errs towards keeping.
func (s *Store) firstRecord(g *segment, wanted func(logfile.Place) bool) int {
	return sort.Search(g.Records, func(n int) bool {
		p, err := s.place(g, n)
		return err != nil || wanted(p)
	})
}

// beginTrim returns the commit's trimming, or nil.
func (s *Store) beginTrim() *trimJob {
	job := s.planTrim()
	if job == nil {
		return nil
	}
	r := &s.retention
	job.ledger = max(r.lastLedger, s.past.LastLedger()) + 1
	r.lastLedger = job.ledger + past.TrimSteps - 1
	job.unconfirmedFrom = math.MaxUint64
	for _, b := range s.outbox.Bundles {
		job.unconfirmedFrom = min(job.unconfirmedFrom, b.ID.Height)
	}
	job.past, job.sideFiles = s.past, s.sideFiles()
	job.past.Ledgers = slices.Clone(s.past.Ledgers)
	return job
}
