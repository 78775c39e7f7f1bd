package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/outfile"
)

// A power loss tears one copy of a message that no commit has covered. From the next start on it counts as saved.
func TestEntryThatAStartFindsOnceOutlivesABadByte(t *testing.T) {
	for _, followed := range []bool{false, true} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		saved := []*wire.Bundle{a.solo(10), a.solo(10), a.solo(10)}
		must(t, s.Save(saved[0], ""))
		must(t, s.Flush())
		must(t, s.Save(saved[1], "key"))
		torn := s.outbox.Log.Size - 1
		if followed {
			must(t, s.Save(saved[2], ""))
		} else {
			saved = saved[:2]
		}
		must(t, d.Corrupt(s.outboxPath(), torn))
		must(t, d.Remove(s.path(outfile.SpareName)))
		same(t, "the outbox", idsOf(open(t, d, 2).Outbox()), idsOf(saved))
		d.PowerLoss(nil)
		for offset := range contentOf(t, d, s.outboxPath()) {
			rotten := d.Clone()
			must(t, rotten.Corrupt(s.outboxPath(), int64(offset)))
			same(t, "the outbox after a bad byte", idsOf(open(t, rotten, 3).Outbox()), idsOf(saved))
		}
	}
}
