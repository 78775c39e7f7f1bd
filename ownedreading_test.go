package skein_test

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestPagingBackFromAChangeSkipsNothing(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	mod.Say("a", "b", "c", "d")
	log := mod.Hear(4)
	Check(mod.Admin().Redact(Context(t), log[1].Post))
	mod.Say("e")
	change := mod.Hear(6)[4]
	if change.Change == nil {
		t.Fatalf("no change follows the redaction: %+v", change)
	}
	for limit := 1; limit <= 5; limit++ {
		var got []skein.Message
		for page := Must(mod.Before(change.Position, limit)); len(page) > 0; page = Must(mod.Before(page[0].Position, limit)) {
			if got = append(page, got...); len(page) > limit {
				t.Errorf("a page of at most %d has %d", limit, len(page))
			}
		}
		if want := []string{"a", "", "c", "d"}; !slices.Equal(Texts(got), want) {
			t.Errorf("pages of %d hold %q, want %q", limit, Texts(got), want)
		}
	}
}

func TestOnlyTheFirstTryThatStandsIsShown(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	bob := Join(t, mod.Invite())
	bob.Say("hello")
	mod.Hear(1)
	// try sends the draft while the moderator is away, hands it over, and then has Bob forget it.
	try := func(before string) skein.ID {
		bob.Stop()
		rollBack := Snapshot(t, bob.Dir)
		bob.Restart()
		bob.Say(before)
		id := Must(bob.Send(ctx, "key", []byte("draft")))
		Check(mod.Resume())
		Must(mod.Node.Join(bob.Invite()))
		Eventually(t, "a try", func() bool { _, err := mod.Message(id); return err == nil })
		bob.Stop()
		rollBack()
		return id
	}
	// Bob hears of the mute's end in a copy of his folder that has never had the first try.
	bob.Stop()
	muted := Snapshot(t, bob.Dir)
	key := mod.Hear(1)[0].Author
	Check(mod.Admin().SetRole(ctx, key, skein.Reader, skein.Keep(mod.Hear(1)[0].Post)))
	Check(mod.Admin().SetRole(ctx, key, skein.Writer))
	bob.Restart()
	Check(bob.Sync(ctx))
	Check(mod.Pause())
	bob.Stop()
	unmuted := Snapshot(t, bob.Dir)

	var tries []skein.ID
	for i, folder := range []func(){muted, unmuted, unmuted} {
		Check(mod.Pause())
		folder()
		bob.Restart()
		tries = append(tries, try(strings.Repeat("x", i+1)))
	}
	for i, want := range []struct{ void, repeat bool }{{true, false}, {false, false}, {false, true}} {
		if m := Must(mod.Message(tries[i])); m.Void != want.void || m.Repeat != want.repeat {
			t.Errorf("try %d has Void %v and Repeat %v, want %+v", i+1, m.Void, m.Repeat, want)
		}
	}

	// A further mute keeps the post, and so every try. The app has shown the second.
	for range 2 {
		Check(mod.Admin().SetRole(ctx, key, skein.Reader, skein.Keep()))
		for i, id := range tries {
			if m := Must(mod.Message(id)); m.Void || Must(mod.Judge(m)).Repeat != (i == 0) || m.Repeat != (i != 1) {
				t.Errorf("after a further mute, try %d has Void %v and Repeat %v", i+1, m.Void, m.Repeat)
			}
		}
	}
}

func TestAnUnreadableCopyOfTheRecordsIsWrittenAnew(t *testing.T) {
	t.Parallel()
	volume := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: volume}))
	channel := Must(node.CreateOwned("", "owned", OwnerKey, nil))
	Must(channel.Admin().Invite(Context(t), skein.Reader))
	var replaced atomic.Bool
	volume.SetHook(func(op memdisk.Op, name string) error {
		if !strings.Contains(name, ".records2") {
			return nil
		}
		if replaced.CompareAndSwap(false, op == memdisk.OpRename); op == memdisk.OpRead && !replaced.Load() {
			return syscall.EIO
		}
		return nil
	})
	Eventually(t, "a backup", func() bool { return node.Backup(Context(t), io.Discard) == nil })
	Eventually(t, "the fault's end", func() bool { return channel.Status().DiskError == "" })
}
