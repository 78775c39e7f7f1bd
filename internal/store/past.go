package store

import (
	"errors"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/past"
)

// ledgerRoom lets posts add to the least size only as far as a disk budget has room for them. Past that, fewer keyed
// messages are remembered.
func (l *Limits) ledgerRoom() past.LedgerRoom {
	r := past.LedgerRoom{Bound: past.DefaultLedgerBytes, Ceiling: math.MaxInt32}
	if l.Bytes > 0 {
		r.Bound = max(past.MinLedgerBytes, l.Bytes/past.LedgerShare)
	}
	if l.Beside > 0 {
		r.Ceiling = l.Beside
	}
	r.Ceiling = max(r.Ceiling, r.Bound)
	return r
}

// ledgersHold reports whether a ledger lists id. One that is damaged leaves the watermark above it.
func (s *Store) ledgersHold(id *wire.ID) (held bool, failure error) {
	for _, l := range slices.Backward(s.past.Ledgers) {
		if id.Height < l.Low || id.Height > l.High {
			continue
		}
		pages := s.pagesOf(l.File())
		switch {
		case pages.Search(l.Array(), id) != nil:
			return true, nil
		case framed.Permanent(pages.Err):
			s.past.Watermark = max(s.past.Watermark, l.High+1)
		case pages.Err != nil:
			failure = s.noteRead(l.Whole(), pages.Err)
		}
	}
	return false, failure
}

// MayHaveTrimmed reports whether id lies in trimmed history that the ledgers no longer list, and is no reported gap.
func (s *Store) MayHaveTrimmed(id wire.ID) bool {
	return s.First().Index > 0 && id.Height > 0 && id.Height < s.past.Watermark && s.Lookup(id) != Held && !slices.Contains(s.Gaps(), id)
}

// lastTrimmed returns up to count of the highest IDs in the latest ledgers, as far as those are whole.
func (s *Store) lastTrimmed(count int) (ids []wire.ID, err error) {
	loose := s.past.Stubs.Loose
	for _, v := range loose[len(loose)-max(0, min(count, len(loose))):] {
		ids = append(ids, v.ID)
	}
	for i := len(s.past.Ledgers) - 1; i >= 0 && len(ids) < count; i-- {
		l := s.past.Ledgers[i]
		listed, err := l.ReadIDs(s.files())
		if err = s.noteRead(l.Whole(), err); errors.Is(err, ErrUnreadable) {
			return nil, err
		}
		ids = append(ids, listed[max(0, len(listed)-count+len(ids)):]...)
	}
	return ids, nil
}

// TrimmedBetween returns, in ascending order, the trimmed IDs that the store remembers from one height up to another.
func (s *Store) TrimmedBetween(from, below uint64) ([]wire.ID, error) {
	ids, err := s.lastTrimmed(math.MaxInt32)
	ids = slices.DeleteFunc(ids, func(id wire.ID) bool { return id.Height < from || id.Height >= below })
	return slices.Compact(slices.SortedFunc(slices.Values(ids), wire.ID.Compare)), err
}

// Floor returns the height under which the log is not whole.
func (s *Store) Floor() uint64 { return max(s.past.Floor, s.skipMarkers.Floor, s.skipMarkers.Start) }

// Watermark returns the height under which an unknown ID may have been had.
func (s *Store) Watermark() uint64 { return s.past.Watermark }

// Forgotten returns a new cut of all that was trimmed.
func (s *Store) Forgotten() cut.Cut { return s.past.Forgotten.Clone() }
