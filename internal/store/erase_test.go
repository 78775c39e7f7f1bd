package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

// Two chains are written in turn. The first is cut at a damaged record and waits, while the second is delivered
// again and then trimmed.
func TestTrimmedTextLeavesRemnantsAndShelvedFiles(t *testing.T) {
	t.Parallel()
	for _, shelved := range []bool{false, true} {
		d := memdisk.New()
		s := open(t, d, 1)
		var chains [2][]*wire.Bundle
		for i := range 24 {
			chain := &chains[i%2]
			b := wire.NewSolo(testChannel, testKey, wire.Nonce{byte(i)}, idsOf((*chain)[max(0, i/2-1):]), fmt.Appendf(nil, "<text %d>", i))
			*chain = append(*chain, b)
			must(t, errors.Join(s.Save(b, ""), s.Append(b), s.Flush()))
			s.Confirm(b.ID)
		}
		holders := func(b *wire.Bundle) []string {
			return slices.DeleteFunc(d.Files(), func(name string) bool { return !bytes.Contains(contentOf(t, d, name), b.Messages[0].Payload) })
		}
		name, lost := s.name(1, logfile.LogSuffix), chains[0][0]
		if shelved {
			must(t, Shelve(d, testDir))
			s = open(t, d, 2)
		} else {
			for _, b := range []*wire.Bundle{lost, chains[1][5]} {
				must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), b.Raw)+len(b.Raw)-1)))
			}
			s = open(t, d, 2)
			must(t, cutBack(s, lost.ID))
		}
		for _, b := range chains[1] {
			must(t, errors.Join(s.Append(b), s.Flush()))
		}
		a := author{count: 100}
		for s.Get(chains[1][11].ID) != nil {
			must(t, errors.Join(s.Append(a.solo(2000, s.Heads()...)), s.Flush(), s.Retain(Limits{Bytes: 20_000, UpTo: s.End().Index}), s.Flush()))
		}
		for _, b := range chains[1] {
			same(t, fmt.Sprintf("shelved is %v, and the files with %s", shelved, b.Messages[0].Payload), holders(b), nil)
		}
		d.PowerLoss(nil)
		s = open(t, d, 3)
		refill(t, s, lost.ID)
		for _, b := range chains[0][1:] {
			if len(holders(b)) == 0 || !shelved && !s.Has(b.ID) {
				t.Fatalf("shelved is %v: %s was never trimmed, and is gone", shelved, b.Messages[0].Payload)
			}
		}
	}
}
