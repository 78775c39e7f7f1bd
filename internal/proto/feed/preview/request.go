package preview

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const (
	// MaxPage bounds the messages of one reply, and MaxPageBytes their size. A reply always has room for one message.
	MaxPage, MaxPageBytes = 256, 256 << 10
	// MaxHeads bounds the heads in a reply.
	MaxHeads = 16 << 10
	// MaxIDs bounds the other lists of IDs in a request.
	MaxIDs = 1024
)

// Span says which part of a keeper's log a request is for.
type Span byte

const (
	// Newest is the end of the log, and Oldest its start.
	Newest Span = iota
	Oldest
	// Before and After are relative to a position, which only the keeper that has issued it knows.
	Before
	After
	// ByID is one message.
	ByID
	// Summary is the newest message that an app would show, and a count of those that the member lacks.
	Summary
)

// Positioned reports whether only one keeper can answer for the span.
func (s Span) Positioned() bool { return s == Before || s == After }

func (s Span) forward() bool { return s == Oldest || s == After }

// Request asks for a page.
//
//	span | limit | if that is not 0: bytes | position, ID, or floor and landmarks | wait | count, IDs (noted)
type Request struct {
	Span Span
	// Limit bounds the messages, and Bytes their size. With a Limit of 0 the keeper only describes its log.
	Limit, Bytes int
	Position     store.Position
	ID           wire.ID
	// For a Summary, the member has all that Landmarks follow, and wants nothing under Floor.
	Landmarks []wire.ID
	Floor     uint64
	// Wait lets the keeper hold an empty page back for a moment, in case its log grows.
	Wait bool
	// Noted holds the heads of earlier previews. The reply says which of them its own heads cover.
	Noted []wire.ID
}

// Append encodes q.
func (q *Request) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(q.Span)), uint64(q.Limit))
	if q.Limit == 0 {
		return b
	}
	b = binary.AppendUvarint(b, uint64(q.Bytes))
	switch q.Span {
	case Before, After:
		b = appendPosition(b, q.Position)
	case ByID:
		b = wire.AppendID(b, q.ID)
	case Summary:
		b = AppendList(binary.AppendUvarint(b, q.Floor), q.Landmarks)
	default:
	}
	return AppendList(appendFlag(b, q.Wait), q.Noted)
}

// ReadRequest ignores any fields that follow those that it knows.
func ReadRequest(r *wire.Reader) (q Request) {
	q.Span, q.Limit = Span(r.Count(int(Summary))), r.Count(MaxPage)
	if q.Limit == 0 {
		return q
	}
	q.Bytes = r.Count(MaxPageBytes)
	switch q.Span {
	case Before, After:
		q.Position = readPosition(r)
	case ByID:
		q.ID = r.ID()
	case Summary:
		q.Floor, q.Landmarks = r.Uvarint(), ReadList(r, maxLandmarks)
	default:
	}
	q.Wait, q.Noted = r.Byte() == 1, ReadList(r, MaxIDs)
	return q
}

func appendPosition(b []byte, p store.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(b, p.Index), p.Hash)
}

func readPosition(r *wire.Reader) store.Position {
	return store.Position{Index: r.Uvarint(), Hash: r.Uint64()}
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendList encodes IDs in any order, so that an answer can refer to them by their places.
func AppendList(b []byte, ids []wire.ID) []byte {
	b = binary.AppendUvarint(b, uint64(len(ids)))
	for _, id := range ids {
		b = wire.AppendID(b, id)
	}
	return b
}

// ReadList reads up to limit IDs that AppendList has encoded.
func ReadList(r *wire.Reader, limit int) (ids []wire.ID) {
	for range r.Count(min(limit, r.Len())) {
		ids = append(ids, r.ID())
	}
	return ids
}

// appendSubset encodes a bit for each of ids, which is set if the ID passes a test.
func appendSubset(b []byte, ids []wire.ID, test func(wire.ID) bool) []byte {
	bits := make([]byte, (len(ids)+7)/8)
	for i, id := range ids {
		if test(id) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return append(b, bits...)
}

func readSubset(r *wire.Reader, ids []wire.ID) (subset []wire.ID) {
	bits := r.Bytes((len(ids) + 7) / 8)
	for i, id := range ids {
		if r.Err() == nil && bits[i/8]&(1<<(i%8)) != 0 {
			subset = append(subset, id)
		}
	}
	return subset
}
