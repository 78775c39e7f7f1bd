package engine_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

var (
	oldKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	oldSecret = wire.Secret{3}
)

// openOld opens a folder with the settings and the store that an earlier release left.
func openOld(t *testing.T, membership folder.Membership, fill func(*store.Store) error) (*hermit, *engine.Channel) {
	d, settings := memdisk.New(), folder.Settings{Secret: oldSecret, Membership: membership}
	s, err := folder.OpenStore(d, &settings, store.Options{Author: wire.KeyOf(oldKey)})
	must(t, err)
	must(t, errors.Join(folder.SaveSettings(d, settings), fill(s), s.Flush(), s.Close()))
	h, err := tryHermit(t, d, oldKey)
	must(t, err)
	h.run(time.Second)
	return h, h.Channel(oldSecret.Channel())
}

func TestFolderWithTheMarkOfFormat1DrawsItsOwnAndKeepsItsKeys(t *testing.T) {
	var shared wire.FolderMark
	stamped := wire.NewStamp(oldSecret.Channel(), oldKey, shared, "hello").Solo(shared, 0, nil, []byte("hello"))
	h, c := openOld(t, folder.Membership{}, func(s *store.Store) error { return s.Append(stamped) })
	if again := h.say(c, "hello"); again != stamped.ID {
		t.Errorf("the key that only the stamp records gives %v, not %v", again, stamped.ID)
	}
	if m := c.Unconfirmed(h.say(c, "new")); m.Chain() == stamped.Messages[0].Chain() {
		t.Error("a new message goes on in the chain that all such folders share")
	}
}

func TestMessageThatFormat2BypassedStaysSavedAndHoldsUpNoOther(t *testing.T) {
	mark := wire.FolderMark{1}
	orphan := wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce{1}, []wire.ID{{Height: 1}}, []byte("stranded"))
	h, c := openOld(t, folder.Membership{Mark: mark, Bypassed: []wire.ID{orphan.ID}}, func(s *store.Store) error { return s.Save(orphan, "") })
	next := h.say(c, "next")
	h.run(time.Minute)
	if s := c.Status(); s.Stranded != 1 || c.State(orphan.ID) != engine.StateSaved || !c.Holds(next) || slices.Contains(c.Unconfirmed(next).Deps, orphan.ID) {
		t.Fatalf("the new message is in the log: %v; the status is %+v", c.Holds(next), s)
	}
}
