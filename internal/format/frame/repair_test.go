package frame_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	pin("01 PIECE", stripe, frame.ReadPiece)
	pin("11 REF REF", frame.Inside{Message: ref, Bundle: ref}, frame.ReadInside)
	pin("03 0f REF", frame.Have{Hop: frame.FarHop, ID: ref}, frame.ReadHave)
	pin("04 05 02 REF 0a 00 00", frame.Want{Flags: frame.WantStriped | frame.WantHistory, Spare: 2, ID: ref, Have: piece.Held{0b1010}}, frame.ReadWant)
	pin("05 01 07 02 0000000000000009 00000003 01 ID",
		&frame.Summary{Flags: frame.SummaryAsks, Top: 7, Floor: 2, Digest: 9, Notice: 3, Heads: []wire.ID{id}},
		func(r *wire.Reader) *frame.Summary { return new(frame.ReadSummary(r, nil)) })
	pin("06 REF b002", frame.List{From: ref, Below: 304}, frame.ReadList)
	pin("07 REF b002 02 00 HASH 03 HASH",
		frame.Listing{List: frame.List{From: ref, Below: 304}, IDs: []wire.ID{ref, {Height: 303, Hash: ref.Hash}}}, frame.ReadListing)
}

func TestMalformedRepairFrames(t *testing.T) {
	expectRefused(t, map[string]string{
		"piece of nothing":          "01 REF 00 00",
		"index past the last piece": "01 REF 1f 10 dead",
		"hop past the last":         "03 10 REF",
		"listing above its range":   "07 REF b002 01 04 HASH",
		"listing below its range":   "07 REF b002 01 00" + strings.Repeat("00", wire.HashSize),
		"too many spare pieces":     "04 00 08 REF 00 00",
	})
}

func TestLargestRepairFramesFitAPacket(t *testing.T) {
	expectFit(t, mesh.MaxPayload,
		&frame.Summary{Top: high.Height, Floor: high.Height, Heads: slices.Repeat([]wire.ID{high}, frame.MaxSummaryHeads)},
		frame.Listing{List: frame.List{From: high, Below: high.Height + 1}, IDs: slices.Repeat([]wire.ID{high}, frame.MaxListing)})
}
