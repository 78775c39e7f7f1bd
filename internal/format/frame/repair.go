package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// WantFlags qualify a Want.
type WantFlags uint8

const (
	// WantStriped asks for stripes, which the asker has some of.
	WantStriped WantFlags = 1 << iota
	// WantFromEnd asks for the highest indexes, so that two neighbours asked at once send different pieces.
	WantFromEnd
	// WantHistory marks catch-up, which is served behind live traffic.
	WantHistory
	// WantAgain marks history that was asked for before, and holds up what came since. Outside history it
	// asks for a message even if it is inside a packed bundle.
	WantAgain
)

// MaxSpare is the most pieces that a Want may ask for beyond those it needs.
const MaxSpare = 7

// Want asks for enough pieces to complete a bundle.
//
//	flags[1] | spare | ref | set of pieces held
type Want struct {
	Flags WantFlags
	// Spare is how many more pieces to send against loss.
	Spare int
	Ref   wire.Ref
	Have  piece.Set
}

// Append appends the frame.
func (w Want) Append(b []byte) []byte {
	b = wire.AppendRef(append(b, byte(KindWant), byte(w.Flags), byte(w.Spare)), w.Ref)
	return binary.AppendUvarint(b, uint64(w.Have))
}

// ReadWant reads the frame after its kind.
func ReadWant(r *wire.Reader) Want {
	return Want{WantFlags(r.Byte()), r.Count(MaxSpare), r.Ref(), piece.Set(r.Uvarint())}
}

// Inside answers a Want for a message that its sender has in a packed bundle, which the asker needs anyway.
//
//	ref of the message | ref of the bundle
type Inside struct{ Message, Bundle wire.Ref }

// Append appends the frame.
func (i Inside) Append(b []byte) []byte {
	return wire.AppendRef(wire.AppendRef(append(b, byte(KindInside)), i.Message), i.Bundle)
}

// ReadInside reads the frame after its kind.
func ReadInside(r *wire.Reader) Inside { return Inside{r.Ref(), r.Ref()} }

// List asks which bundles the receiver has from one Ref up to a height.
//
//	from | below
type List struct {
	From  wire.Ref
	Below uint64
}

// Append appends the frame.
func (l List) Append(b []byte) []byte { return l.appendFields(append(b, byte(KindList))) }

func (l List) appendFields(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendRef(b, l.From), l.Below)
}

// ReadList reads the frame after its kind.
func ReadList(r *wire.Reader) List { return List{r.Ref(), r.Height()} }

// MaxListing is the most Refs in a Listing: what fits one packet. A full one may have been cut short.
const MaxListing = 112

// Listing answers a List, in ascending order.
//
//	from | below | count, { rise in height | prefix[8] }
type Listing struct {
	List List
	Refs []wire.Ref
}

// Append appends the frame.
func (l Listing) Append(b []byte) []byte {
	b = append(l.List.appendFields(append(b, byte(KindListing))), byte(len(l.Refs)))
	height := l.List.From.Height
	for _, ref := range l.Refs {
		b = wire.AppendRef(b, wire.Ref{Height: ref.Height - height, Prefix: ref.Prefix})
		height = ref.Height
	}
	return b
}

// ReadListing reads the frame after its kind.
func ReadListing(r *wire.Reader) Listing {
	l := Listing{List: ReadList(r)}
	l.Refs = make([]wire.Ref, r.Count(MaxListing))
	last := l.List.From
	for i := range l.Refs {
		ref := r.Ref()
		ref.Height += last.Height
		if ref.Height >= l.List.Below || ref.Compare(last) < 0 {
			r.Fail()
		}
		l.Refs[i], last = ref, ref
	}
	return l
}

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
