package frame_test

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	const ms = time.Millisecond
	readNotice := func(r *wire.Reader) *frame.Notice { return new(frame.ReadNotice(r)) }
	addr := netip.MustParseAddrPort("192.0.2.1:7447")
	roster := &frame.Roster{
		Term: 6, Since: 2, Haste: 9, Servers: 1, Carrier: wire.Key{0xbb}, Copies: 3, Crew: [frame.CrewSize]netip.AddrPort{1: addr},
		Issuer: wire.Key{0xbb}, Signature: wire.Signature{0xcc},
	}
	pin("0e 07 CENSUS 00000009 02 01", &frame.Notice{Epoch: 7, Census: census.Sketch{0x12}, Mark: 9, Hops: 2, Asks: true}, readNotice)
	pin("0e 00 CENSUS 00000000 00 36 06 02 09 KEY 07 02 04c00002011d17 KEY SIGNATURE", &frame.Notice{Census: census.Sketch{0x12}, Declines: true, Server: true, Stalled: true, Roster: roster}, readNotice)
	pin("0f 05 1f 0000000000000009 02 00 dead", frame.Hand{Progress: frame.Progress{Top: 5, Parked: 3, Stuck: true, Returning: true, Holds: true}, Prefix: 9, Size: 2, Data: []byte{0xde, 0xad}}, frame.ReadHand)
	pin("10 01 0f 28", frame.Beat{Rank: 1, Period: 15 * ms, Pending: 40 * ms}, frame.ReadBeat)
	pin("20 0000000000000009 05 64 5a ID", frame.Ack{Prefix: 9, Outcome: frame.Lacks, Credit: frame.Credit{Window: 100, Wait: 90 * ms, Full: true}, Dep: id}, frame.ReadAck)
	pin("22 03 0102 01 ff", frame.Along{Back: true, Path: frame.Path{Len: 1, Slots: [frame.MaxHops]uint16{0x102}}, Frame: []byte{0xff}}, frame.ReadAlong)
}

func TestMalformedCarryFrames(t *testing.T) {
	expectRefused(t, map[string]string{
		"a fragment past the end": "0f 05 03 0000000000000009 02 01 dead",
		"an empty message":        "0f 05 03 0000000000000009 00 00",
		"an unknown rank":         "10 03 0f",
		"too long a path":         "22 12",
	})
}

func TestLargestCarryFramesFit(t *testing.T) {
	hand := frame.Hand{Progress: frame.Progress{Top: wire.MaxHeight, Parked: wire.MaxHeight}, Size: frame.MaxHanded, Data: make([]byte, frame.FragmentLen)}
	along := frame.Along{Path: frame.Path{Len: frame.MaxHops}, Frame: hand.Append(nil)}
	expectFit(t, mesh.MaxLetter, hand)
	expectFit(t, mesh.MaxPayload, along)
	if r := wire.NewReader(along.Append(nil)); read(&r) == nil {
		t.Error("the largest fragment cannot go along links")
	}
}
