package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// The frames that settle who holds what.
const (
	KindQuery   Kind = 8
	KindReceipt Kind = 9
	KindSearch  Kind = 10
)

// Search says that no member within Radius links of its sender holds ID.
//
//	radius[1] | ID
type Search struct {
	Radius uint8
	ID     wire.ID
}

// Append appends the frame.
func (s Search) Append(b []byte) []byte {
	return wire.AppendID(append(b, byte(KindSearch), s.Radius), s.ID)
}

// ReadSearch reads the frame after its kind.
func ReadSearch(r *wire.Reader) Search { return Search{r.Byte(), r.ID()} }

// AppendQuery appends a frame that asks for a receipt for id, now or once it is true.
//
//	ID
func AppendQuery(b []byte, id wire.ID) []byte { return wire.AppendID(append(b, byte(KindQuery)), id) }

// Receipt says that its sender has delivered ID, and has it on disk. So it has delivered all that ID
// depends on, from the height Floor up.
//
//	ID | floor
type Receipt struct {
	ID    wire.ID
	Floor uint64
}

// Append appends the frame.
func (f Receipt) Append(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendID(append(b, byte(KindReceipt)), f.ID), f.Floor)
}

// ReadReceipt reads what follows the kind.
func ReadReceipt(r *wire.Reader) Receipt { return Receipt{r.ID(), r.Height()} }
