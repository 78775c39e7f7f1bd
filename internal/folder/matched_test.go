package folder

import (
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestMatchedEndsWithTheLastEntryThatBothFilesHave(t *testing.T) {
	const each = 6 // bytes of an entry of one byte
	for name, c := range map[string]struct {
		change  func([]byte) []byte
		matched int
	}{
		"the same":       {func(b []byte) []byte { return b }, 3},
		"a bad sector":   {func(b []byte) []byte { b[each+1]++; return b }, 3},
		"a failed write": {func(b []byte) []byte { return b[:each+2] }, 1},
		"an empty file":  {func([]byte) []byte { return nil }, 0},
	} {
		d := memdisk.New()
		if _, err := (Records{Entries: [][]byte{{1}, {2}, {3}}}).saveTo(d, channelsDir+"/a", channelsDir+"/b"); err != nil {
			t.Fatal(err)
		}
		content := make([]byte, 3*each)
		file, _ := d.Open(channelsDir + "/a")
		_, _ = file.ReadAt(content, 0)
		if err := disk.WriteInPlace(d, channelsDir+"/a", c.change(content), true); err != nil {
			t.Fatal(err)
		}
		if found, err := loadEntries(d, channelsDir+"/a", channelsDir+"/b"); len(found.Entries) != 3 || found.Durable != c.matched {
			t.Errorf("%s: %d entries, of which %d match (%v)", name, len(found.Entries), found.Durable, err)
		}
	}
}
