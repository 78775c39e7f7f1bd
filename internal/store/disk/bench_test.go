package disk_test

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// BenchmarkSync shows how far this machine's disk overlaps the syncs of two files.
func BenchmarkSync(b *testing.B) {
	for _, c := range []struct {
		name         string
		files, batch int
	}{{"one", 1, 1}, {"two-in-turn", 2, 1}, {"two-together", 2, 2}} {
		b.Run(c.name, func(b *testing.B) {
			d, err := disk.OS(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			defer d.Close()
			log, logErr := d.Create("log")
			outbox, outboxErr := d.Create("outbox")
			files, syncs, data := []disk.File{log, outbox}[:c.files], []disk.Syncer{log, outbox}, make([]byte, 2000)
			for err = errors.Join(logErr, outboxErr); err == nil && b.Loop(); {
				for _, file := range files {
					err = errors.Join(err, file.Append(data, nil))
				}
				for i := 0; i < len(files); i += c.batch {
					err = errors.Join(err, d.SyncAll(syncs[i:i+c.batch]))
				}
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
