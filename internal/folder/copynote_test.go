package folder

import (
	"io"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The settings get a new member only 10 s after the note does.
func TestACopyKnowsTheNewestMembers(t *testing.T) {
	from, to, id := memdisk.New(), memdisk.New(), wire.ChannelID{1}
	if err := SaveMemberListNote(from, id, []byte("bob")); err != nil {
		t.Fatal(err)
	}
	c := NewCopy(from)
	if err := c.AddAside(id); err != nil {
		t.Fatal(err)
	}
	err := c.Each(func(name string, _ int64, content io.Reader) error {
		data, _ := io.ReadAll(content)
		return disk.WriteInPlace(to, name, data, true)
	})
	if note := LoadMemberListNote(to, id); err != nil || string(note) != "bob" {
		t.Errorf("the copy's note is %q (%v)", note, err)
	}
}
