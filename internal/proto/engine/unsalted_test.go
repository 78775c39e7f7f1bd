package engine_test

import (
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Format 3 drew a mark for a folder of format 1, and went on with the stamps that all such folders shared.
func TestCopyOfFormat1PostsNoRetryOfASendFromFormat3Twice(t *testing.T) {
	sent := stampedInFormat1Folder(wire.FolderMark{7}, "key", "pay 5")
	h, c := openOld(t, folder.Membership{}, func(s *store.Store) error { return s.Append(sent) })
	if id, _, err := c.Send(h.now, "key", []byte("pay 5")); !namesMessage(err, sent.ID) {
		t.Errorf("the retry gives %v, %v, and no error that names %v", id, err, sent.ID)
	}
	if _, _, err := c.Send(h.now, "key", []byte("another device's text")); err != nil {
		t.Errorf("another text gives %v", err)
	}
}
