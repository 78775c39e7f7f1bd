package frame_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	pin("01 PIECE", stripe, frame.ReadPiece)
	pin("14 REF REF", frame.Inside{Message: ref, Bundle: ref}, frame.ReadInside)
	pin("03 0f REF", frame.Have{Hop: frame.FarHop, ID: ref}, frame.ReadHave)
	pin("04 05 02 09 0102 64 REF 0a 00 00", frame.Want{
		Flags: frame.WantStriped | frame.WantHistory, Spare: 2, Most: 9, Stamp: 0x102, Patience: 100 * time.Millisecond, ID: ref, Have: piece.Held{0b1010},
	}, frame.ReadWant)
	pin("11 01 0102 03 PIECE", frame.Answer{Flags: frame.AnswerHistory, Stamp: 0x102, Of: 3, Piece: stripe}, frame.ReadAnswer)
	pin("12 64 REF", frame.Decline{Wait: 100 * time.Millisecond, ID: ref}, frame.ReadDecline)
	pin("13 02 ID REF", frame.Offer{IDs: []wire.ID{id, ref}}, frame.ReadOffer)
	readSummary := func(r *wire.Reader) *frame.Summary { return new(frame.ReadSummary(r, nil)) }
	pin("05 05 07 02 0000000000000009 00000003 01 ID",
		&frame.Summary{Flags: frame.SummaryAsks | frame.SummaryAcks, Top: 7, Floor: 2, Digest: 9, Ack: 3, Heads: []wire.ID{id}}, readSummary)
	pin("05 08 07 02 0000000000000009 03 00 01 ID",
		&frame.Summary{Flags: frame.SummaryQuestion, Top: 7, Floor: 2, Digest: 9, Serial: 3, Heads: []wire.ID{id}}, readSummary)
	pin("05 08 07 02 0000000000000009 03 01 ID 01 REF",
		&frame.Summary{Flags: frame.SummaryQuestion, Top: 7, Floor: 2, Digest: 9, Serial: 3, After: id, Heads: []wire.ID{ref}}, readSummary)
	pin("05 9002 07 02 0000000000000009 03 01 ID",
		&frame.Summary{Flags: frame.SummaryAnswer | frame.SummaryNewcomer, Top: 7, Floor: 2, Digest: 9, Serial: 3, Heads: []wire.ID{id}}, readSummary)
	span := frame.Span{From: id, To: wire.ID{Height: 304}}
	pin("06 07 02 02 0501aa b00200 00 0501aa b00200 03 0000000000000009",
		frame.Compare{Serial: 7, Pages: 2, Ranges: []frame.Range{{Span: span}, {Span: span, Count: 3, Sum: 9}}}, frame.ReadCompare)
	pin("07 07 02 0501aa b00200 02 a702 HASH 03 HASH",
		frame.Verdict{Serial: 7, Flags: frame.VerdictLast, Span: span, IDs: []wire.ID{ref, {Height: 303, Hash: ref.Hash}}}, frame.ReadVerdict)
}

func TestMalformedRepairFrames(t *testing.T) {
	expectRefused(t, map[string]string{
		"piece of nothing":          "01 REF 00 00",
		"index past the last piece": "01 REF 1f 10 dead",
		"hop past the last":         "03 10 REF",
		"listing above its range":   "07 00 00 ac0200 b00200 01 04 HASH",
		"listing below its range":   "07 00 00 0501aa b00200 01 00" + strings.Repeat("00", wire.HashSize),
		"too many spare pieces":     "04 00 08 09 0000 01 REF 00 00 00",
		"empty span":                "07 00 00 b00200 b00200 00",
	})
}

func TestLargestRepairFramesFitAPacket(t *testing.T) {
	long := wire.ID{Height: high.Height, Hash: [wire.HashSize]byte{wire.HashSize - 1: 1}}
	widest, rising := frame.Span{From: long, To: long}, make([]wire.ID, frame.PageSize)
	for i := range rising {
		rising[i].Height = 2*high.Height + uint64(i)*frame.MaxRise
	}
	expectFit(t, mesh.MaxPayload,
		&frame.Summary{
			Flags: frame.SummaryAcks | frame.SummaryQuestion | frame.SummaryNewcomer, Top: high.Height, Floor: high.Height,
			Serial: 1 << 63, After: high, Heads: slices.Repeat([]wire.ID{high}, frame.MaxSummaryHeads),
		},
		frame.Offer{IDs: slices.Repeat([]wire.ID{high}, frame.MaxOffer)},
		frame.Answer{Piece: largest},
		frame.Compare{Ranges: slices.Repeat([]frame.Range{{Span: widest, Count: frame.MaxCount}}, frame.MaxRanges)},
		frame.Verdict{Span: widest, IDs: rising})
}
