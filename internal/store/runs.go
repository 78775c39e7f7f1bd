package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A run is the records that were appended between one Open and the next. Their chains all start with the run's
// random tag, which a position therefore shows. The tags of what was trimmed are kept, so a position from another
// log is stale even once this log has been trimmed past its index.

const (
	runsName = "runs"
	// maxRuns bounds the runs that are kept, at 16 KB of file. A position from before them counts as trimmed.
	maxRuns = 1024
	tagBits = 32
	// lostTag stands for the runs of a damaged file.
	lostTag = 1
)

type run struct {
	// first is the index of its first entry.
	first uint64
	tag   uint32
}

func (r run) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(b, r.first), r.tag)
}

func readRun(r *wire.Reader) run { return run{r.Uvarint(), r.Uint32()} }

func tagOfChain(chain uint64) uint32 { return uint32(chain >> tagBits) }

// nextChain returns the chain of a record that is appended in this run.
func (s *Store) nextChain(before uint64, id wire.ID) uint64 {
	return mix(s.options.Salt, 0)<<tagBits | mix(before^s.options.Salt, id.Prefix())>>tagBits
}

// readRuns returns none if the file is absent. For one that is damaged or cannot be read it returns a run that matches no
// position, since an app that takes a position for stale only reads again.
func (s *Store) readRuns(names []string) (runs []run) {
	if !slices.Contains(names, runsName) {
		return nil
	}
	data, err := PeekFile(s.fs, s.path(runsName))
	if err != nil {
		return []run{{tag: lostTag}}
	}
	for r := wire.NewReader(data); r.Len() > 0; {
		runs = append(runs, readRun(&r))
	}
	return runs
}

// writeRuns adds to next the runs of records that are about to be trimmed, given in the order of the log.
func (s *Store) writeRuns(next *past, trimmed []run) error {
	runs := withRuns(next.runs, trimmed)
	if slices.Equal(runs, next.runs) {
		return nil
	}
	next.runs = runs[max(0, len(runs)-maxRuns):]
	return WriteFile(s.fs, s.path(runsName), appendRunsFile(nil, next.runs))
}

func appendRunsFile(b []byte, runs []run) []byte {
	for _, r := range runs {
		b = r.append(b)
	}
	return b
}

// withRuns returns the known runs, and from the first of the later ones on, those.
func withRuns(known, later []run) []run {
	if len(later) == 0 {
		return known
	}
	runs := slices.Concat(known[:runsBefore(known, later[0].first)], later)
	return slices.CompactFunc(runs, func(a, b run) bool { return a.tag == b.tag })
}

// runsBefore counts the runs that begin before an index.
func runsBefore(runs []run, index uint64) int {
	count, _ := slices.BinarySearchFunc(runs, index, func(r run, index uint64) int { return cmp.Compare(r.first, index) })
	return count
}

// appendRuns appends the runs of the first records of g, which found describes. Tag zero stands for records that
// damage has taken.
func appendRuns(runs []run, g *summary, found *scanResult, records int) []run {
	next := g.start.last.Index + 1
	for n := range min(records, len(found.table.records)) {
		p := found.table.place(n, g.start.last.Index)
		if p.through > p.after && (len(runs) == 0 || runs[len(runs)-1].tag != tagOfChain(p.chain)) {
			runs = append(runs, run{p.after + 1, tagOfChain(p.chain)})
		}
		next = p.through + 1
	}
	if !found.whole {
		runs = append(runs, run{first: next})
	}
	return runs
}

// checkEarlier returns the error for a position under the first: it is stale if this log has certainly never had it.
func (s *Store) checkEarlier(p Position) error {
	runs := withRuns(s.past.runs, s.past.stubs.runs)
	if count := runsBefore(runs, p.Index+1); count > 0 && runs[count-1].tag != 0 && runs[count-1].tag != tagOfChain(p.chain()) {
		return ErrStalePosition
	}
	return &TrimmedError{s.First()}
}
