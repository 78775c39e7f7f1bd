package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// floorName is the small file that holds the past, and says where the log starts.
	floorName = "floor"
	// forgottenName is the small file that holds the forgotten cut, but for what the floor file adds.
	forgottenName = "forgotten"
	// The floor file takes maxRecent chains, or one in recentShare of all if that is more, before the whole cut is
	// written anew. That balances what each trim writes against how often one writes everything.
	maxRecent   = 1024
	recentShare = 4
	// maxChainless bounds past.chainless, at about 100 KB in each floor file.
	maxChainless = 2048
)

// The flags in the floor file.
const (
	flagSplit     = 1
	flagChainless = 2
)

// past is what a store knows of the history that its log does not hold. A change makes a new one.
type past struct {
	floor, horizon uint64
	// adopted is above all history that damage has taken, or that a folder of format 1 or 2 skipped.
	adopted uint64
	// ledgers hold the IDs that were trimmed last, oldest first.
	ledgers []ledger
	// chainless holds, in ascending order, the IDs of records that were trimmed while damaged. The cut cannot cover
	// them, since their authors are unknown, so they are kept when the ledgers move on.
	chainless []wire.ID
	// recent is the part of forgotten that the floor file holds. If split is true, another file has the rest.
	forgotten, recent cut.Cut
	split             bool
	// first is where the floor file says that the log starts.
	first origin
	// runs and stubs have files of their own.
	runs  []run
	stubs stubs
}

// Floor returns the height under which the log is not whole.
func (s *Store) Floor() uint64 { return max(s.past.floor, s.waivers.floor, s.waivers.start) }

// Horizon returns the height under which an unknown ID may have been had.
func (s *Store) Horizon() uint64 { return s.past.horizon }

// Forgotten returns a new cut of all that was trimmed.
func (s *Store) Forgotten() cut.Cut { return s.past.forgotten.Clone() }

// writePast adds c to next's cut, and writes next with first as the start of the log. It changes nothing in the store.
func (s *Store) writePast(next *past, c cut.Cut, first origin) error {
	if next.merge(c); next.recent.Len() > max(maxRecent, next.forgotten.Len()/recentShare) {
		if err := forgottenFiles.write(s, next.forgotten.Append(nil)); err != nil {
			return err
		}
		next.recent, next.split = cut.Cut{}, true
	}
	next.first = first
	return floorFiles.write(s, next.append(nil, first))
}

// merge adds c to the cut.
func (p *past) merge(c cut.Cut) {
	p.forgotten, p.recent = p.forgotten.Clone(), p.recent.Clone()
	p.forgotten.Merge(c)
	p.recent.Merge(c)
}

var floorFiles, forgottenFiles = twins{floorName, lastLedgerIn}, twins{forgottenName, topOf}

// lastLedgerIn ranks floor files: each trim writes a ledger of a higher number.
func lastLedgerIn(floor []byte) uint64 {
	p, _, _ := parsePast(floor)
	return p.lastLedger()
}

// topOf ranks the files of the forgotten cut, which only grows.
func topOf(forgotten []byte) uint64 {
	c, _ := cut.Parse(forgotten)
	return c.Top()
}

// append encodes the floor file. In format 1 it ends after the origin.
//
//	floor | origin | horizon | adopted | flags[1] | count, chainless IDs if flagged | recent cut | ledgers
func (p *past) append(b []byte, first origin) []byte {
	b = binary.AppendUvarint(first.append(binary.AppendUvarint(b, p.floor)), p.horizon)
	flags := flagSplit*boolByte(p.split) | flagChainless*boolByte(len(p.chainless) > 0)
	b = append(binary.AppendUvarint(b, p.adopted), flags)
	if len(p.chainless) > 0 {
		b = wire.AppendIDs(b, p.chainless)
	}
	b = p.recent.Append(b)
	for _, l := range p.ledgers {
		b = l.append(b)
	}
	return b
}

func parsePast(data []byte) (p past, first origin, ok bool) {
	r := wire.NewReader(data)
	p.floor, first = r.Uvarint(), readOrigin(&r)
	if r.Len() == 0 {
		p.skip(p.floor)
		p.recent.BlindFormat1(p.floor)
	} else {
		p.horizon, p.adopted = r.Uvarint(), r.Uvarint()
		flags := r.Count(flagSplit | flagChainless)
		if flags&flagChainless != 0 {
			p.chainless = r.IDs(nil, maxChainless)
		}
		p.split, p.recent = flags&flagSplit != 0, cut.Read(&r)
	}
	for r.Len() > 0 {
		p.ledgers = append(p.ledgers, readLedger(&r))
	}
	p.forgotten = p.recent
	return p, first, r.Err() == nil
}

// loadPast returns where the log starts, as far as the floor file says.
func (s *Store) loadPast(names []string) (origin, error) {
	data, floorErr := floorFiles.read(s, names)
	whole, cutErr := forgottenFiles.read(s, names)
	if err := errors.Join(floorErr, cutErr); err != nil {
		return origin{}, err
	}
	p, first, ok := parsePast(data)
	if !ok {
		p, first = past{}, origin{number: 1}
	}
	switch c, err := cut.Parse(whole); {
	case err == nil:
		if !ok {
			p.lose(c.Top() + 1)
		}
		c.Merge(p.recent)
		p.forgotten, p.split = c, true
	case p.split:
		p.split = false
		p.blind(p.floor)
	}
	p.first, p.runs = first, s.readRuns(names)
	s.past = p
	return first, nil
}

// blind makes the cut cover every chain under a height, in place of chains that are no longer known.
func (p *past) blind(under uint64) {
	p.forgotten, p.recent = p.forgotten.Clone(), p.recent.Clone()
	p.forgotten.Blind(under)
	p.recent.Blind(under)
}

// addChainless adds IDs that a ledger has too. Past the bound the lowest give way to a blind height, which takes
// effect as the horizon passes them.
func (p *past) addChainless(ids []wire.ID) {
	p.chainless = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(p.chainless, ids)), wire.ID.Compare))
	if excess := len(p.chainless) - maxChainless; excess > 0 {
		p.blind(p.chainless[excess-1].Height + 1)
		p.chainless = p.chainless[excess:]
	}
}

// lose notes that nothing is known of some history under a height.
func (p *past) lose(under uint64) {
	p.skip(under)
	p.blind(under)
}

func (p *past) skip(under uint64) {
	p.floor, p.horizon, p.adopted = max(p.floor, under), max(p.horizon, under), max(p.adopted, under)
}

// cutBytes returns about what the cut takes on disk, in both files.
func (p *past) cutBytes() int64 {
	return int64(2 * copies * p.forgotten.Len() * (len(wire.Chain{}) + 3))
}

func (p *past) lastLedger() (number uint64) {
	for _, l := range p.ledgers {
		number = max(number, l.number)
	}
	return number
}

func (p *past) hasLedger(number uint64) bool {
	return slices.ContainsFunc(p.ledgers, func(l ledger) bool { return l.number == number })
}

func boolByte(b bool) byte {
	if b {
		return 1
	}
	return 0
}
