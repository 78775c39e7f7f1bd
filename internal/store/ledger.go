package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

const (
	ledgerSuffix = ".ids"
	// The ledgers take up to a quarter of the byte limit. However small that is, their IDs may take minLedgerBytes: 9,216 of them,
	// whose posts add up to 220 KiB. With no byte limit they take defaultLedgerBytes: a quarter of an hour of the busiest channel.
	ledgerShare        = 4
	minLedgerBytes     = 256 << 10
	defaultLedgerBytes = 16 << 20
	// maxRewrite is the size from which a ledger is no longer written anew to take more IDs.
	maxRewrite = 1 << 20
	// trimmedPostRow is a post, and the rank of its message among the ledger's IDs.
	trimmedPostRow = wire.HashSize + 4
)

// trimmedID is what a ledger keeps of a bundle or a message. Only an entry with a tag has a post.
type trimmedID struct {
	id   wire.ID
	post wire.PostID
}

// ledger is a file of what was trimmed: a sorted array of IDs and one of posts, in pages like an index's.
type ledger struct {
	number      uint64
	chain       uint64 // seeds the pages' checksums
	rows, posts int
	low, high   uint64
}

// ledgerRoom is what the ledgers may take: bound, or as much as the least number of IDs needs, but never more than ceiling.
type ledgerRoom struct{ bound, ceiling int64 }

// ledgerRoom lets posts add to the least size only as far as a disk budget has room for them. Past that, fewer keyed
// messages are remembered.
func (l *Limits) ledgerRoom() ledgerRoom {
	r := ledgerRoom{defaultLedgerBytes, math.MaxInt32}
	if l.Bytes > 0 {
		r.bound = max(minLedgerBytes, l.Bytes/ledgerShare)
	}
	if l.Beside > 0 {
		r.ceiling = l.Beside
	}
	r.ceiling = max(r.ceiling, r.bound)
	return r
}

func (r ledgerRoom) exceededBy(p *past) bool {
	return p.ledgerBytes() > r.ceiling || p.ledgerBytes() > r.bound && p.idBytes() > minLedgerBytes
}

// forIDs returns what IDs may take, if they come with posts as often as l's.
func (r ledgerRoom) forIDs(l ledger) int64 {
	ids := float64(l.rows*idSize + 1)
	share := ids / (ids + float64(l.posts*trimmedPostRow))
	return min(int64(float64(r.ceiling)*share), max(minLedgerBytes, int64(float64(r.bound)*share)))
}

func (l ledger) array() array { return array{0, l.rows, idSize} }

func (l ledger) postArray() array { return array{l.array().endPage(), l.posts, trimmedPostRow} }

func (l ledger) bytes() int64 { return int64(l.postArray().endPage()) * pageSize }

// ledgerOf describes the file that would hold ids. Its heights are right if they ascend.
func ledgerOf(number uint64, ids []trimmedID) ledger {
	l := ledger{number: number, rows: len(ids)}
	if len(ids) > 0 {
		l.chain, l.low, l.high = mix(ids[0].id.Prefix(), uint64(len(ids))), ids[0].id.Height, ids[len(ids)-1].id.Height
	}
	for i := range ids {
		l.posts += int(boolByte(isPost(&ids[i].post)))
	}
	return l
}

func (l ledger) append(b []byte) []byte {
	for _, v := range [...]uint64{l.number, l.chain, twoCounts(l.rows, l.posts), l.low, l.high} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func readLedger(r *wire.Reader) ledger {
	l := ledger{number: r.Uvarint(), chain: r.Uvarint()}
	l.rows, l.posts = readTwoCounts(r, math.MaxInt32, math.MaxInt32)
	l.low, l.high = r.Uvarint(), r.Uvarint()
	return l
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

// tries yields the IDs of the messages that l lists with a post. It stops at a page that fails, and pages keeps the error.
func (l ledger) tries(pages *pageReader, post *wire.PostID) iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		for rank, row := pages.searchPost(l.postArray(), post); row != nil; row = pages.rowWith(l.postArray(), rank, post[:]) {
			if id := fixedID(pages.row(l.array(), rankInPostRow(row))); pages.err != nil || !yield(id) {
				return
			}
			rank++
		}
	}
}

func rankInPostRow(row []byte) int { return int(binary.BigEndian.Uint32(row[wire.HashSize:])) }

// MayHaveTrimmed reports whether id lies in trimmed history that the ledgers no longer list, and is no reported gap.
func (s *Store) MayHaveTrimmed(id wire.ID) bool {
	return s.First().Index > 0 && id.Height > 0 && id.Height < s.past.horizon && s.Lookup(id) != Held && !slices.Contains(s.Gaps(), id)
}

// permanent reports whether err would come again, since the bytes are gone.
func permanent(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

// addLedger writes ids as ledgers numbered from number on, and gives them to next in place of those that no longer fit
// the bound. It changes nothing in the store, so it may run on any goroutine.
func (s *Store) addLedger(next *past, number uint64, ids []trimmedID, room ledgerRoom) error {
	ledgers := next.ledgers
	if n := len(ledgers) - 1; n >= 0 && ledgers[n].bytes() < min(room.bound/trimSteps, maxRewrite) {
		if older, err := s.readLedgerFile(ledgers[n]); err == nil {
			ids, ledgers = append(ids, older...), ledgers[:n]
		}
	}
	capacity := int(room.forIDs(ledgerOf(number, ids)) / pageSize * (pageRoom / idSize))
	ids, horizon := highest(ids, capacity)
	next.horizon = max(next.horizon, horizon)
	// A ledger is forgotten whole, so a large trim writes several.
	for parts := max(1, len(ids)/(capacity/trimSteps)); len(ids) > 0; parts, number = parts-1, number+1 {
		part := ids[:len(ids)/parts]
		l := ledgerOf(number, part)
		if err := s.writeLedger(l, part); err != nil {
			return err
		}
		ledgers, ids = append(ledgers, l), ids[len(part):]
	}
	for next.ledgers = ledgers; room.exceededBy(next); next.ledgers = next.ledgers[1:] {
		next.horizon = max(next.horizon, next.ledgers[0].high+1)
	}
	return nil
}

// highest sorts ids, and returns up to count of the highest, each once, and a height above all the others, or 0.
func highest(ids []trimmedID, count int) (_ []trimmedID, horizon uint64) {
	// Of two rows with one ID, that with a post stays.
	slices.SortFunc(ids, func(a, b trimmedID) int { return cmp.Or(a.id.Compare(b.id), bytes.Compare(b.post[:], a.post[:])) })
	ids = slices.CompactFunc(ids, func(a, b trimmedID) bool { return a.id == b.id })
	if excess := len(ids) - count; excess > 0 {
		return ids[excess:], ids[excess-1].id.Height + 1
	}
	return ids, 0
}

// idBytes is ledgerBytes without the posts.
func (p *past) idBytes() (total int64) {
	for _, l := range p.ledgers {
		total += int64(l.array().endPage()) * pageSize
	}
	return total
}

func (p *past) ledgerBytes() (total int64) {
	for _, l := range p.ledgers {
		total += l.bytes()
	}
	return total
}

// readLedgerFile returns all that a ledger lists.
func (s *Store) readLedgerFile(l ledger) (ids []trimmedID, err error) {
	if err = s.eachRow(l.file(), l.array(), func(row []byte) { ids = append(ids, trimmedID{id: fixedID(row)}) }); err != nil {
		return nil, err
	}
	return ids, s.eachRow(l.file(), l.postArray(), func(row []byte) {
		if rank := rankInPostRow(row); rank < len(ids) {
			ids[rank].post = wire.PostID(row)
		}
	})
}

// readIDs returns a ledger's IDs.
func (s *Store) readIDs(l ledger) (ids []wire.ID, err error) {
	err = s.eachRow(l.file(), l.array(), func(row []byte) { ids = append(ids, fixedID(row)) })
	return ids, err
}

// lastTrimmed returns up to count of the highest IDs in the latest ledgers, as far as those are whole.
func (s *Store) lastTrimmed(count int) (ids []wire.ID, err error) {
	loose := s.past.stubs.loose
	for _, v := range loose[len(loose)-max(0, min(count, len(loose))):] {
		ids = append(ids, v.id)
	}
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
func (s *Store) writeLedger(l ledger, ids []trimmedID) error {
	return replaceFile(s.fs, s.name(l.number, ledgerSuffix), func(file disk.File) error {
		w := pageWriter{file: file, chain: l.chain}
		var row []byte
		posts := make([]uint32, 0, l.posts)
		for i := range ids {
			row = appendFixedID(row[:0], &ids[i].id)
			if w.add(row); isPost(&ids[i].post) {
				posts = append(posts, uint32(i))
			}
		}
		w.endPage()
		slices.SortFunc(posts, func(a, b uint32) int { return cmp.Or(bytes.Compare(ids[a].post[:], ids[b].post[:]), cmp.Compare(a, b)) })
		for _, rank := range posts {
			row = binary.BigEndian.AppendUint32(append(row[:0], ids[rank].post[:]...), rank)
			w.add(row)
		}
		w.endPage()
		return w.flush()
	})
}
