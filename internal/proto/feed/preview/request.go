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
	// Further goes on with that count, at a keeper that has sent a Tally.
	Further
)

// Positioned reports whether only one keeper can answer for the span.
func (s Span) Positioned() bool { return s == Before || s == After }

func (s Span) forward() bool { return s == Oldest || s == After }

// Request asks for a page.
//
//	span | limit | if that is not 0: bytes | position, ID, or floor and landmarks | wait | count, IDs (noted) | tally
//	tally   nothing, or: enough | top | only to go further: count, IDs (roots), and an ID if there are none | only before a position: count, IDs (passed)
type Request struct {
	Span Span
	// Limit bounds the messages, and Bytes their size. With a Limit of 0 the keeper only describes its log.
	Limit, Bytes int
	Position     store.Position
	ID           wire.ID
	// For a Summary, the member has all that Landmarks follow. Under Floor it cannot tell by an ID whether it has had a message.
	Landmarks []wire.ID
	Floor     uint64
	// Wait lets the keeper hold an empty page back for a moment, in case its log grows.
	Wait bool
	// Noted holds the heads of earlier previews. The reply says which of them its own heads cover.
	Noted []wire.ID
	// Enough, unless 0, asks for a Tally of about so many messages. The member has nothing above the height Top. For Newest and Before,
	// the tally takes the place of the entries. A keeper of an earlier release sends none.
	Enough int
	Top    uint64
	// A request goes Further from the record ID, or down from Roots, which the member lacks.
	Roots []wire.ID
	// For Before, Passed holds IDs that precede the position's message in the member's log. A keeper of an earlier release ignores them.
	Passed []wire.ID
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
	case Summary, Further:
		b = AppendList(binary.AppendUvarint(b, q.Floor), q.Landmarks)
	default:
	}
	if b = AppendList(appendFlag(b, q.Wait), q.Noted); q.Enough == 0 && len(q.Passed) == 0 {
		return b
	}
	if b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(q.Enough)), q.Top); len(q.Passed) > 0 {
		return AppendList(b, q.Passed)
	}
	if q.Span != Further {
		return b
	}
	if b = AppendList(b, q.Roots); len(q.Roots) > 0 {
		return b
	}
	return wire.AppendID(b, q.ID)
}

// ReadRequest ignores any fields that follow those that it knows.
func ReadRequest(r *wire.Reader) (q Request) {
	q.Span, q.Limit = Span(r.Count(int(Further))), r.Count(MaxPage)
	if q.Limit == 0 {
		return q
	}
	q.Bytes = r.Count(MaxPageBytes)
	switch q.Span {
	case Before, After:
		q.Position = readPosition(r)
	case ByID:
		q.ID = r.ID()
	case Summary, Further:
		q.Floor, q.Landmarks = r.Uvarint(), ReadList(r, maxLandmarks)
	default:
	}
	q.Wait, q.Noted = r.Byte() == 1, ReadList(r, MaxIDs)
	if r.Len() > 0 || q.Span == Further {
		q.Enough, q.Top = int(min(r.Uvarint(), maxCounted)), min(r.Uvarint(), wire.MaxHeight)
	}
	if q.Span == Before && r.Len() > 0 {
		q.Passed = ReadList(r, MaxIDs)
	}
	if q.Span != Further {
		return q
	}
	if q.Roots = ReadList(r, maxRoots); len(q.Roots) == 0 {
		q.ID = r.ID()
	}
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
