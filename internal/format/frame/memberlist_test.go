package frame_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	pin("3c 02 01 05 0000000000000005 06 01 0000000000000007 00 01 0000000000000007 00 04 c0000201 1d17", frame.MemberList{
		Edition: 2, Seen: 1, Asks: true, Sending: true, Sender: frame.Name{ID: 5, Turn: 1, Tenure: frame.Left},
		Names: []frame.Name{{ID: 7}}, Absent: []link.Contact{{ID: 7, Addr: netip.MustParseAddrPort("192.0.2.1:7447")}},
	}, frame.ReadMemberList)
	pin("3d 03 01 01 ID", frame.SuccessorQuery{Serial: 3, Heads: true, IDs: []wire.ID{id}}, frame.ReadSuccessorQuery)
	pin("3e 03 09 01 05 07", frame.Accepted{Serial: 3, From: 9, All: true, Limits: frame.Limits{Bytes: 5, Age: 7}}, frame.ReadAccepted)
}

func TestMalformedMemberListFrames(t *testing.T) {
	expectRefused(t, map[string]string{
		"unknown tenure": "3c 01 00 00 0000000000000005 03 00 00",
		"member zero":    "3c 01 00 00 0000000000000000 00 00 00",
	})
}

func TestLargestMemberListFramesFitAPacket(t *testing.T) {
	name := frame.Name{ID: 1, Turn: math.MaxUint16, Tenure: frame.Left}
	far := link.Contact{ID: 1, Addr: netip.MustParseAddrPort("[2001:db8::1]:7447")}
	expectFit(t, mesh.MaxPayload,
		frame.MemberList{
			Edition: math.MaxUint64, Seen: math.MaxUint64, Sender: name,
			Names: slices.Repeat([]frame.Name{name}, frame.MaxNames+frame.MaxLeft), Absent: slices.Repeat([]link.Contact{far}, frame.MaxAbsent),
		},
		frame.SuccessorQuery{Serial: math.MaxUint64, IDs: slices.Repeat([]wire.ID{{Height: wire.MaxHeight}}, frame.MaxQueried)})
}

func TestACeilingIsAFrameOfItsOwnAfterTheAccepted(t *testing.T) {
	f, data := frame.Accepted{Serial: 3, From: 9, Limits: frame.Limits{Bytes: 5, Ceiling: 10, Age: 7}}, unhex("3e 03 09 00 05 07 c8 01 0a")
	r := wire.NewReader(data)
	if r.Byte(); frame.ReadAccepted(&r) != f || r.Len() != 0 || !slices.Equal(f.Append(nil), data) {
		t.Errorf("it is written as %x", f.Append(nil))
	}
}
