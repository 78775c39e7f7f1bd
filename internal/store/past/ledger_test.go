package past

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

func TestALargeTrimRemembersTheLatestIDsHoweverLow(t *testing.T) {
	var ids []logfile.Listed
	for height := range uint64(12_000) {
		ids = append(ids, logfile.Listed{ID: wire.ID{Height: 1 + height}})
	}
	late := wire.ID{Height: 5, Hash: [wire.HashSize]byte{1}}
	var p Past
	d := framed.Dir{FS: memdisk.New(), Path: "log"}
	if err := p.AddLedger(d, 1, append(ids, logfile.Listed{ID: late}), LedgerRoom{Ceiling: DefaultLedgerBytes}); err != nil {
		t.Fatal(err)
	}
	var remembered []wire.ID
	for _, l := range p.Ledgers {
		listed, err := l.ReadIDs(d)
		if err != nil || !slices.IsSortedFunc(listed, wire.ID.Compare) {
			t.Fatalf("a ledger cannot be searched: %v", err)
		}
		remembered = append(remembered, listed...)
	}
	if !slices.Contains(remembered, late) || p.Watermark == 0 || uint64(len(remembered)-1) != 12_001-p.Watermark {
		t.Errorf("it remembers %d with a horizon of %d, and the last: %t", len(remembered), p.Watermark, slices.Contains(remembered, late))
	}
}
