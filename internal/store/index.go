package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// An index file holds five arrays of fixed-size rows, each starting on a new page:
//
//	bundles, by ID    height[8] | hash[20] | record[2]
//	messages, by ID   the same, for the entries that came in packed bundles
//	records, in order height[8] | hash[20] | offset[4] | length[4] | sum[4] | chain[8] | after[4] | through[4]
//	arrivals, in order Unix milliseconds[8]; format 1 lacks this one
//	posts, sorted     post[20] | record[2], for the entries that have a tag
const (
	idSize     = 8 + wire.HashSize
	keyRow     = idSize + 2
	recordRow  = idSize + 28
	arrivalRow = 8
	postRow    = wire.HashSize + 2
)

// array is where rows of one kind lie in an index.
type array struct{ firstPage, rows, width int }

func (a array) perPage() int { return pageRoom / a.width }

func (a array) endPage() int { return a.firstPage + (a.rows+a.perPage()-1)/a.perPage() }

func (g *summary) arrays() (bundles, messages, records array) {
	bundles = array{0, g.records, keyRow}
	messages = array{bundles.endPage(), g.messages, keyRow}
	return bundles, messages, array{messages.endPage(), g.records, recordRow}
}

func (g *summary) arrivals() array {
	_, _, records := g.arrays()
	return array{records.endPage(), g.records, arrivalRow}
}

func (g *summary) postArray() array { return array{g.arrivals().endPage(), g.posts, postRow} }

// bytes returns the room that the segment takes once it is sealed.
func (g *summary) bytes() int64 { return g.size + int64(g.postArray().endPage())*pageSize }

func appendFixedID(b []byte, id *wire.ID) []byte {
	return append(binary.BigEndian.AppendUint64(b, id.Height), id.Hash[:]...)
}

func fixedID(row []byte) wire.ID {
	return wire.ID{Height: binary.BigEndian.Uint64(row), Hash: [wire.HashSize]byte(row[8:])}
}

// writeIndex writes the index of a closed segment. It reads only what no longer changes, so it may run
// on any goroutine.
func writeIndex(file disk.File, g *summary, t *table) error {
	w := pageWriter{file: file, chain: g.end.chain}
	var row []byte
	writeKey := func(id *wire.ID, n uint16) {
		row = binary.BigEndian.AppendUint16(appendFixedID(row[:0], id), n)
		w.add(row)
	}
	for rank, s := range t.sorted {
		writeKey(&t.at(rank).ID, s.record)
	}
	w.endPage()
	for _, m := range t.sortedMessages(g.messages) {
		writeKey(m.id, m.record)
	}
	w.endPage()
	for n := range t.records {
		p := t.place(n, 0)
		row = binary.BigEndian.AppendUint32(appendFixedID(row[:0], &p.id), p.body.offset)
		row = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(row, p.body.length), p.body.sum)
		row = binary.BigEndian.AppendUint64(row, p.chain)
		row = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(row, uint32(p.after)), uint32(p.through))
		w.add(row)
	}
	w.endPage()
	for n := range t.records {
		row = binary.BigEndian.AppendUint64(row[:0], uint64(t.records[n].arrived))
		w.add(row)
	}
	w.endPage()
	posts := make([][postRow]byte, 0, g.posts)
	for n, post := range t.loggedPosts(0) {
		posts = append(posts, [postRow]byte(binary.BigEndian.AppendUint16(append(row[:0], post[:]...), uint16(n))))
	}
	slices.SortFunc(posts, func(a, b [postRow]byte) int { return bytes.Compare(a[:], b[:]) })
	for i := range posts {
		w.add(posts[i][:])
	}
	w.endPage()
	return w.flush()
}

type loggedMessage struct {
	id     *wire.ID
	record uint16
}

func (t *table) sortedMessages(count int) []loggedMessage {
	all := make([]loggedMessage, 0, count)
	for n := range t.records {
		r := &t.records[n]
		for i := range r.contents.Messages {
			if !r.skips.has(i) {
				all = append(all, loggedMessage{&r.contents.Messages[i], uint16(n)})
			}
		}
	}
	slices.SortFunc(all, func(a, b loggedMessage) int { return a.id.Compare(*b.id) })
	return all
}

// index reads one segment's index.
type index struct {
	pageReader
	segment *segment
}

func (s *Store) index(g *segment) *index {
	return &index{pageReader{store: s, file: g.indexFile()}, g}
}

func (g *summary) indexFile() pagedFile {
	return pagedFile{fileKey{g.number, indexSuffix}, g.end.chain}
}

func (x *index) find(k *wire.ID) (int, bool, error) {
	bundles, messages, _ := x.segment.arrays()
	if k.Height < x.segment.lowBundle {
		bundles.rows = 0
	}
	for _, a := range [...]array{bundles, messages} {
		if row := x.search(a, k); row != nil {
			return int(binary.BigEndian.Uint16(row[idSize:])), true, nil
		}
	}
	return 0, false, x.err
}

// firstWithPost returns the first record that logs post.
func (x *index) firstWithPost(post *wire.PostID) (int, bool, error) {
	if _, row := x.searchPost(x.segment.postArray(), post); row != nil {
		return int(binary.BigEndian.Uint16(row[wire.HashSize:])), true, nil
	}
	return 0, false, x.err
}

func (x *index) walk(k *wire.ID, visit func(wire.ID) bool) error {
	bundles, _, _ := x.segment.arrays()
	for rank := x.rank(bundles, k); rank < bundles.rows; rank++ {
		if id := fixedID(x.row(bundles, rank)); x.err != nil || !visit(id) {
			break
		}
	}
	return x.err
}

func (x *index) place(n int) (place, error) {
	_, _, records := x.segment.arrays()
	row := x.row(records, n)
	word := func(at int) uint32 { return binary.BigEndian.Uint32(row[idSize+at:]) }
	base := x.segment.start.last.Index
	return place{
		fixedID(row), extent{word(0), word(4), word(8)}, binary.BigEndian.Uint64(row[idSize+12:]),
		base + uint64(word(20)), base + uint64(word(24)),
	}, x.err
}

func (x *index) arrival(n int) (int64, error) {
	a := x.segment.arrivals()
	milli := binary.BigEndian.Uint64(x.row(a, n))
	if h := &x.store.readCache().index; x.err != nil && h.key == x.file.fileKey && h.file.Size() == int64(a.firstPage)*pageSize {
		return 0, nil
	}
	return int64(milli), x.err
}
