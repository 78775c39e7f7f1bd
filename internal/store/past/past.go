// Package past keeps what a store knows of the history that its log lacks: what it has trimmed, and what it has stopped waiting for.
//
// The files floor and waived are drawn where they are encoded, and forgotten, borrowed and skipped each hold a cut. The others are:
//
//	N.ids   pages of height[8] | hash[20], and then of post[20] | row of its ID[4]
//	runs    { index of its first entry | tag[4] }
//	N.stub  height above all before it | watermark | state after it | count, IDs (heads) | count, runs | cut
//	        | { ID | 0, or 1 and post[20] }
//
// The floor file lists each N.ids as: number | seed | rows + 2^32*posts | least height | greatest height.
package past

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/smallfile"
)

const (
	// FloorName is the small file that holds the past, and says where the log starts.
	FloorName = "floor"
	// ForgottenName is the small file that holds the forgotten cut, but for what the floor file adds.
	ForgottenName = "forgotten"
	// The floor file takes MaxRecent chains, or one in recentShare of all if that is more, before the whole cut is
	// written anew. That balances what each trim writes against how often one writes everything.
	MaxRecent   = 1024
	recentShare = 4
	// maxChainless bounds past.chainless, at about 100 KB in each floor file.
	maxChainless = 2048
)

// The flags in the floor file.
const (
	flagSplit     = 1
	flagChainless = 2
)

// Past is what a store knows of the history that its log does not hold. A change makes a new one.
type Past struct {
	Floor, Watermark uint64
	// Adopted is above all history that damage has taken, or that a folder of format 1 or 2 skipped.
	Adopted uint64
	// Ledgers hold the IDs that were trimmed last, oldest first.
	Ledgers []ledger
	// Chainless holds, in ascending order, the IDs of records that were trimmed while damaged. The cut cannot cover
	// them, since their authors are unknown, so they are kept when the ledgers move on.
	Chainless []wire.ID
	// recent is the part of forgotten that the floor file holds. If split is true, another file has the rest.
	Forgotten, recent cut.Cut
	split             bool
	// First is where the floor file says that the log starts.
	First logfile.Origin
	// Runs and stubs have files of their own.
	Runs  []Run
	Stubs Stubs
}

// Write adds c to the cut, and writes the files with first as the start of the log.
func (p *Past) Write(d framed.Dir, c cut.Cut, first logfile.Origin) error {
	if p.merge(c); p.recent.Len() > max(MaxRecent, p.Forgotten.Len()/recentShare) {
		if err := forgottenFiles.Write(d, p.Forgotten.Append(nil)); err != nil {
			return err
		}
		p.recent, p.split = cut.Cut{}, true
	}
	p.First = first
	return floorFiles.Write(d, p.Append(nil, first))
}

// merge adds c to the cut.
func (p *Past) merge(c cut.Cut) {
	p.Forgotten, p.recent = p.Forgotten.Clone(), p.recent.Clone()
	p.Forgotten.Merge(c)
	p.recent.Merge(c)
}

var floorFiles, forgottenFiles = smallfile.Twins{Name: FloorName, Rank: lastLedgerIn}, smallfile.Twins{Name: ForgottenName, Rank: topOf}

// lastLedgerIn ranks floor files: each trim writes a ledger of a higher number.
func lastLedgerIn(floor []byte) uint64 {
	p, _, _ := Parse(floor)
	return p.LastLedger()
}

// topOf ranks the files of the forgotten cut, which only grows.
func topOf(forgotten []byte) uint64 {
	c, _ := cut.Parse(forgotten)
	return c.Top()
}

// Append encodes the floor file. In format 1 it ends after the origin.
//
//	floor | origin | watermark | adopted | flags[1] | count, chainless IDs if flagged | recent cut | ledgers
func (p *Past) Append(b []byte, first logfile.Origin) []byte {
	b = binary.AppendUvarint(first.Append(binary.AppendUvarint(b, p.Floor)), p.Watermark)
	flags := flagSplit*framed.BoolByte(p.split) | flagChainless*framed.BoolByte(len(p.Chainless) > 0)
	b = append(binary.AppendUvarint(b, p.Adopted), flags)
	if len(p.Chainless) > 0 {
		b = wire.AppendIDs(b, p.Chainless)
	}
	b = p.recent.Append(b)
	for _, l := range p.Ledgers {
		b = l.append(b)
	}
	return b
}

func Parse(data []byte) (p Past, first logfile.Origin, ok bool) {
	r := wire.NewReader(data)
	p.Floor, first = r.Uvarint(), logfile.ReadOrigin(&r)
	if r.Len() == 0 {
		p.Skip(p.Floor)
		p.recent.BlindFormat1(p.Floor)
	} else {
		p.Watermark, p.Adopted = r.Uvarint(), r.Uvarint()
		flags := r.Count(flagSplit | flagChainless)
		if flags&flagChainless != 0 {
			p.Chainless = r.IDs(nil, maxChainless)
		}
		p.split, p.recent = flags&flagSplit != 0, cut.Read(&r)
	}
	for r.Len() > 0 {
		p.Ledgers = append(p.Ledgers, readLedger(&r))
	}
	p.Forgotten = p.recent
	return p, first, r.Err() == nil
}

// Load reads the files, given the names in the folder. It leaves out the stubs.
func Load(d framed.Dir, names []string) (Past, error) {
	data, floorErr := floorFiles.Read(d, names)
	whole, cutErr := forgottenFiles.Read(d, names)
	if err := errors.Join(floorErr, cutErr); err != nil {
		return Past{}, err
	}
	p, first, ok := Parse(data)
	if !ok {
		p, first = Past{}, logfile.Origin{Number: 1}
	}
	switch c, err := cut.Parse(whole); {
	case err == nil:
		if !ok {
			p.Lose(c.Top() + 1)
		}
		c.Merge(p.recent)
		p.Forgotten, p.split = c, true
	case p.split:
		p.split = false
		p.Blind(p.Floor)
	}
	p.First, p.Runs = first, readRuns(d, names)
	return p, nil
}

// Blind makes the cut cover every chain under a height, in place of chains that are no longer known.
func (p *Past) Blind(under uint64) {
	p.Forgotten, p.recent = p.Forgotten.Clone(), p.recent.Clone()
	p.Forgotten.Blind(under)
	p.recent.Blind(under)
}

// AddChainless adds IDs that a ledger has too. Past the bound the lowest give way to a blind height, which takes
// effect as the watermark passes them.
func (p *Past) AddChainless(ids []wire.ID) {
	p.Chainless = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(p.Chainless, ids)), wire.ID.Compare))
	if excess := len(p.Chainless) - maxChainless; excess > 0 {
		p.Blind(p.Chainless[excess-1].Height + 1)
		p.Chainless = p.Chainless[excess:]
	}
}

// Lose notes that nothing is known of some history under a height.
func (p *Past) Lose(under uint64) {
	p.Skip(under)
	p.Blind(under)
}

func (p *Past) Skip(under uint64) {
	p.Floor, p.Watermark, p.Adopted = max(p.Floor, under), max(p.Watermark, under), max(p.Adopted, under)
}

// CutBytes returns about what the cut takes on disk, in both files.
func (p *Past) CutBytes() int64 {
	return int64(2 * framed.Copies * p.Forgotten.Len() * (len(wire.Chain{}) + 3))
}

func (p *Past) LastLedger() (number uint64) {
	for _, l := range p.Ledgers {
		number = max(number, l.Number)
	}
	return number
}

func (p *Past) HasLedger(number uint64) bool {
	return slices.ContainsFunc(p.Ledgers, func(l ledger) bool { return l.Number == number })
}
