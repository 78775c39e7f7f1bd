// One member on several devices, and folders that become a new device.

package e2e_test

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestNewDeviceRefusesAFolderThatIsInUseOrNoNodes(t *testing.T) {
	t.Parallel()
	wantError(t, skein.NewDevice(Found(t).Dir), skein.ErrLocked)
	dir := t.TempDir()
	wantError(t, skein.NewDevice(dir), skein.ErrNoNode)
	wantError(t, skein.NewDevice(filepath.Join(dir, "absent")), skein.ErrNoNode)
	Check(os.WriteFile(filepath.Join(dir, "key"), []byte("to the shed"), 0o600))
	wantError(t, skein.NewDevice(dir), skein.ErrNoNode)
	if files := Must(os.ReadDir(dir)); len(files) != 1 {
		t.Errorf("the folder now holds %v", files)
	}
}

// The backup has an unconfirmed message under key "1". Its original then sends under "2".
func TestCopyHasKeysOfItsOwnOnlyAsANewDevice(t *testing.T) {
	t.Parallel()
	for _, isNew := range []bool{false, true} {
		ann := Found(t)
		first := Must(ann.Submit(Context(t), "1", []byte("shared")))
		var backup bytes.Buffer
		Check(ann.Node.Backup(Context(t), &backup))
		theirs := Must(ann.Submit(Context(t), "2", []byte("ok")))
		dir, want := unpackBackup(t, &backup), []string{"shared", "ok"}
		if isNew {
			Check(skein.NewDevice(dir))
			want = append(want, "ok")
		}
		phone := Must(Open(t, dir, skein.Options{}).Join(ann.Invite()))
		if recovers := phone.Status().Recovering != ""; recovers == isNew {
			t.Errorf("new device: %v, and it recovers: %v", isNew, recovers)
		}
		Eventually(t, "the original's message", func() bool { _, err := phone.Message(theirs.ID); return err == nil })
		if again := Must(phone.Submit(Context(t), "1", []byte("shared"))); again.ID != first.ID || again.Post != first.Post || !again.AlreadySent {
			t.Errorf("new device: %v, and a key from before the copy gives %+v", isNew, again)
		}
		own := Must(phone.Submit(Context(t), "2", []byte("ok")))
		if own.AlreadySent == isNew || (own.Post == theirs.Post) == isNew {
			t.Errorf("new device: %v, and the original's later key gives %+v", isNew, own)
		}
		if got := Texts(ann.Hear(len(want))); !slices.Equal(got, want) {
			t.Errorf("new device: %v, and the original reads %q", isNew, got)
		}
	}
}

func TestRootCannotMakeAnotherUsersFolderANewDevice(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	ann := Found(t)
	ann.Stop()
	ann.EachFile(func(path string, _ []byte) { Check(os.Chown(path, 65534, 65534)) })
	wantError(t, skein.NewDevice(ann.Dir), os.ErrPermission)
}

func TestANewDeviceKnowsTheKeysThatItsFolderHadRegained(t *testing.T) {
	t.Parallel()
	ctx, ann := Context(t), Found(t)
	bob := Join(t, ann.Invite())
	Check(bob.Sync(ctx))
	ann.Stop()
	rollBack := Snapshot(t, ann.Dir)
	ann.Restart()
	first := Must(ann.Submit(ctx, "regained", []byte("ok")))
	bob.Hear(1)
	ann.Stop()
	rollBack()
	ann.Restart()
	ann.Hear(1)
	ann.Stop()
	tablet := ann.Twin()
	Check(skein.NewDevice(tablet.Dir))
	ann.Restart()
	tablet.Restart()
	later := Must(ann.Submit(ctx, "later", []byte("ok")))
	tablet.Hear(2)
	tablet.Restart()
	if Must(tablet.Submit(ctx, "regained", []byte("ok"))).Post != first.Post {
		t.Error("the retry has made a second post")
	}
	if Must(tablet.Submit(ctx, "later", []byte("ok"))).Post == later.Post {
		t.Error("a key that the original has used since has swallowed a message")
	}
}

func TestTwoFoldersWithOneKeyMeetAtAnIntroducerAndConfirm(t *testing.T) {
	t.Parallel()
	addr, _ := serveIntroducer(t, Loopback)
	inv, options := skein.NewInvite("mine", addr), skein.Options{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	phone, laptop := Must(Open(t, t.TempDir(), options).Join(inv)), Must(Open(t, t.TempDir(), options).Join(inv))
	for _, c := range []*skein.Channel{phone, laptop} {
		Check(c.WaitConfirmed(Context(t), Must(c.Send(Context(t), "", []byte("hello")))))
	}
}

func TestTwoDevicesWithOneKeyConfirmEachOther(t *testing.T) {
	t.Parallel()
	phone := Found(t)
	phone.Stop()
	laptop := phone.Twin()
	phone.Restart()
	laptop.Restart()
	Must(laptop.Node.Join(phone.Invite()))
	ids := []skein.ID{phone.Say("ok"), laptop.Say("ok")}
	for i, device := range []*Member{phone, laptop} {
		Check(device.WaitConfirmed(Context(t), ids[i]))
		if got := device.Hear(2); got[0].ID == got[1].ID || got[0].Author != got[1].Author {
			t.Fatalf("got %v", got)
		}
	}
}
