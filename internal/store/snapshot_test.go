package store

import (
	"errors"
	"io"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestImagesStayAsTheyWereWhileTheStoreWorks(t *testing.T) {
	for before := range 12 {
		d, backup := memdisk.New(), memdisk.New()
		s := open(t, d, 1)
		unsent := written(0, 0, 5)
		appendPacked(t, s, before, 3, 1, trimTo(t, s, 30_000))
		must(t, errors.Join(s.Save(unsent, "0"), s.Flush(), s.Append(written(9, 0, 1)), s.Save(written(0, 1, 1), "")))
		log := readAll(t, s)
		images, err := s.Freeze()
		must(t, err)
		must(t, s.Flush())
		s.Confirm(unsent.ID)
		s.outbox.Stale = true
		appendPacked(t, s, 10, 3, 1, trimTo(t, s, 30_000))
		for _, m := range images {
			must(t, m.Visit(d, func(name string, size int64, content io.Reader) error {
				data, err := io.ReadAll(content)
				if put(t, backup, name, data); int64(len(data)) != size {
					t.Fatalf("%s has %d bytes of %d", name, len(data), size)
				}
				return err
			}))
		}
		restored := open(t, backup, 2)
		same(t, "log", readAll(t, restored), log)
		if len(restored.Outbox()) != 1 || !knows(t, restored, 0, unsent) || restored.Losses().Messages > 0 {
			t.Fatalf("the outbox has %v", idsOf(restored.Outbox()))
		}
		first := s.First()
		s.Thaw()
		if trimTo(t, s, 30_000)(); s.First() == first {
			t.Fatal("trimming did not go on")
		}
	}
}
