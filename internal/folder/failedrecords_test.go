package folder

import (
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestARecordOutlastsAnEarlierRunsFailedSync(t *testing.T) {
	d, id := memdisk.New(), wire.ChannelID{}
	// run starts from what the files show, and saves one entry.
	run := func(entry string) error {
		found, err := loadEntries(d, recordFiles(id)...)
		_, unsaved := Records{Entries: [][]byte{[]byte(entry)}, Size: found.Size}.Save(d, id)
		return errors.Join(err, unsaved)
	}
	first := run("first")
	d.SetHook(func(op memdisk.Op, name string) error {
		if op != memdisk.OpSync {
			return nil
		}
		d.DropWrites(name)
		return errors.ErrUnsupported
	})
	failed := run("failed")
	d.SetHook(nil)
	if err := errors.Join(first, run("ban")); err != nil || failed == nil {
		t.Fatal(err, failed)
	}
	d.PowerLoss(nil)
	if found, err := loadEntries(d, recordFiles(id)...); !slices.ContainsFunc(found.Entries, func(e []byte) bool { return string(e) == "ban" }) {
		t.Errorf("the files hold %q: %v", found.Entries, err)
	}
}
