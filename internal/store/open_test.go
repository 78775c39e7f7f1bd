package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
)

func TestOnlyARecordThatIsCutShortIsCertainlyTorn(t *testing.T) {
	for name, c := range map[string]struct {
		missing, zeroed int64
		read            bool
	}{
		"whole": {}, "cut in its body": {missing: 10}, "cut in its head": {missing: 1150}, "bad body": {zeroed: 1000, read: true},
	} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		a.chain(t, s, 3)
		must(t, s.Append(a.solo(1000, s.Heads()...))) // no mark covers it
		g := s.active()
		zero(t, d, s.name(1, logfile.LogSuffix), g.Size-c.zeroed, g.Size)
		must(t, g.log.File.Truncate(g.Size-c.missing))
		if got := open(t, d, 2).Losses(); got.Read != c.read || got.End {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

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
