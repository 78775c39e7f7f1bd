package logfile

import (
	"bytes"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/paged"
)

// An index file holds five arrays of fixed-size rows, each starting on a new page:
//
//	bundles, by ID    height[8] | hash[20] | record[2]
//	messages, by ID   the same, for the entries that came in packed bundles
//	records, in order height[8] | hash[20] | offset[4] | length[4] | sum[4] | chain[8] | after[4] | through[4]
//	arrivals, in order Unix milliseconds[8]; format 1 lacks this one
//	posts, sorted     post[20] | record[2], for the entries that have a tag
const (
	keyRow     = paged.IDSize + 2
	recordRow  = paged.IDSize + 28
	arrivalRow = 8
	postRow    = wire.HashSize + 2
)

func (g *Summary) Arrays() (bundles, messages, records paged.Array) {
	bundles = paged.Array{FirstPage: 0, Rows: g.Records, Width: keyRow}
	messages = paged.Array{FirstPage: bundles.EndPage(), Rows: g.Messages, Width: keyRow}
	return bundles, messages, paged.Array{FirstPage: messages.EndPage(), Rows: g.Records, Width: recordRow}
}

func (g *Summary) arrivals() paged.Array {
	_, _, records := g.Arrays()
	return paged.Array{FirstPage: records.EndPage(), Rows: g.Records, Width: arrivalRow}
}

func (g *Summary) PostArray() paged.Array {
	return paged.Array{FirstPage: g.arrivals().EndPage(), Rows: g.Posts, Width: postRow}
}

// Bytes returns the room that the segment takes once it is sealed.
func (g *Summary) Bytes() int64 { return g.Size + int64(g.PostArray().EndPage())*paged.PageSize }

// WriteIndex writes the index of a closed segment. It reads only what no longer changes, so it may run
// on any goroutine.
func WriteIndex(file disk.File, g *Summary, t *Table) error {
	w := paged.Writer{File: file, Chain: g.End.Chain}
	var row []byte
	writeKey := func(id *wire.ID, n uint16) {
		row = binary.BigEndian.AppendUint16(paged.AppendFixedID(row[:0], id), n)
		w.Add(row)
	}
	for rank, s := range t.sorted {
		writeKey(&t.At(rank).ID, s.record)
	}
	w.EndPage()
	for _, m := range t.sortedMessages(g.Messages) {
		writeKey(m.id, m.record)
	}
	w.EndPage()
	for n := range t.Records {
		p := t.Place(n, 0)
		row = binary.BigEndian.AppendUint32(paged.AppendFixedID(row[:0], &p.ID), p.Body.Offset)
		row = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(row, p.Body.Length), p.Body.Sum)
		row = binary.BigEndian.AppendUint64(row, p.Chain)
		row = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(row, uint32(p.After)), uint32(p.Through))
		w.Add(row)
	}
	w.EndPage()
	for n := range t.Records {
		row = binary.BigEndian.AppendUint64(row[:0], uint64(t.Records[n].Arrived))
		w.Add(row)
	}
	w.EndPage()
	posts := make([][postRow]byte, 0, g.Posts)
	for n, post := range t.loggedPosts(0) {
		posts = append(posts, [postRow]byte(binary.BigEndian.AppendUint16(append(row[:0], post[:]...), uint16(n))))
	}
	slices.SortFunc(posts, func(a, b [postRow]byte) int { return bytes.Compare(a[:], b[:]) })
	for i := range posts {
		w.Add(posts[i][:])
	}
	w.EndPage()
	return w.Flush()
}

type loggedMessage struct {
	id     *wire.ID
	record uint16
}

func (t *Table) sortedMessages(count int) []loggedMessage {
	all := make([]loggedMessage, 0, count)
	for n := range t.Records {
		r := &t.Records[n]
		for i := range r.Contents.Messages {
			if !r.Skips.Has(i) {
				all = append(all, loggedMessage{&r.Contents.Messages[i], uint16(n)})
			}
		}
	}
	slices.SortFunc(all, func(a, b loggedMessage) int { return a.id.Compare(*b.id) })
	return all
}

// Index reads one segment's index.
type Index struct {
	paged.Reader
	Segment *Summary
}

func (g *Summary) IndexFile() paged.File {
	return paged.File{FileKey: paged.FileKey{Number: g.Number, Suffix: IndexSuffix}, Chain: g.End.Chain}
}

func (x *Index) Find(k *wire.ID) (int, bool, error) {
	bundles, messages, _ := x.Segment.Arrays()
	if k.Height < x.Segment.LowBundle {
		bundles.Rows = 0
	}
	for _, a := range [...]paged.Array{bundles, messages} {
		if row := x.Search(a, k); row != nil {
			return int(binary.BigEndian.Uint16(row[paged.IDSize:])), true, nil
		}
	}
	return 0, false, x.Err
}

// FirstWithPost returns the first record that logs post.
func (x *Index) FirstWithPost(post *wire.PostID) (int, bool, error) {
	if _, row := x.SearchPost(x.Segment.PostArray(), post[:]); row != nil {
		return int(binary.BigEndian.Uint16(row[wire.HashSize:])), true, nil
	}
	return 0, false, x.Err
}

func (x *Index) Walk(k *wire.ID, visit func(wire.ID) bool) error {
	bundles, _, _ := x.Segment.Arrays()
	for rank := x.Rank(bundles, k); rank < bundles.Rows; rank++ {
		if id := paged.FixedID(x.Row(bundles, rank)); x.Err != nil || !visit(id) {
			break
		}
	}
	return x.Err
}

func (x *Index) Place(n int) (Place, error) {
	_, _, records := x.Segment.Arrays()
	row := x.Row(records, n)
	word := func(at int) uint32 { return binary.BigEndian.Uint32(row[paged.IDSize+at:]) }
	base := x.Segment.Start.Last.Index
	return Place{
		paged.FixedID(row), framed.Extent{Offset: word(0), Length: word(4), Sum: word(8)}, binary.BigEndian.Uint64(row[paged.IDSize+12:]),
		base + uint64(word(20)), base + uint64(word(24)),
	}, x.Err
}

func (x *Index) Arrival(n int) (int64, error) {
	a := x.Segment.arrivals()
	milli := binary.BigEndian.Uint64(x.Row(a, n))
	if x.EndsBefore(a) {
		return 0, nil
	}
	return int64(milli), x.Err
}
