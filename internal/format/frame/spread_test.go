package frame_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

const loneMessage = "03 01 REF KEY 010203040506 02 6869 SIGNATURE"

func init() {
	pin("02 03 PIECE", frame.Push{Hop: 3, Piece: stripe}, frame.ReadPush)
	lone := unhex(loneMessage)
	b, _ := wire.Parse(wire.ChannelID{7}, lone)
	pin("16 03"+loneMessage, frame.Lone{Hop: 3, Piece: frame.Cut(new(piece.Cutter), b, false, 0)},
		func(r *wire.Reader) frame.Lone { return frame.ReadLone(r, wire.ChannelID{7}) })
	pin("0b 01 KEY 0000000000000002 02 6869 SIGNATURE",
		&frame.Ephemeral{Hop: 1, Author: wire.Key{0xbb}, Nonce: 2, Payload: []byte("hi"), Signature: wire.Signature{0xcc}},
		func(r *wire.Reader) *frame.Ephemeral { return new(frame.ReadEphemeral(r)) })
	pin("0c 32 KEY SIGNATURE PIECE", &frame.Stripe{Hop: 2, Seeds: 3, Publisher: wire.Key{0xbb}, Signature: wire.Signature{0xcc}, Piece: stripe},
		func(r *wire.Reader) *frame.Stripe { return new(frame.ReadStripe(r)) })
	pin("0d 05 04 02 8001 0100 0f 0e 03 e209 5a 27 0d 0b", frame.Order{
		Serial: 5, Ack: 4, Flags: frame.OrderFed, Stripes: 0x8001, Granted: 0x100, Withheld: 15, Misses: 14, Tie: frame.TiePush,
		Standing: frame.Standing{Uplink: 1_250_000, Near: 90 * time.Millisecond, Slots: 39, Load: 13, Loss: 11},
	}, frame.ReadOrder)
	pin("15 0102030405060708 09", frame.Seeded{Prefix: 0x0102030405060708, Index: 9}, frame.ReadSeeded)
}

func TestMalformedSpreadFrames(t *testing.T) {
	expectRefused(t, map[string]string{
		"stripe that is not striped": "0c 02 KEY SIGNATURE REF 04 00 dead",
		"lone bundle that is packed": "16 00 04 KEY 0000 00 00 00 SIGNATURE",
		"lone message of two pieces": "16 00 03 00 KEY 010203040506 8407" + strings.Repeat("00", 900) + "SIGNATURE",
	})
}

func TestLargestSpreadFramesFitAPacket(t *testing.T) {
	expectFit(t, mesh.MaxPayload, frame.Push{Piece: largest}, &frame.Stripe{Piece: largest})
	expectFit(t, mesh.MaxPayload+link.MaxPacket-link.UsualPacket, &frame.Ephemeral{Payload: make([]byte, frame.MaxEphemeral)})
}
