package paged

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// Array is where rows of one kind lie in an index.
type Array struct{ FirstPage, Rows, Width int }

func (a Array) perPage() int { return PageRoom / a.Width }

func (a Array) EndPage() int { return a.FirstPage + (a.Rows+a.perPage()-1)/a.perPage() }

// IDSize is the length of an ID in a row.
const IDSize = 8 + wire.HashSize

// AppendFixedID appends an ID so that its bytes sort as IDs do.
func AppendFixedID(b []byte, id *wire.ID) []byte {
	return append(binary.BigEndian.AppendUint64(b, id.Height), id.Hash[:]...)
}

func FixedID(row []byte) wire.ID {
	return wire.ID{Height: binary.BigEndian.Uint64(row), Hash: [wire.HashSize]byte(row[8:])}
}

// TwoCounts puts the count of a file's posts above that of its other rows. So a file from before format 5 has none.
func TwoCounts(rows, posts int) uint64 { return uint64(posts)<<32 | uint64(rows) }

func ReadTwoCounts(r *wire.Reader, maxRows, maxPosts uint64) (rows, posts int) {
	both := r.Uvarint()
	if both&math.MaxUint32 > maxRows || both>>32 > maxPosts {
		r.Fail()
		return 0, 0
	}
	return int(both & math.MaxUint32), int(both >> 32)
}
