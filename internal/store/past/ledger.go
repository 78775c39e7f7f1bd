package past

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// TrimSteps is how many segments or ledgers a limit is divided into. Removing one then leaves nearly all.
const TrimSteps = 8

const (
	LedgerSuffix = ".ids"
	// The ledgers take up to a quarter of the byte limit. However small that is, their IDs may take MinLedgerBytes: 9,216 of them,
	// whose posts add up to 220 KiB. With no byte limit they take DefaultLedgerBytes: a quarter of an hour of the busiest channel.
	LedgerShare        = 4
	MinLedgerBytes     = 256 << 10
	DefaultLedgerBytes = 16 << 20
	// MaxRewrite is the size from which a ledger is no longer written anew to take more IDs.
	MaxRewrite = 1 << 20
	// TrimmedPostRow is a post, and the rank of its message among the ledger's IDs.
	TrimmedPostRow = wire.HashSize + 4
)

// ledger is a file of what was trimmed: a sorted array of IDs and one of posts, in pages like an index's.
type ledger struct {
	Number      uint64
	chain       uint64 // seeds the pages' checksums
	rows, Posts int
	Low, High   uint64
}

// LedgerRoom is what the ledgers may take: bound, or as much as the least number of IDs needs, but never more than ceiling.
type LedgerRoom struct{ Bound, Ceiling int64 }

func (r LedgerRoom) exceededBy(p *Past) bool {
	return p.LedgerBytes() > r.Ceiling || p.LedgerBytes() > r.Bound && p.idBytes() > MinLedgerBytes
}

// forIDs returns what IDs may take, if they come with posts as often as l's.
func (r LedgerRoom) forIDs(l ledger) int64 {
	ids := float64(l.rows*paged.IDSize + 1)
	share := ids / (ids + float64(l.Posts*TrimmedPostRow))
	return min(int64(float64(r.Ceiling)*share), max(MinLedgerBytes, int64(float64(r.Bound)*share)))
}

func (l ledger) Array() paged.Array {
	return paged.Array{FirstPage: 0, Rows: l.rows, Width: paged.IDSize}
}

func (l ledger) postArray() paged.Array {
	return paged.Array{FirstPage: l.Array().EndPage(), Rows: l.Posts, Width: TrimmedPostRow}
}

func (l ledger) bytes() int64 { return int64(l.postArray().EndPage()) * paged.PageSize }

// ledgerOf describes the file that would hold ids. Its heights are right if they ascend.
func ledgerOf(number uint64, ids []logfile.Listed) ledger {
	l := ledger{Number: number, rows: len(ids)}
	if len(ids) > 0 {
		l.chain, l.Low, l.High = framed.Mix(ids[0].ID.Prefix(), uint64(len(ids))), ids[0].ID.Height, ids[len(ids)-1].ID.Height
	}
	for i := range ids {
		l.Posts += int(framed.BoolByte(logfile.IsPost(&ids[i].Post)))
	}
	return l
}

func (l ledger) append(b []byte) []byte {
	for _, v := range [...]uint64{l.Number, l.chain, paged.TwoCounts(l.rows, l.Posts), l.Low, l.High} {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func readLedger(r *wire.Reader) ledger {
	l := ledger{Number: r.Uvarint(), chain: r.Uvarint()}
	l.rows, l.Posts = paged.ReadTwoCounts(r, math.MaxInt32, math.MaxInt32)
	l.Low, l.High = r.Uvarint(), r.Uvarint()
	return l
}

func (l ledger) File() paged.File {
	return paged.File{FileKey: paged.FileKey{Number: l.Number, Suffix: LedgerSuffix}, Chain: l.chain}
}

func (l ledger) Whole() paged.Range {
	return paged.Range{File: l.File().FileKey, Offset: 0, Length: l.bytes()}
}

// Tries yields the IDs of the matching messages that l lists. It stops at a page that fails, and pages keeps the error.
func (l ledger) Tries(pages *paged.Reader, sought Sought) iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		start := sought.Post[:postStart]
		for rank, row := pages.SearchPost(l.postArray(), start); row != nil; row = pages.RowWith(l.postArray(), rank, start) {
			if rank++; !sought.Matches(logfile.Listed{Post: wire.PostID(row)}) {
				continue
			}
			if id := paged.FixedID(pages.Row(l.Array(), rankInPostRow(row))); pages.Err != nil || !yield(id) {
				return
			}
		}
	}
}

func rankInPostRow(row []byte) int { return int(binary.BigEndian.Uint32(row[wire.HashSize:])) }

// AddLedger writes ids, which are in the order of the log, as ledgers numbered from number on, and takes them in place of those that no longer fit
// the bound. It may run on any goroutine, on a copy.
func (p *Past) AddLedger(d framed.Dir, number uint64, ids []logfile.Listed, room LedgerRoom) error {
	ledgers := p.Ledgers
	if n := len(ledgers) - 1; n >= 0 && ledgers[n].bytes() < min(room.Bound/TrimSteps, MaxRewrite) {
		if older, err := ledgers[n].read(d); err == nil {
			ids, ledgers = append(older, ids...), ledgers[:n]
		}
	}
	capacity := int(room.forIDs(ledgerOf(number, ids)) / paged.PageSize * (paged.PageRoom / paged.IDSize))
	for ; len(ids) > capacity; ids = ids[1:] { // a low branch that came late may still be cited
		p.Watermark = max(p.Watermark, ids[0].ID.Height+1)
	}
	// A ledger is forgotten whole, so a large trim writes several.
	for parts := max(1, len(ids)/(capacity/TrimSteps)); len(ids) > 0; parts, number = parts-1, number+1 {
		count := len(ids) / parts
		part, _ := Highest(ids[:count], count)
		l := ledgerOf(number, part)
		if err := l.write(d, part); err != nil {
			return err
		}
		ledgers, ids = append(ledgers, l), ids[count:]
	}
	for p.Ledgers = ledgers; room.exceededBy(p); p.Ledgers = p.Ledgers[1:] {
		p.Watermark = max(p.Watermark, p.Ledgers[0].High+1)
	}
	return nil
}

// Highest sorts ids, and returns up to count of the highest, each once, and a height above all the others, or 0.
func Highest(ids []logfile.Listed, count int) (_ []logfile.Listed, watermark uint64) {
	// Of two rows with one ID, that with a post stays.
	slices.SortFunc(ids, func(a, b logfile.Listed) int { return cmp.Or(a.ID.Compare(b.ID), bytes.Compare(b.Post[:], a.Post[:])) })
	ids = slices.CompactFunc(ids, func(a, b logfile.Listed) bool { return a.ID == b.ID })
	if excess := len(ids) - count; excess > 0 {
		return ids[excess:], ids[excess-1].ID.Height + 1
	}
	return ids, 0
}

// idBytes is LedgerBytes without the posts.
func (p *Past) idBytes() (total int64) {
	for _, l := range p.Ledgers {
		total += int64(l.Array().EndPage()) * paged.PageSize
	}
	return total
}

func (p *Past) LedgerBytes() (total int64) {
	for _, l := range p.Ledgers {
		total += l.bytes()
	}
	return total
}

// read returns all that a ledger lists.
func (l ledger) read(d framed.Dir) (ids []logfile.Listed, err error) {
	if err = paged.EachRow(d, l.File(), l.Array(), func(row []byte) { ids = append(ids, logfile.Listed{ID: paged.FixedID(row)}) }); err != nil {
		return nil, err
	}
	return ids, paged.EachRow(d, l.File(), l.postArray(), func(row []byte) {
		if rank := rankInPostRow(row); rank < len(ids) {
			ids[rank].Post = wire.PostID(row)
		}
	})
}

// ReadIDs returns a ledger's IDs.
func (l ledger) ReadIDs(d framed.Dir) (ids []wire.ID, err error) {
	err = paged.EachRow(d, l.File(), l.Array(), func(row []byte) { ids = append(ids, paged.FixedID(row)) })
	return ids, err
}

// write makes the file and its name durable, so that the floor file may list it.
func (l ledger) write(d framed.Dir, ids []logfile.Listed) error {
	return framed.ReplaceFile(d.FS, d.Numbered(l.Number, LedgerSuffix), func(file disk.File) error {
		w := paged.Writer{File: file, Chain: l.chain}
		var row []byte
		posts := make([]uint32, 0, l.Posts)
		for i := range ids {
			row = paged.AppendFixedID(row[:0], &ids[i].ID)
			if w.Add(row); logfile.IsPost(&ids[i].Post) {
				posts = append(posts, uint32(i))
			}
		}
		w.EndPage()
		slices.SortFunc(posts, func(a, b uint32) int { return cmp.Or(bytes.Compare(ids[a].Post[:], ids[b].Post[:]), cmp.Compare(a, b)) })
		for _, rank := range posts {
			row = binary.BigEndian.AppendUint32(append(row[:0], ids[rank].Post[:]...), rank)
			w.Add(row)
		}
		w.EndPage()
		return w.Flush()
	})
}
