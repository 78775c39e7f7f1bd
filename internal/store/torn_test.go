package store

import (
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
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
