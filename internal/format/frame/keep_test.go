package frame_test

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

func init() {
	far := link.Contact{ID: 7, Reach: link.Public, Addr: netip.MustParseAddrPort("192.0.2.1:7447")}
	pin("08 ID 01", frame.Query{ID: id, Passed: true}, frame.ReadQuery)
	pin("08 ID 06", frame.Query{ID: id, Glance: true, Pin: true}, frame.ReadQuery)
	pin("09 ID 02 0304 8a", frame.Receipt{ID: id, From: 2, Mark: wire.FolderMark{3, 4}, Others: 5, Leaving: true}, frame.ReadReceipt)
	pin("09 ID 02 0304 0b", frame.Receipt{ID: id, From: 2, Mark: wire.FolderMark{3, 4}, Others: 5, Skipped: true}, frame.ReadReceipt)
	pin("0a ID 05 09 14", frame.Search{ID: id, Reply: true, Stance: frame.Forgot, Flags: frame.SearchWanted | frame.SearchInsists, Life: 2 * time.Second}, frame.ReadSearch)
	pin("0a ID 02 00 00 01 01 0000000000000007 01 04 c0000201 1d17", frame.Search{ID: id, Claim: &frame.Claim{Hops: 1, Way: []link.Contact{far}}}, frame.ReadSearch)
	pin("2b 01 0000000000000002 03", frame.AskCut{Kind: frame.CutAtMeeting, Edition: 2, Page: 3}, frame.ReadAskCut)
	pin("2c 00 0000000000000002 04 03 02 dead", frame.CutPage{Edition: 2, Pages: 4, Page: 3, Data: []byte{0xde, 0xad}}, frame.ReadCutPage)
}

func TestMalformedKeepFrames(t *testing.T) {
	expectRefused(t, map[string]string{"unknown stance": "0a ID 18 00 00", "page past the last": "2c 00 0000000000000002 04 04 02 dead"})
}

func TestLargestKeepFramesFitAPacket(t *testing.T) {
	expectFit(t, mesh.MaxPayload,
		frame.CutPage{Pages: 1 << 13, Page: 1 << 12, Data: make([]byte, frame.CutPageLen)})
}
