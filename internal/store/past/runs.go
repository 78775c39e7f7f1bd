package past

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/smallfile"
)

const (
	RunsName = "runs"
	// maxRuns bounds the runs that are kept, at 16 KB of file. A position from before them counts as trimmed.
	maxRuns = 1024
	TagBits = 32
	// lostTag stands for the runs of a damaged file.
	lostTag = 1
)

type Run struct {
	// First is the index of its first entry.
	First uint64
	Tag   uint32
}

func (r Run) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(b, r.First), r.Tag)
}

func readRun(r *wire.Reader) Run { return Run{r.Uvarint(), r.Uint32()} }

func TagOfChain(chain uint64) uint32 { return uint32(chain >> TagBits) }

// readRuns returns none if the file is absent. For one that is damaged or cannot be read it returns a run that matches no
// position, since an app that takes a position for stale only reads again.
func readRuns(d framed.Dir, names []string) (runs []Run) {
	if !slices.Contains(names, RunsName) {
		return nil
	}
	data, err := smallfile.Peek(d.FS, d.Join(RunsName))
	if err != nil {
		return []Run{{Tag: lostTag}}
	}
	for r := wire.NewReader(data); r.Len() > 0; {
		runs = append(runs, readRun(&r))
	}
	return runs
}

// WriteRuns adds the runs of records that are about to be trimmed, given in the order of the log.
func (p *Past) WriteRuns(d framed.Dir, trimmed []Run) error {
	runs := withRuns(p.Runs, trimmed)
	if slices.Equal(runs, p.Runs) {
		return nil
	}
	p.Runs = runs[max(0, len(runs)-maxRuns):]
	return smallfile.Write(d.FS, d.Join(RunsName), AppendRunsFile(nil, p.Runs))
}

func AppendRunsFile(b []byte, runs []Run) []byte {
	for _, r := range runs {
		b = r.append(b)
	}
	return b
}

// withRuns returns the known runs, and from the first of the later ones on, those.
func withRuns(known, later []Run) []Run {
	if len(later) == 0 {
		return known
	}
	runs := slices.Concat(known[:runsBefore(known, later[0].First)], later)
	return slices.CompactFunc(runs, func(a, b Run) bool { return a.Tag == b.Tag })
}

// runsBefore counts the runs that begin before an index.
func runsBefore(runs []Run, index uint64) int {
	count, _ := slices.BinarySearchFunc(runs, index, func(r Run, index uint64) int { return cmp.Compare(r.First, index) })
	return count
}

// NeverHad reports whether a position under the log's start is certainly another log's.
func (p *Past) NeverHad(at logfile.Position) bool {
	runs := withRuns(p.Runs, p.Stubs.Runs)
	count := runsBefore(runs, at.Index+1)
	return count > 0 && runs[count-1].Tag != 0 && runs[count-1].Tag != TagOfChain(at.Chain())
}
