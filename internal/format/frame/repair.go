package frame

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// The frames that fetch what a member lacks.
const (
	KindPiece   Kind = 1
	KindHave    Kind = 3
	KindWant    Kind = 4
	KindSummary Kind = 5
	KindList    Kind = 6
	KindListing Kind = 7
	KindInside  Kind = 17
)

// Have says that its sender holds a bundle and will serve it.
//
//	hop | ref
type Have struct {
	Hop Hop
	ID  wire.ID
}

// Append appends the frame.
func (h Have) Append(b []byte) []byte {
	return wire.AppendID(append(b, byte(KindHave), byte(h.Hop)), h.ID)
}

// ReadHave reads the frame after its kind.
func ReadHave(r *wire.Reader) Have { return Have{readHop(r), r.ID()} }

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
//	flags[1] | spare | ref | pieces held, as bits: the first 64 | the rest
type Want struct {
	Flags WantFlags
	// Spare is how many more pieces to send against loss.
	Spare int
	ID    wire.ID
	Have  piece.Held
}

// Append appends the frame.
func (w Want) Append(b []byte) []byte {
	b = wire.AppendID(append(b, byte(KindWant), byte(w.Flags), byte(w.Spare)), w.ID)
	return appendHeld(b, w.Have)
}

// ReadWant reads the frame after its kind.
func ReadWant(r *wire.Reader) Want {
	return Want{WantFlags(r.Byte()), r.Count(MaxSpare), r.ID(), readHeld(r)}
}

// Inside answers a Want for a message that its sender has in a packed bundle, which the asker needs anyway.
//
//	ref of the message | ref of the bundle
type Inside struct{ Message, Bundle wire.ID }

// Append appends the frame.
func (i Inside) Append(b []byte) []byte {
	return wire.AppendID(wire.AppendID(append(b, byte(KindInside)), i.Message), i.Bundle)
}

// ReadInside reads the frame after its kind.
func ReadInside(r *wire.Reader) Inside { return Inside{r.ID(), r.ID()} }

// List asks which bundles the receiver has from one ID up to a height.
//
//	from | below
type List struct {
	From  wire.ID
	Below uint64
}

// Append appends the frame.
func (l List) Append(b []byte) []byte { return l.appendFields(append(b, byte(KindList))) }

func (l List) appendFields(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendID(b, l.From), l.Below)
}

// ReadList reads the frame after its kind.
func ReadList(r *wire.Reader) List { return List{r.ID(), r.Height()} }

// MaxListing is the most IDs in a Listing: what fits one packet. A full one may have been cut short.
const MaxListing = 44

// Listing answers a List, in ascending order.
//
//	from | below | count, { rise in height | hash[20] }
type Listing struct {
	List List
	IDs  []wire.ID
}

// Append appends the frame.
func (l Listing) Append(b []byte) []byte {
	b = append(l.List.appendFields(append(b, byte(KindListing))), byte(len(l.IDs)))
	height := l.List.From.Height
	for _, ref := range l.IDs {
		b = wire.AppendID(b, wire.ID{Height: ref.Height - height, Hash: ref.Hash})
		height = ref.Height
	}
	return b
}

// ReadListing reads the frame after its kind.
func ReadListing(r *wire.Reader) Listing {
	l := Listing{List: ReadList(r)}
	l.IDs = make([]wire.ID, r.Count(MaxListing))
	last := l.List.From
	for i := range l.IDs {
		ref := r.ID()
		ref.Height += last.Height
		if ref.Height >= l.List.Below || ref.Compare(last) < 0 {
			r.Fail()
		}
		l.IDs[i], last = ref, ref
	}
	return l
}
