package frame_test

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/census"
)

type appender interface{ Append([]byte) []byte }

type query wire.ID

func (q query) Append(b []byte) []byte { return frame.AppendQuery(b, wire.ID(q)) }

// read returns the next frame, or nil if it is malformed.
func read(r *wire.Reader) appender {
	var f appender
	switch frame.Kind(r.Byte()) {
	case frame.KindPiece:
		f = frame.ReadPiece(r)
	case frame.KindPush:
		f = frame.ReadPush(r)
	case frame.KindHave:
		f = frame.ReadHave(r)
	case frame.KindInside:
		f = frame.ReadInside(r)
	case frame.KindWant:
		f = frame.ReadWant(r)
	case frame.KindSummary:
		f = new(frame.ReadSummary(r, nil))
	case frame.KindList:
		f = frame.ReadList(r)
	case frame.KindListing:
		f = frame.ReadListing(r)
	case frame.KindQuery:
		f = query(r.ID())
	case frame.KindReceipt:
		f = frame.ReadReceipt(r)
	case frame.KindSearch:
		f = frame.ReadSearch(r)
	case frame.KindEphemeral:
		f = new(frame.ReadEphemeral(r))
	case frame.KindStripe:
		f = new(frame.ReadStripe(r))
	case frame.KindOrder:
		f = frame.ReadOrder(r)
	case frame.KindNotice:
		f = new(frame.ReadNotice(r))
	case frame.KindHand:
		f = frame.ReadHand(r)
	case frame.KindBeat:
		f = frame.ReadBeat(r, nil)
	}
	if r.Err() != nil {
		return nil
	}
	return f
}

var (
	ref    = wire.Ref{Height: 300, Prefix: 0x0102030405060708}
	id     = wire.ID{Height: 5, Hash: [wire.HashSize]byte{0xaa}}
	stripe = frame.Piece{Ref: ref, Shape: piece.Shape{Size: 15, Striped: true}, Index: 9, Data: []byte{0xde, 0xad}}

	parts = strings.NewReplacer(" ", "",
		"PIECE", "ac020102030405060708"+"1f09dead", "REF", "ac020102030405060708", "ID", "05aa"+strings.Repeat("00", 19),
		"KEY", "bb"+strings.Repeat("00", 31), "SIGNATURE", "cc"+strings.Repeat("00", 63), "CENSUS", "12"+strings.Repeat("00", 15))
)

func unhex(layout string) []byte {
	data, err := hex.DecodeString(parts.Replace(layout))
	if err != nil {
		panic(err)
	}
	return data
}

// samples has one frame of each kind, by its bytes.
var samples = map[string]appender{
	"01 PIECE":        stripe,
	"02 03 PIECE":     frame.Push{Hop: 3, Piece: stripe},
	"11 REF REF":      frame.Inside{Message: ref, Bundle: ref},
	"03 0f REF":       frame.Have{Hop: frame.FarHop, Ref: ref},
	"04 05 02 REF 0a": frame.Want{Flags: frame.WantStriped | frame.WantHistory, Spare: 2, Ref: ref, Have: 0b1010},
	"05 01 07 02 0000000000000009 00000003 01 ID": &frame.Summary{
		Flags: frame.SummaryAsks, Top: 7, Floor: 2, Digest: 9, Notice: 3, Heads: []wire.ID{id},
	},
	"06 REF b002": frame.List{From: ref, Below: 304},
	"07 REF b002 02 00 0102030405060708 03 0000000000000001": frame.Listing{
		List: frame.List{From: ref, Below: 304}, Refs: []wire.Ref{ref, {Height: 303, Prefix: 1}},
	},
	"08 ID":    query(id),
	"09 ID 02": frame.Receipt{ID: id, Floor: 2},
	"0a 04 ID": frame.Search{Radius: 4, ID: id},
	"0b 01 KEY 0000000000000002 02 6869 SIGNATURE": &frame.Ephemeral{
		Hop: 1, Author: wire.Key{0xbb}, Nonce: 2, Payload: []byte("hi"), Signature: wire.Signature{0xcc},
	},
	"0c 02 KEY SIGNATURE PIECE": &frame.Stripe{Hop: 2, Publisher: wire.Key{0xbb}, Signature: wire.Signature{0xcc}, Piece: stripe},
	"0d 01 8001 20 30 11":       frame.Order{Flags: frame.OrderStripes, Stripes: 0x8001, WholeReach: 32, StripeReach: 48, Depth: 17},
	"0e CENSUS 06 01 04 c0000201 1d17": &frame.Notice{
		Census: census.Sketch{0x12},
		Roster: frame.Roster{Term: 6, Crew: [frame.CrewSize]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7447")}},
	},
	"0e CENSUS 07 05 04 c0000201 1d17": &frame.Notice{
		Census: census.Sketch{0x12},
		Roster: frame.Roster{Term: 7, Crew: [frame.CrewSize]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7447")}, Choked: true},
	},
	"0f 02 PIECE":       frame.Hand{Role: 2, Piece: stripe},
	"10 5a 01 01020304": frame.Beat{Lag: 90, Marks: []frame.Mark{frame.MarkOf(ref)}},
}

func TestFixedBytes(t *testing.T) {
	for layout, f := range samples {
		data := unhex(layout)
		r := wire.NewReader(data)
		if got := read(&r); !bytes.Equal(f.Append(nil), data) || !reflect.DeepEqual(got, f) || r.Len() != 0 {
			t.Errorf("%s: %T is written as %x, and read as %+v", layout, f, f.Append(nil), got)
		}
		for cut := range data {
			if r := wire.NewReader(data[:cut]); read(&r) != nil {
				t.Errorf("%s is accepted when cut to %d bytes", layout, cut)
			}
		}
	}
}

func TestMalformedFrames(t *testing.T) {
	for name, layout := range map[string]string{
		"piece of nothing":           "01 REF 00 00",
		"index past the last piece":  "01 REF 1f 10 dead",
		"stripe of too much":         "01 REF 838801 00" + strings.Repeat("00", piece.MaxLen+1),
		"stripe that is not striped": "0c 02 KEY SIGNATURE REF 04 00 dead",
		"hop past the last":          "03 10 REF",
		"unknown role":               "0f 03 PIECE",
		"listing above its range":    "07 REF b002 01 04 0102030405060708",
		"listing below its range":    "07 REF b002 01 00 0000000000000000",
		"too many spare pieces":      "04 00 08 REF 00",
	} {
		if r := wire.NewReader(unhex(layout)); read(&r) != nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestLargestFramesFitAPacket(t *testing.T) {
	high := wire.Ref{Height: 1 << 55}
	largest := frame.Piece{Ref: high, Shape: piece.Shape{Size: piece.MaxStriped, Striped: true}, Data: make([]byte, piece.MaxLen)}
	for _, f := range []appender{
		frame.Push{Piece: largest}, &frame.Ephemeral{Payload: make([]byte, frame.MaxEphemeral)},
		&frame.Summary{Top: high.Height, Floor: high.Height, Heads: slices.Repeat([]wire.ID{{Height: high.Height}}, frame.MaxSummaryHeads)},
		frame.Listing{List: frame.List{From: high, Below: high.Height + 1}, Refs: slices.Repeat([]wire.Ref{high}, frame.MaxListing)},
		&frame.Stripe{Piece: largest},
	} {
		if size := len(f.Append(nil)); size > mesh.MaxPayload {
			t.Errorf("%T takes %d of %d bytes", f, size, mesh.MaxPayload)
		}
	}
	for _, f := range []appender{frame.Hand{Piece: largest}, frame.Beat{Lag: 1 << 20, Marks: make([]frame.Mark, frame.MaxBeatMarks)}} {
		if size := len(f.Append(nil)); size > mesh.MaxLetter {
			t.Errorf("%T takes %d of %d bytes", f, size, mesh.MaxLetter)
		}
	}
}

func FuzzFrames(f *testing.F) {
	for layout := range samples {
		f.Add(unhex(layout))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		for got := read(&r); got != nil; got = read(&r) {
			if again := wire.NewReader(got.Append(nil)); !reflect.DeepEqual(read(&again), got) || again.Len() != 0 {
				t.Errorf("%+v does not survive being written and read", got)
			}
		}
	})
}

func TestUplinkIsToldToWithinAFifthAndNeverOverstated(t *testing.T) {
	for rate := 20_000.0; rate < 3e6; rate *= 1.03 {
		flags := frame.UplinkFlags(rate)
		if told := (flags | frame.OrderSpent).Uplink(); told > rate || told < rate/1.2 || flags&(frame.OrderStripes|frame.OrderHungry|frame.OrderSpent) != 0 {
			t.Errorf("%.0f B/s is told as %.0f, in flags %08b", rate, told, flags)
		}
	}
	if least, most := frame.UplinkFlags(0), frame.UplinkFlags(1e12); least != 0 || most != 0xf8 {
		t.Errorf("the ends are %08b and %08b", least, most)
	}
}
