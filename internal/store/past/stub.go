package past

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
	"kestrel.example/skein/internal/store/smallfile"
)

// Freeing the reserve need not give room: ext4 keeps the last blocks for root, and another program may take them at once.
// Then a segment is trimmed in place. What a trim records of it is written over its own log, which is larger. That file,
// the stub, stands in for a ledger and the floor file until the next ordinary trim takes it into them.
//
//  1. A commit reads the segment, and sees that its file can be overwritten. Finish takes the segment out of the store.
//  2. The next commit renames the log, durably, and then overwrites and cuts it. That makes the change.
//
// Open gives a stub that was not written its old name back. If a power loss has torn the write, the log is then damaged.
const (
	StubSuffix = ".stub"
	// MaxLoose bounds the IDs of the stubs, which stay in memory. It is what the ledgers keep at least.
	MaxLoose = MinLedgerBytes / paged.PageSize * (paged.PageRoom / paged.IDSize)
)

// Stub is the record of one trimmed segment.
type Stub struct {
	Number uint64
	// Under is above all that was trimmed before it, and Watermark above the IDs that it leaves out.
	Under, Watermark uint64
	End              logfile.State
	// Heads are those at its end, unless the manifest has later ones.
	Heads  []wire.ID
	Runs   []Run
	Chains cut.Cut
	IDs    []logfile.Listed
}

func (t *Stub) append(b []byte) []byte {
	b = t.End.Append(binary.AppendUvarint(binary.AppendUvarint(b, t.Under), t.Watermark))
	b = binary.AppendUvarint(wire.AppendIDs(b, t.Heads), uint64(len(t.Runs)))
	b = t.Chains.Append(AppendRunsFile(b, t.Runs))
	for i := range t.IDs {
		v := &t.IDs[i]
		if b = append(wire.AppendID(b, v.ID), framed.BoolByte(logfile.IsPost(&v.Post))); logfile.IsPost(&v.Post) {
			b = append(b, v.Post[:]...)
		}
	}
	return b
}

func ParseStub(number uint64, data []byte) (Stub, bool) {
	r := wire.NewReader(data)
	t := Stub{Number: number, Under: r.Uvarint(), Watermark: r.Uvarint(), End: logfile.ReadState(&r)}
	t.Heads = r.IDs(nil, r.Len())
	for range r.Count(logfile.SegmentRecords) {
		t.Runs = append(t.Runs, readRun(&r))
	}
	for t.Chains = cut.Read(&r); r.Len() > 0; {
		v := logfile.Listed{ID: r.ID()}
		if r.Count(1) == 1 {
			r.Fill(v.Post[:])
		}
		t.IDs = append(t.IDs, v)
	}
	return t, r.Err() == nil
}

// Stubs is what a store's stubs add to its past, besides their cuts.
type Stubs struct {
	Numbers []uint64
	Runs    []Run
	// Loose holds the highest of their IDs, in ascending order.
	Loose []logfile.Listed
	// Heads are those of the last.
	Heads []wire.ID
}

// AddStub takes in a stub. It shares nothing that it changes with the past that p was copied from.
func (p *Past) AddStub(t *Stub) {
	all := &p.Stubs
	all.Numbers, all.Runs, all.Heads = append(slices.Clip(all.Numbers), t.Number), slices.Concat(all.Runs, t.Runs), t.Heads
	var watermark uint64
	all.Loose, watermark = Highest(slices.Concat(all.Loose, t.IDs), MaxLoose)
	p.Floor, p.Watermark = max(p.Floor, t.End.Top+1), max(p.Watermark, t.Watermark, watermark)
	p.merge(t.Chains)
}

// StubFile is a stub that a commit has yet to write.
type StubFile struct {
	Number  uint64
	Content []byte
}

func (t *Stub) File() StubFile { return StubFile{t.Number, smallfile.AppendCopy(nil, t.append(nil))} }
