package frame_test

import (
	"net/netip"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	far := link.Contact{ID: 7, Reach: link.Public, Addr: netip.MustParseAddrPort("192.0.2.1:7447")}
	pin("08 ID 01", frame.Query{ID: id, Passed: true}, frame.ReadQuery)
	pin("08 ID 02", frame.Query{ID: id, Leaving: true}, frame.ReadQuery)
	pin("09 ID 02 0304 8a", frame.Receipt{ID: id, From: 2, Mark: wire.FolderMark{3, 4}, Others: 5, Leaving: true}, frame.ReadReceipt)
	pin("09 ID 02 0304 0b", frame.Receipt{ID: id, From: 2, Mark: wire.FolderMark{3, 4}, Others: 5, Skipped: true}, frame.ReadReceipt)
	pin("0a 04 30 01 10 ID", frame.Search{Radius: 4, Life: 48, Stance: frame.Forgot, Taken: frame.StanceSet(0).With(frame.Insists), ID: id}, frame.ReadSearch)
	pin("28 01 ID 01 0000000000000007 01 04 c0000201 1d17", frame.Holder{Hops: 1, ID: id, Way: []link.Contact{far}}, frame.ReadHolder)
	pin("29 03 00", frame.AskHeads{Serial: 3}, frame.ReadAskHeads)
	pin("29 03 01 ID", frame.AskHeads{Serial: 3, After: id}, frame.ReadAskHeads)
	pin("2a 03 05 09 01 ID", frame.Heads{Serial: 3, Flags: frame.HeadsMore | frame.HeadsSynced, Top: 9, IDs: []wire.ID{id}}, frame.ReadHeads)
	pin("2b 01 0000000000000002 03", frame.AskCut{Kind: frame.CutAtMeeting, Edition: 2, Page: 3}, frame.ReadAskCut)
	pin("2c 00 0000000000000002 04 03 02 dead", frame.CutPage{Edition: 2, Pages: 4, Page: 3, Data: []byte{0xde, 0xad}}, frame.ReadCutPage)
}

func TestMalformedKeepFrames(t *testing.T) {
	expectRefused(t, map[string]string{"unknown stance": "0a 04 30 05 ID", "page past the last": "2c 00 0000000000000002 04 04 02 dead"})
}

func TestLargestKeepFramesFitAPacket(t *testing.T) {
	expectFit(t, mesh.MaxPayload,
		frame.Heads{Serial: 1 << 60, Top: high.Height, IDs: slices.Repeat([]wire.ID{high}, frame.MaxHeads)},
		frame.CutPage{Pages: 1 << 13, Page: 1 << 12, Data: make([]byte, frame.CutPageLen)})
}
