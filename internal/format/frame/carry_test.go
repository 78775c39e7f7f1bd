package frame_test

import (
	"net/netip"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/census"
)

func init() {
	readNotice := func(r *wire.Reader) *frame.Notice { return new(frame.ReadNotice(r)) }
	crew := [frame.CrewSize]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7447")}
	pin("0e 00 CENSUS 06 01 04 c0000201 1d17", &frame.Notice{Census: census.Sketch{0x12}, Roster: frame.Roster{Term: 6, Crew: crew}}, readNotice)
	pin("0e 00 CENSUS 07 05 04 c0000201 1d17", &frame.Notice{Census: census.Sketch{0x12}, Roster: frame.Roster{Term: 7, Crew: crew, Choked: true}}, readNotice)
	pin("0f 02 PIECE", frame.Hand{Role: 2, Piece: stripe}, frame.ReadHand)
	pin("10 5a 01 01020304", frame.Beat{Lag: 90, Marks: []frame.Mark{frame.MarkOf(ref)}}, func(r *wire.Reader) frame.Beat { return frame.ReadBeat(r, nil) })
}

func TestMalformedCarryFrames(t *testing.T) {
	expectRefused(t, map[string]string{"unknown role": "0f 03 PIECE"})
}

func TestLargestCarryFramesFitALetter(t *testing.T) {
	expectFit(t, mesh.MaxLetter, frame.Hand{Piece: largest}, frame.Beat{Lag: 1 << 20, Marks: make([]frame.Mark, frame.MaxBeatMarks)})
}
