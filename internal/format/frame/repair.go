package frame

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// The frames that fetch what a member lacks.
const (
	KindPiece   Kind = 1
	KindHave    Kind = 3
	KindWant    Kind = 4
	KindAnswer  Kind = 17
	KindDecline Kind = 18
	KindOffer   Kind = 19
	KindInside  Kind = 20
)

// Have says that its sender holds a new bundle and will serve it.
//
//	hop | ID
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
	// WantAlone asks for a message by itself, even if it travelled inside a packed bundle.
	WantAlone
	// WantBulk says that the asker lacks megabytes for each neighbour, so that the server need not wait to find that out.
	WantBulk
)

// MaxSpare is the most pieces that a Want may ask for beyond those it needs.
const MaxSpare = 7

// Stamp is the asker's clock in milliseconds, which wraps. An answer echoes it, and so can be timed whichever
// request it is to.
type Stamp uint16

func (s Stamp) append(b []byte) []byte { return binary.BigEndian.AppendUint16(b, uint16(s)) }

func readStamp(r *wire.Reader) Stamp { return Stamp(r.Byte())<<8 | Stamp(r.Byte()) }

// MaxWait is the longest time that a frame can name.
const MaxWait = 30 * time.Second

func appendWait(b []byte, d time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(min(d, MaxWait).Milliseconds()))
}

func readWait(r *wire.Reader) time.Duration {
	return time.Duration(r.Count(int(MaxWait.Milliseconds()))) * time.Millisecond
}

// Want asks for enough pieces to complete a bundle.
//
//	flags[1] | spare | most[1] | stamp[2] | patience in ms | ID | pieces held
type Want struct {
	Flags WantFlags
	// Spare is how many more pieces to send against loss, and Most how many to send in all.
	Spare int
	Most  uint8
	Stamp Stamp
	// Patience is how long the answer may wait at the server before the asker turns elsewhere.
	Patience time.Duration
	ID       wire.ID
	Have     piece.Held
}

// Append appends the frame.
func (w Want) Append(b []byte) []byte {
	b = appendWait(w.Stamp.append(append(b, byte(KindWant), byte(w.Flags), byte(w.Spare), w.Most)), w.Patience)
	return appendHeld(wire.AppendID(b, w.ID), w.Have)
}

// ReadWant reads the frame after its kind.
func ReadWant(r *wire.Reader) Want {
	return Want{WantFlags(r.Byte()), r.Count(MaxSpare), r.Byte(), readStamp(r), readWait(r), r.ID(), readHeld(r)}
}

// AnswerFlags qualify an Answer.
type AnswerFlags uint8

// AnswerHistory marks the answer to a Want for history.
const AnswerHistory AnswerFlags = 1

// AnswerShort says that the sender has only some pieces of the bundle.
const AnswerShort AnswerFlags = 2

// Answer is one of the pieces that a Want asked for.
//
//	flags[1] | stamp[2] | pieces in the answer[1] | piece
type Answer struct {
	Flags AnswerFlags
	Stamp Stamp
	Of    uint8
	Piece Piece
}

// Append appends the frame.
func (a Answer) Append(b []byte) []byte {
	return a.Piece.appendFields(append(a.Stamp.append(append(b, byte(KindAnswer), byte(a.Flags))), a.Of))
}

// ReadAnswer reads the frame after its kind.
func ReadAnswer(r *wire.Reader) Answer {
	return Answer{AnswerFlags(r.Byte()), readStamp(r), r.Byte(), ReadPiece(r)}
}

// Decline says that a Want will not be answered.
//
//	wait in ms | ID
type Decline struct {
	// Wait is how long the answer would have had to wait, or 0 if the sender lacks the bundle.
	Wait time.Duration
	ID   wire.ID
}

// Append appends the frame.
func (d Decline) Append(b []byte) []byte {
	return wire.AppendID(appendWait(append(b, byte(KindDecline)), d.Wait), d.ID)
}

// ReadDecline reads the frame after its kind.
func ReadDecline(r *wire.Reader) Decline { return Decline{readWait(r), r.ID()} }

// Inside answers a Want for a message with the packed bundle in which its sender delivered it.
//
//	ID of the message | ID of the bundle
type Inside struct{ Message, Bundle wire.ID }

// Append appends the frame.
func (i Inside) Append(b []byte) []byte {
	return wire.AppendID(wire.AppendID(append(b, byte(KindInside)), i.Message), i.Bundle)
}

// ReadInside reads the frame after its kind.
func ReadInside(r *wire.Reader) Inside { return Inside{r.ID(), r.ID()} }

// MaxOffer is the most IDs in an Offer.
const MaxOffer = 32

// Offer names history that its sender has just fetched, and will serve.
//
//	count, IDs
type Offer struct{ IDs []wire.ID }

// Append appends the frame.
func (o Offer) Append(b []byte) []byte { return wire.AppendIDs(append(b, byte(KindOffer)), o.IDs) }

// ReadOffer reads the frame after its kind.
func ReadOffer(r *wire.Reader) Offer { return Offer{r.IDs(nil, MaxOffer)} }
