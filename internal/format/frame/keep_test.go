package frame_test

import (
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

type query wire.ID

func (q query) Append(b []byte) []byte { return frame.AppendQuery(b, wire.ID(q)) }

func init() {
	pin("08 ID", query(id), func(r *wire.Reader) query { return query(r.ID()) })
	pin("09 ID 02", frame.Receipt{ID: id, Floor: 2}, frame.ReadReceipt)
	pin("0a 04 ID", frame.Search{Radius: 4, ID: id}, frame.ReadSearch)
}
