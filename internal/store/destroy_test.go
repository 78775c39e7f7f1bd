package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// The disk in memory has no folders.
func TestStoreThatNeverSentLeavesNoFolder(t *testing.T) {
	t.Parallel()
	d, err := disk.OS(t.TempDir())
	must(t, err)
	defer d.Close()
	var a author
	s := open(t, d, 1)
	a.chain(t, s, 1)
	must(t, errors.Join(s.Close(), DestroyHistory(d, testDir), Destroy(d, testDir)))
	names, err := d.List(".")
	must(t, err)
	for _, name := range names {
		if name == testDir {
			t.Fatal("the store's folder is still there")
		}
	}
}
