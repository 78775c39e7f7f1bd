package store

import (
	"cmp"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// segment is one log file. It is active while it takes appends, closed once another does, and sealed
// once it has an index and the manifest lists it.
type segment struct {
	logfile.Summary
	table *logfile.Table // nil if the index serves instead
	log   framed.Tail    // open until the segment is closed and durable
	// logName is that of the log's file, once a commit has needed it.
	logName string
	// heads holds the heads at its end, from its closing until a later segment is sealed.
	heads []wire.ID
	// lost is true if neither its index nor its log says what it holds.
	lost bool
	// unmendable is true if a trim has found damage in its log that no fetch will mend.
	unmendable bool
}

func newSegment(number uint64, start logfile.State) *segment {
	return &segment{
		Summary: logfile.Summary{Number: number, Start: start, End: start, Low: math.MaxUint64, LowBundle: math.MaxUint64},
		table:   new(logfile.Table),
	}
}

func (s *Store) files() framed.Dir { return framed.Dir{FS: s.fs, Path: s.dir} }

func (s *Store) path(name string) string { return s.files().Join(name) }

func (s *Store) name(number uint64, suffix string) string { return s.files().Numbered(number, suffix) }

func (s *Store) logNameOf(g *segment) string {
	if g.logName == "" {
		g.logName = s.name(g.Number, logfile.LogSuffix)
	}
	return g.logName
}

// rank returns the place in segments of the one with that number.
func (s *Store) rank(number uint64) int { return int(number - s.segments[0].Number) }

func (s *Store) active() *segment { return s.segments[len(s.segments)-1] }

// add notes a record that is in the log file. b is nil if its body is damaged.
func (g *segment) add(h *logfile.RecordHead, body framed.Extent, b *wire.Bundle) {
	g.End = g.End.After(h)
	r := logfile.Record{Skips: h.Skips, Bundle: b, Chain: h.Chain, Arrived: h.Arrived, Body: body, Entries: uint32(g.End.Last.Index - g.Start.Last.Index)}
	if b != nil {
		r.Contents = b.Contents
	} else {
		r.Contents = &wire.Contents{ID: h.ID, Low: h.ID.Height}
	}
	if !h.Solo {
		g.Messages += h.Entries
		if b == nil && h.Entries > 0 {
			g.table.Opaque, g.Low = append(g.table.Opaque, uint16(g.Records)), 0
		}
	}
	if g.Posts += h.Posts.Count; b == nil && h.Posts.Count > 0 {
		if g.table.Hinted == nil {
			g.table.Hinted = map[int]logfile.PostHints{}
		}
		g.table.Hinted[g.Records] = h.Posts
	}
	if h.Arrived != 0 {
		g.Newest = logfile.MilliOf(h.Arrived) / 1000
		g.Oldest = cmp.Or(g.Oldest, g.Newest)
	}
	g.table.Add(r)
	g.Records, g.Size, g.Arrived = g.Records+1, body.End(), h.Arrived
	g.Low, g.LowBundle, g.High = min(g.Low, r.Contents.Low), min(g.LowBundle, h.ID.Height), max(g.High, h.ID.Height)
}

// rotate closes the active segment. The next one has no file until its first record.
func (s *Store) rotate() error {
	if s.lost { // sealed short, the segment would hide the whole records after its damage
		return errLost
	}
	g := s.active()
	// Rolled-back records left at the end of g would hide the next segment from Open, so their removal
	// must be durable first.
	if err := g.log.Truncate(); err != nil {
		return err
	}
	g.heads = slices.Clone(s.heads)
	s.segments = append(s.segments, newSegment(g.Number+1, g.End))
	s.maintenanceDue = true
	return nil
}

// The methods below answer from a segment's table or its index, whichever it has. If the index is bad
// they build a table from the log and ask that.

func (s *Store) findIn(g *segment, k *wire.ID) (int, bool, error) {
	if g.table == nil {
		n, found, err := s.index(g).Find(k)
		if err == nil {
			return n, found, nil
		}
		if err := s.rebuild(g); err != nil {
			return 0, false, err
		}
	}
	n, found := g.table.Find(k)
	if !found && g.table.Hides(k.Height) {
		return 0, false, errUnsure
	}
	return n, found, nil
}

func (s *Store) place(g *segment, n int) (logfile.Place, error) {
	if g.table == nil {
		p, err := s.index(g).Place(n)
		if err == nil {
			return p, nil
		}
		if err := s.rebuild(g); err != nil {
			return logfile.Place{}, err
		}
	}
	return g.table.Place(n, g.Start.Last.Index), nil
}

// arrival returns when a record was appended, or the zero time if it does not say.
func (s *Store) arrival(g *segment, n int) (arrived int64, err error) {
	if g.table == nil {
		if arrived, err = s.index(g).Arrival(n); err != nil {
			err = s.rebuild(g)
		}
	}
	if g.table != nil {
		return g.table.Records[n].Arrived, nil
	}
	return arrived, err
}

// walk calls visit with the ID of each bundle from k on, in ascending order, until it returns false.
// It may start again after a bad index.
func (s *Store) walk(g *segment, k *wire.ID, visit func(wire.ID) bool) error {
	if g.table == nil {
		if s.index(g).Walk(k, visit) == nil {
			return nil
		}
		if err := s.rebuild(g); err != nil {
			return err
		}
	}
	for rank := g.table.Rank(k); rank < g.Records && visit(g.table.At(rank).ID); {
		rank++
	}
	return nil
}

func (s *Store) index(g *segment) *logfile.Index {
	return &logfile.Index{Reader: s.pagesOf(g.IndexFile()), Segment: &g.Summary}
}
