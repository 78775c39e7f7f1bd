package engine_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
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

// stampedInFormat1Folder returns a message that format 2 or 3 sent under a mark, in a folder that joined in format 1.
func stampedInFormat1Folder(mark wire.FolderMark, key, text string) *wire.Bundle {
	stamp := wire.OldStamp(oldSecret.Channel(), oldKey, wire.FolderMark{}, key)
	return wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce(slices.Concat(mark[:], stamp[:])), nil, []byte(text))
}

// namesMessage reports whether err refuses a key because of that message.
func namesMessage(err error, id wire.ID) bool {
	return errors.Is(err, engine.ErrKeyReused) && strings.Contains(err.Error(), id.String())
}

func TestFolderWithTheMarkOfFormat1DrawsItsOwnAndKeepsItsKeys(t *testing.T) {
	var shared wire.FolderMark
	stamped := stampedInFormat1Folder(shared, "hello", "hello")
	h, c := openOld(t, folder.Membership{}, func(s *store.Store) error { return s.Append(stamped) })
	// Any device with the same key has made the same stamps.
	again, _, err := c.Send(h.now, "hello", []byte("hello"))
	if !namesMessage(err, stamped.ID) {
		t.Errorf("the key that only the stamp records gives %v, %v, and no error that names %v", again, err, stamped.ID)
	}
	if m := c.InOutbox(h.say(c, "new")); m.Chain() == stamped.Messages[0].Chain() {
		t.Error("a new message goes on in the chain that all such folders share")
	}
}

func TestMessageThatFormat2BypassedStaysSavedAndHoldsUpNoOther(t *testing.T) {
	mark := wire.FolderMark{1}
	orphan := wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce{1}, []wire.ID{{Height: 1}}, []byte("stranded"))
	h, c := openOld(t, folder.Membership{Mark: mark, Bypassed: []wire.ID{orphan.ID}}, func(s *store.Store) error { return s.Save(orphan, "") })
	next := h.say(c, "next")
	h.run(time.Minute)
	if s := c.Status(); s.Stranded != 1 || c.State(orphan.ID) != engine.StateSaved || !c.Holds(next) || slices.Contains(c.InOutbox(next).Deps, orphan.ID) {
		t.Fatalf("the new message is in the log: %v; the status is %+v", c.Holds(next), s)
	}
}

// oldFolder opens a folder that joined in format 1, with a log that was written under that salt.
func oldFolder(t *testing.T, settings folder.Settings, salt uint64, log ...*wire.Bundle) (*hermit, *engine.Channel) {
	d := memdisk.New()
	settings.Secret = oldSecret
	_, err := folder.LoadKey(d, oldKey, nil)
	must(t, err)
	s, err := folder.OpenStore(d, &settings, store.Options{Author: wire.KeyOf(oldKey), Salt: salt})
	must(t, errors.Join(err, folder.SaveSettings(d, settings)))
	for _, b := range log {
		must(t, s.Append(b))
	}
	must(t, errors.Join(s.Flush(), s.Close()))
	h, err := tryHermit(t, d, oldKey)
	must(t, err)
	return h, h.Channel(oldSecret.Channel())
}

// The second folder's log has the message that the first has sent under a key since the upgrade.
func TestFoldersOfFormat1ShareKeysOnlyWithTheirCopies(t *testing.T) {
	history := wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce{9}, nil, nil)
	for name, c := range map[string]struct {
		settings folder.Settings
		salt     uint64 // of the second log; the first has 1
		want     string
	}{
		"two devices":                         {salt: 2, want: "sent"},
		"a copy":                              {salt: 1, want: "known"},
		"a copy with a limit":                 {folder.Settings{RetainBytes: 1 << 20}, 1, "known"},
		"a device or a copy that trims":       {folder.Settings{RetainBytes: 1 << 20}, 2, "refused"},
		"either's backup, with another start": {folder.Settings{Membership: folder.Membership{Restored: true}}, 2, "refused"},
	} {
		h, first := oldFolder(t, folder.Settings{}, 1, history)
		sent := first.InOutbox(h.say(first, "ok")).Alone()
		h, second := oldFolder(t, c.settings, c.salt, history, sent)
		id, _, err := second.Send(h.now, "ok", []byte("ok"))
		if got := map[string]bool{"sent": err == nil && id != sent.ID, "known": id == sent.ID, "refused": namesMessage(err, sent.ID)}; !got[c.want] {
			t.Errorf("%s: the key gave %v, and gives %v, %v", name, sent.ID, id, err)
		}
	}
}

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

// Format 4 gave a number to each of two copies that were both in use, and from then on their keys were their own.
func TestCopiesThatFormat4ToldApartStayTwoDevices(t *testing.T) {
	branch := func(number uint8, restored bool) folder.Settings {
		identity := folder.Identity{Kinship: folder.Kinship{Line: 7 << 48, Branch: folder.Branch{Number: number}}}
		return folder.Settings{Membership: folder.Membership{Mark: wire.FolderMark{number, 1}, Identity: identity, Restored: restored}}
	}
	h, laptop := oldFolder(t, branch(2, false), 1)
	sent := laptop.InOutbox(h.say(laptop, "ok")).Alone()
	stamp := wire.OldStamp(oldSecret.Channel(), oldKey, wire.FolderMark{0, 7}, "old")
	old := wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce(append([]byte{2, 1}, stamp[:]...)), nil, []byte("old"))

	h, phone := oldFolder(t, branch(3, false), 1, old, sent)
	if id, _, err := phone.Send(h.now, "ok", []byte("ok")); err != nil || id == sent.ID {
		t.Errorf("the other device's key gives %v, %v", id, err)
	}
	if id, _, err := phone.Send(h.now, "old", []byte("old")); !namesMessage(err, old.ID) {
		t.Errorf("a key that either may have used before the upgrade gives %v, %v", id, err)
	}
	h, earlier := oldFolder(t, branch(0, true), 1, sent)
	if id, _, err := earlier.Send(h.now, "ok", []byte("ok")); !namesMessage(err, sent.ID) {
		t.Errorf("the retry from a backup with no number gives %v, %v", id, err)
	}
}

// The others begin their member lists with the IDs of format 1, and would wait for that one in every recovery.
func TestFolderOfFormat1SaysThatItsFirstIDIsGone(t *testing.T) {
	_, c := oldFolder(t, folder.Settings{}, 1)
	if memberList := c.MemberList(); len(memberList.Members) != 1 || memberList.Members[0].Tenure != frame.Replaced {
		t.Errorf("its roll is %+v", memberList)
	}
}

// Otherwise a copy that is put back would be a second member, and every recovery would wait for the first.
func TestOnlyCopiesOfAFolderOfFormat1ComeToTheSameMark(t *testing.T) {
	history := wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce{9}, nil, nil)
	markOf := func(logSalt, startSalt uint64) wire.FolderMark {
		d, settings := memdisk.New(), folder.Settings{Secret: oldSecret}
		s, err := folder.OpenStore(d, &settings, store.Options{Author: wire.KeyOf(oldKey), Salt: logSalt})
		must(t, errors.Join(err, folder.SaveSettings(d, settings), s.Append(history), s.Flush(), s.Close()))
		files, err := folder.Open(d, oldSecret.Channel(), store.Options{Author: wire.KeyOf(oldKey), Salt: startSalt, Wall: time.Now})
		must(t, err)
		return files.Settings.Mark
	}
	if original, copied, other := markOf(1, 5), markOf(1, 6), markOf(2, 5); copied != original || other == original {
		t.Errorf("the original has %v, its copy %v, and another device %v", original, copied, other)
	}
}

// Its log has the two messages that precede its start, and the app does not see them.
func TestFolderOfFormat1ThatJoinedFromNowMarksNoNewMessage(t *testing.T) {
	write := func(nonce byte, deps ...wire.ID) *wire.Bundle {
		return wire.NewSolo(oldSecret.Channel(), oldKey, wire.Nonce{nonce}, deps, []byte("text"))
	}
	first, low := write(1), write(3)
	second := write(2, first.ID)
	h, c := openOld(t, folder.Membership{Start: &folder.Start{Height: 3, Index: 2}}, func(s *store.Store) error {
		return errors.Join(s.Append(first), s.Append(second), s.Save(low, ""))
	})
	h.run(time.Minute)
	if entry, err := c.Get(low.ID); err != nil || entry.Late {
		t.Fatalf("a new message under the start is late: %v, %v", entry.Late, err)
	}
}
