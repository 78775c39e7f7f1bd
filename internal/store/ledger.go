package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	ledgerSuffix = ".ids"
	// The ledgers take up to a quarter of the byte limit, and minLedgerBytes (9,216 IDs) however small that
	// is. With no byte limit they take defaultLedgerBytes: half an hour of the busiest channel.
	ledgerShare        = 4
	minLedgerBytes     = 256 << 10
	defaultLedgerBytes = 16 << 20
	// maxRewrite is the size from which a ledger is no longer written anew to take more IDs.
	maxRewrite = 1 << 20
)

// ledger is a file of IDs that were trimmed: one sorted array, in pages like an index's.
type ledger struct {
	number    uint64
	chain     uint64 // seeds the pages' checksums
	rows      int
	low, high uint64
}

func ledgerBound(maxBytes int64) int64 {
	if maxBytes == 0 {
		return defaultLedgerBytes
	}
	return max(minLedgerBytes, maxBytes/ledgerShare)
}

func (l ledger) array() array { return array{0, l.rows, idSize} }

func (l ledger) bytes() int64 { return int64(l.array().endPage()) * pageSize }

func (l ledger) append(b []byte) []byte {
	for _, v := range [...]uint64{l.number, l.chain, uint64(l.rows), l.low, l.high} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func readLedger(r *wire.Reader) ledger {
	return ledger{r.Uvarint(), r.Uvarint(), r.Count(math.MaxInt32), r.Uvarint(), r.Uvarint()}
}

func (l ledger) file() pagedFile { return pagedFile{fileKey{l.number, ledgerSuffix}, l.chain} }

func (l ledger) whole() fileRange { return fileRange{l.file().fileKey, 0, l.bytes()} }

// ledgersHold reports whether a ledger lists id. One that is damaged leaves the horizon above it.
func (s *Store) ledgersHold(id *wire.ID) (held bool, failure error) {
	for _, l := range slices.Backward(s.past.ledgers) {
		if id.Height < l.low || id.Height > l.high {
			continue
		}
		pages := pageReader{store: s, file: l.file()}
		switch {
		case pages.search(l.array(), id) != nil:
			return true, nil
		case permanent(pages.err):
			s.past.horizon = max(s.past.horizon, l.high+1)
		case pages.err != nil:
			failure = s.noteRead(l.whole(), pages.err)
		}
	}
	return false, failure
}

// MayHaveTrimmed reports whether id lies in trimmed history that the ledgers no longer list, and is no reported gap.
func (s *Store) MayHaveTrimmed(id wire.ID) bool {
	return s.First().Index > 0 && id.Height > 0 && id.Height < s.past.horizon && s.Lookup(id) != Held && !slices.Contains(s.Gaps(), id)
}

// permanent reports whether err would come again, since the bytes are gone.
func permanent(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

// addLedger writes ids as ledgers numbered from number on, and gives them to next in place of those that no longer fit
// the bound. It changes nothing in the store, so it may run on any goroutine.
func (s *Store) addLedger(next *past, number uint64, ids []wire.ID, bound int64) error {
	ledgers := next.ledgers
	if n := len(ledgers) - 1; n >= 0 && ledgers[n].bytes() < min(bound/trimSteps, maxRewrite) {
		if older, err := s.readIDs(ledgers[n]); err == nil {
			ids, ledgers = append(ids, older...), ledgers[:n]
		}
	}
	slices.SortFunc(ids, wire.ID.Compare)
	ids = slices.Compact(ids)
	capacity := bound / pageSize * (pageRoom / idSize)
	if excess := int64(len(ids)) - capacity; excess > 0 {
		next.horizon, ids = max(next.horizon, ids[excess-1].Height+1), ids[excess:]
	}
	// A ledger is forgotten whole, so a large trim writes several.
	for parts := max(1, len(ids)/int(capacity/trimSteps)); len(ids) > 0; parts, number = parts-1, number+1 {
		part := ids[:len(ids)/parts]
		l := ledger{number, mix(part[0].Prefix(), uint64(len(part))), len(part), part[0].Height, part[len(part)-1].Height}
		if err := s.writeLedger(l, part); err != nil {
			return err
		}
		ledgers, ids = append(ledgers, l), ids[len(part):]
	}
	for next.ledgers = ledgers; next.ledgerBytes() > bound; next.ledgers = next.ledgers[1:] {
		next.horizon = max(next.horizon, next.ledgers[0].high+1)
	}
	return nil
}

func (p *past) ledgerBytes() (total int64) {
	for _, l := range p.ledgers {
		total += l.bytes()
	}
	return total
}

// readIDs returns all that a ledger lists.
func (s *Store) readIDs(l ledger) (ids []wire.ID, err error) {
	err = s.eachRow(l.file(), l.array(), func(row []byte) { ids = append(ids, fixedID(row)) })
	return ids, err
}

// lastTrimmed returns up to count of the highest IDs in the latest ledgers, as far as those are whole.
func (s *Store) lastTrimmed(count int) (ids []wire.ID, err error) {
	for i := len(s.past.ledgers) - 1; i >= 0 && len(ids) < count; i-- {
		l := s.past.ledgers[i]
		listed, err := s.readIDs(l)
		if err = s.noteRead(l.whole(), err); errors.Is(err, ErrUnreadable) {
			return nil, err
		}
		ids = append(ids, listed[max(0, len(listed)-count+len(ids)):]...)
	}
	return ids, nil
}

// writeLedger makes the file and its name durable, so that the floor file may list it.
func (s *Store) writeLedger(l ledger, ids []wire.ID) error {
	return replaceFile(s.fs, s.name(l.number, ledgerSuffix), func(file disk.File) error {
		w := pageWriter{file: file, chain: l.chain}
		var row []byte
		for i := range ids {
			row = appendFixedID(row[:0], &ids[i])
			w.add(row)
		}
		w.endPage()
		return w.flush()
	})
}
