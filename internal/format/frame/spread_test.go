package frame_test

import (
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	pin("02 03 PIECE", frame.Push{Hop: 3, Piece: stripe}, frame.ReadPush)
	pin("0b 01 KEY 0000000000000002 02 6869 SIGNATURE",
		&frame.Ephemeral{Hop: 1, Author: wire.Key{0xbb}, Nonce: 2, Payload: []byte("hi"), Signature: wire.Signature{0xcc}},
		func(r *wire.Reader) *frame.Ephemeral { return new(frame.ReadEphemeral(r)) })
	pin("0c 02 KEY SIGNATURE PIECE", &frame.Stripe{Hop: 2, Publisher: wire.Key{0xbb}, Signature: wire.Signature{0xcc}, Piece: stripe},
		func(r *wire.Reader) *frame.Stripe { return new(frame.ReadStripe(r)) })
	pin("0d 01 8001 20 30 11", frame.Order{Flags: frame.OrderStripes, Stripes: 0x8001, WholeReach: 32, StripeReach: 48, Depth: 17}, frame.ReadOrder)
}

func TestMalformedSpreadFrames(t *testing.T) {
	expectRefused(t, map[string]string{"stripe that is not striped": "0c 02 KEY SIGNATURE REF 04 00 dead"})
}

func TestLargestSpreadFramesFitAPacket(t *testing.T) {
	expectFit(t, mesh.MaxPayload, frame.Push{Piece: largest}, &frame.Stripe{Piece: largest})
	expectFit(t, mesh.MaxPayload+link.MaxPacket-link.UsualPacket, &frame.Ephemeral{Payload: make([]byte, frame.MaxEphemeral)})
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
