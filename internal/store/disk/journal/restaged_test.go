package journal

import (
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// A log's header holds its mark, which must not go back. A new file's header is rewritten beside the journal, or through it.
func TestAJournalThatWasStagedAgainKeepsAFilesLatestHeader(t *testing.T) {
	for name, through := range map[string]bool{"beside the journal": false, "through the journal": true} {
		o := newOwner(0)
		write := func(a disk.Append) {
			batches := []*disk.Batch{{Appends: []disk.Append{a}}}
			check(o.SyncAll(o.Plan(batches, func() int64 { return o.limit })))
			check(o.Write(batches))
		}
		start := func(resumesFrom int) {
			o.disk.PowerLoss(nil)
			o.Journal = must(Open(o.disk))
			o.resumesFrom = resumesFrom
			check(o.Start([8]byte{1}, false))
		}
		check(disk.WriteInPlace(o.disk, "book/log", []byte("mark1 body"), true))
		write(disk.Append{Name: "book/log", Parts: [][]byte{[]byte("mark1"), []byte(" body")}, Creates: true})
		if through {
			write(disk.Append{Name: "book/log", Parts: [][]byte{[]byte("mark2")}})
		}
		start(1)
		start(1)
		if !through {
			file := must(o.Open("book/log"))
			must(file.WriteAt([]byte("mark2"), 0))
			check(file.Sync())
		}
		start(manyFiles)
		if got := string(contentOf(o.disk, "book/log")); got != "mark2 body" {
			t.Errorf("%s: the file holds %q", name, got)
		}
	}
}
