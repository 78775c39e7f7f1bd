package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// Receipts in all channels wait for the running commit, and a whole write of the settings takes four syncs in a row.
func TestAKeeperEndsItsJoinWithoutALongCommit(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	author, writes := w.attached(1), 0
	for i, k := range w.keepers {
		spareAt := w.now
		k.disk.SetHook(func(op memdisk.Op, name string) error {
			switch {
			case op != memdisk.OpSync || k.Channel(author.ID()) == nil:
			case strings.Contains(name, ".spare"):
				spareAt = w.now
			case strings.Contains(name, ".settings") && spareAt == w.now:
				t.Errorf("keeper %d has written both copies of the settings in one commit", i)
			case strings.Contains(name, ".settings"):
				writes++
			}
			return nil
		})
	}
	for range 20 {
		author.keep("a line")
		w.run(100 * time.Millisecond)
	}
	for i, k := range w.keepers {
		if must(folder.LoadSettings(k.disk, author.ID())).Joining || writes == 0 {
			t.Errorf("keeper %d has not stored the end of its join, after %d writes", i, writes)
		}
	}
}
