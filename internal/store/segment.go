package store

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// The log is cut into segments. Open scans the last one and lookups keep it in memory, so these limits
// bound both: about 30 ms and 2 MB.
const (
	segmentBytes   = 8 << 20
	segmentRecords = 8192
)

const (
	logSuffix   = ".log"
	indexSuffix = ".idx"
)

// summary is what the manifest says of a segment.
type summary struct {
	number     uint64
	start, end state
	size       int64 // of the log file
	records    int
	messages   int // entries that came in packed bundles
	posts      int // entries that have a tag
	// No bundle is outside [lowBundle, high], and no message outside [low, high].
	low, lowBundle, high uint64
	// oldest and newest date its first and last records, in Unix seconds by the wall clock as it is set now.
	// The manifest leaves out oldest, which is then zero until it is needed.
	oldest, newest int64
	// arrived is its last record's time of arrival, in milliseconds. The manifest leaves it out.
	arrived int64
}

// full reports whether g has all the records or entries that it may. Damage can truncate the last segment
// but not a sealed one, so a long log keeps at most about half of its entries in the last.
func (g *summary) full() bool {
	before := g.start.last.Index
	return g.records >= segmentRecords || g.end.last.Index-before >= max(segmentRecords, before)
}

// segment is one log file. It is active while it takes appends, closed once another does, and sealed
// once it has an index and the manifest lists it.
type segment struct {
	summary
	table *table // nil if the index serves instead
	log   tail   // open until the segment is closed and durable
	// heads holds the heads at its end, from its closing until a later segment is sealed.
	heads []wire.ID
	// lost is true if neither its index nor its log says what it holds.
	lost bool
	// unmendable is true if a trim has found damage in its log that no fetch will mend.
	unmendable bool
}

func newSegment(number uint64, start state) *segment {
	return &segment{
		summary: summary{number: number, start: start, end: start, low: math.MaxUint64, lowBundle: math.MaxUint64},
		table:   new(table),
	}
}

func (s *Store) path(name string) string { return path.Join(s.dir, name) }

func (s *Store) name(number uint64, suffix string) string {
	return s.path(fmt.Sprintf("%08d%s", number, suffix))
}

// rank returns the place in segments of the one with that number.
func (s *Store) rank(number uint64) int { return int(number - s.segments[0].number) }

func (s *Store) active() *segment { return s.segments[len(s.segments)-1] }

// add notes a record that is in the log file. b is nil if its body is damaged.
func (g *segment) add(h *recordHead, body extent, b *wire.Bundle) {
	g.end = g.end.after(h)
	r := record{skips: h.skips, bundle: b, chain: h.chain, arrived: h.arrived, body: body, entries: uint32(g.end.last.Index - g.start.last.Index)}
	if b != nil {
		r.contents = b.Contents
	} else {
		r.contents = &wire.Contents{ID: h.id, Low: h.id.Height}
	}
	if !h.solo {
		g.messages += h.entries
		if b == nil && h.entries > 0 {
			g.table.opaque, g.low = append(g.table.opaque, uint16(g.records)), 0
		}
	}
	if g.posts += h.posts.count; b == nil && h.posts.count > 0 {
		if g.table.hinted == nil {
			g.table.hinted = map[int]postHints{}
		}
		g.table.hinted[g.records] = h.posts
	}
	if h.arrived != 0 {
		g.newest = milliOf(h.arrived) / 1000
		g.oldest = cmp.Or(g.oldest, g.newest)
	}
	g.table.add(r)
	g.records, g.size, g.arrived = g.records+1, body.end(), h.arrived
	g.low, g.lowBundle, g.high = min(g.low, r.contents.Low), min(g.lowBundle, h.id.Height), max(g.high, h.id.Height)
}

// rotate closes the active segment. The next one has no file until its first record.
func (s *Store) rotate() error {
	if s.lost { // sealed short, the segment would hide the whole records after its damage
		return errLost
	}
	g := s.active()
	// Rolled-back records left at the end of g would hide the next segment from Open, so their removal
	// must be durable first.
	if err := g.log.truncate(); err != nil {
		return err
	}
	g.heads = slices.Clone(s.heads)
	s.segments = append(s.segments, newSegment(g.number+1, g.end))
	s.maintenanceDue = true
	return nil
}

// The methods below answer from a segment's table or its index, whichever it has. If the index is bad
// they build a table from the log and ask that.

func (s *Store) findIn(g *segment, k *wire.ID) (int, bool, error) {
	if g.table == nil {
		n, found, err := s.index(g).find(k)
		if err == nil {
			return n, found, nil
		}
		if err := s.rebuild(g); err != nil {
			return 0, false, err
		}
	}
	n, found := g.table.find(k)
	if !found && g.table.hides(k.Height) {
		return 0, false, errUnsure
	}
	return n, found, nil
}

func (s *Store) place(g *segment, n int) (place, error) {
	if g.table == nil {
		p, err := s.index(g).place(n)
		if err == nil {
			return p, nil
		}
		if err := s.rebuild(g); err != nil {
			return place{}, err
		}
	}
	return g.table.place(n, g.start.last.Index), nil
}

// arrival returns when a record was appended, or the zero time if it does not say.
func (s *Store) arrival(g *segment, n int) (arrived int64, err error) {
	if g.table == nil {
		if arrived, err = s.index(g).arrival(n); err != nil {
			err = s.rebuild(g)
		}
	}
	if g.table != nil {
		return g.table.records[n].arrived, nil
	}
	return arrived, err
}

// timeOf returns the time in an arrival, which is zero in format 1.
func timeOf(arrived int64) time.Time {
	if milliOf(arrived) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliOf(arrived))
}

// walk calls visit with the ID of each bundle from k on, in ascending order, until it returns false.
// It may start again after a bad index.
func (s *Store) walk(g *segment, k *wire.ID, visit func(wire.ID) bool) error {
	if g.table == nil {
		if s.index(g).walk(k, visit) == nil {
			return nil
		}
		if err := s.rebuild(g); err != nil {
			return err
		}
	}
	for rank := g.table.rank(k); rank < g.records && visit(g.table.at(rank).ID); {
		rank++
	}
	return nil
}
