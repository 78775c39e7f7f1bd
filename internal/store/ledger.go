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
	number    uint64 // of the last segment whose IDs it took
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

func (s *Store) pagesOf(l ledger) *pageReader {
	return &pageReader{store: s, file: pagedFile{fileKey{l.number, ledgerSuffix}, l.chain}}
}

// ledgersHold reports whether a ledger lists id. One that is damaged leaves the horizon above it.
func (s *Store) ledgersHold(id *wire.ID) (held bool, failure error) {
	for _, l := range slices.Backward(s.past.ledgers) {
		if id.Height < l.low || id.Height > l.high {
			continue
		}
		switch pages := s.pagesOf(l); {
		case pages.search(l.array(), id) != nil:
			return true, nil
		case ruined(pages.err):
			s.past.horizon = max(s.past.horizon, l.high+1)
		case pages.err != nil:
			failure, s.err = pages.err, pages.err
		}
	}
	return false, failure
}

// ruined reports whether err would come again, since the bytes are gone.
func ruined(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

// addLedger writes the IDs of the segments through last, and gives next that ledger in place of those
// that no longer fit the bound.
func (s *Store) addLedger(next *past, last *summary, ids []wire.ID, bound int64) error {
	ledgers := slices.Clone(next.ledgers)
	if n := len(ledgers) - 1; n >= 0 && ledgers[n].bytes() < min(bound/trimSteps, maxRewrite) {
		pages, a, count := s.pagesOf(ledgers[n]), ledgers[n].array(), len(ids)
		for i := range a.rows {
			ids = append(ids, fixedID(pages.row(a, i)))
		}
		if pages.err != nil {
			ids = ids[:count]
		} else {
			ledgers = ledgers[:n]
		}
	}
	slices.SortFunc(ids, wire.ID.Compare)
	ids = slices.Compact(ids)
	if excess := int64(len(ids)) - bound/pageSize*(pageRoom/idSize); excess > 0 {
		next.horizon, ids = max(next.horizon, ids[excess-1].Height+1), ids[excess:]
	}
	if len(ids) > 0 {
		l := ledger{last.number, mix(last.end.chain, uint64(len(ids))), len(ids), ids[0].Height, ids[len(ids)-1].Height}
		if err := s.writeLedger(l, ids); err != nil {
			return err
		}
		ledgers = append(ledgers, l)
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

// writeLedger replaces a file in one step: after a trim that failed late, the floor file may list it already.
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
