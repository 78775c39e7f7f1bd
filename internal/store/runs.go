package store

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

// A run is the records that were appended between one Open and the next. Their chains all start with the run's
// random tag, which a position therefore shows. The tags of what was trimmed are kept, so a position from another
// log is stale even once this log has been trimmed past its index.

// nextChain returns the chain of a record that is appended in this run.
func (s *Store) nextChain(before uint64, id wire.ID) uint64 {
	return framed.Mix(s.options.Salt, 0)<<past.TagBits | framed.Mix(before^s.options.Salt, id.Prefix())>>past.TagBits
}

// appendRuns appends the runs of the first records of g, which found describes. Tag zero stands for records that
// damage has taken.
func appendRuns(runs []past.Run, g *logfile.Summary, found *scanResult, records int) []past.Run {
	next := g.Start.Last.Index + 1
	for n := range min(records, len(found.table.Records)) {
		p := found.table.Place(n, g.Start.Last.Index)
		if p.Through > p.After && (len(runs) == 0 || runs[len(runs)-1].Tag != past.TagOfChain(p.Chain)) {
			runs = append(runs, past.Run{First: p.After + 1, Tag: past.TagOfChain(p.Chain)})
		}
		next = p.Through + 1
	}
	if !found.whole {
		runs = append(runs, past.Run{First: next})
	}
	return runs
}

// checkEarlier returns the error for a position under the first: it is stale if this log has certainly never had it.
func (s *Store) checkEarlier(p Position) error {
	if s.past.NeverHad(p) {
		return ErrStalePosition
	}
	return &TrimmedError{s.First()}
}
