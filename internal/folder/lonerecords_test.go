package folder

import (
	"io/fs"
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestALoneFileOfRecordsCountsAsDurableOnceItHasBeenSynced(t *testing.T) {
	settings := &Settings{Owned: new(record.Ownership)}
	for failure, want := range map[error]int{nil: 2, fs.ErrClosed: 0} {
		d, id := memdisk.New(), settings.Secret.Channel()
		if _, err := (Records{Entries: [][]byte{{1}, {2}}}).Save(d, id); err != nil || d.Remove(recordFiles(id)[0]) != nil {
			t.Fatal(err)
		}
		d.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpSync {
				return failure
			}
			return nil
		})
		if found, err := loadRecords(d, settings); len(found.Entries) != 2 || found.Durable != want {
			t.Errorf("where a sync gives %v, %d of %d entries are durable (%v)", failure, found.Durable, len(found.Entries), err)
		}
	}
}
