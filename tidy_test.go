package skein_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/smallfile"
)

// holders returns the files of a backup that have a text.
func holders(inv skein.Invite, backup *bytes.Buffer, text string) (names []string) {
	archive := tar.NewReader(backup)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		if Check(err); Holds(inv, Must(io.ReadAll(archive)), text) {
			names = append(names, path.Base(header.Name))
		}
	}
	return names
}

func TestBackupThatFollowsAnotherHoldsNothingThatExpiredMeanwhile(t *testing.T) {
	t.Parallel()
	const secret = "words that nobody should find"
	ann := Found(t)
	Join(t, ann.Invite())
	fillLog(t, ann.Channel, "first", 10)
	ann.Say(secret)
	ann.Confirm()
	var second bytes.Buffer
	done := make(chan error)
	Check(ann.Node.Backup(Context(t), &slowTarget{meanwhile: func() {
		Must(ann.Node.Join(ann.Invite(), skein.Retain(0, time.Second)))
		go func() { done <- ann.Node.Backup(Context(t), &second) }()
		time.Sleep(4 * time.Second)
	}}))
	Check(<-done)
	if names := holders(ann.Invite(), &second, secret); len(names) > 0 {
		t.Fatalf("the text is in %v", names)
	}
}

// noRoom is a full disk that overwrites in place, as ext4 does.
type noRoom struct {
	disk.FS
	full *atomic.Bool
}

func (d noRoom) Create(name string) (disk.File, error) {
	if d.full.Load() {
		return nil, disk.ErrFull
	}
	return d.FS.Create(name)
}

func TestFolderThatIsUpgradedOnAFullDiskHasItsKeyRenewedFirst(t *testing.T) {
	t.Parallel()
	old, d := unpackOld(t, "testdata/format3.zip"), noRoom{memdisk.New(), new(atomic.Bool)}
	before := map[string][]byte{}
	Check(fs.WalkDir(old.archive, "node", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		inside := strings.TrimPrefix(name, "node/")
		before[inside] = Must(fs.ReadFile(old.archive, name))
		return Must(d.Create(inside)).Append(before[inside], nil)
	}))
	d.full.Store(true)
	node := Open(t, "", rig.With(skein.Options{Conn: fence(&old.ours)}, rig.Hooks{FS: d}))
	for _, was := range old.Channels {
		if !slices.Equal(entriesOf(was.in(node)), was.Entries) {
			t.Fatalf("%s cannot be read", was.Name)
		}
	}
	c := old.Channels[0].in(node)
	_, err := c.Send(Context(t), "", []byte("finds no room"))
	wantError(t, err, skein.ErrFull)
	for name, was := range before {
		if now, err := store.ImageOf(d, name); err == nil && !bytes.HasPrefix(was, now.Head) {
			t.Errorf("%s was written to while the old version would still open the folder", name)
		}
	}
	var backup bytes.Buffer
	if Check(node.Backup(Context(t), &backup)); !slices.Contains(holders(skein.NewInvite("any"), &backup, presentFormat(t)), "key") {
		t.Error("the old version would open a backup")
	}
	d.full.Store(false)
	Must(c.Send(Context(t), "", []byte("finds room")))
	if format := Must(smallfile.FormatOf(d, "key")); format != int(presentFormat(t)[len("skein")]) {
		t.Fatalf("a message is saved, and the key is of format %d", format)
	}
}

func TestChannelThatIsDiscardedLeavesNoRoomHeldBack(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: d}))
	c := Must(node.Join(Must(node.Create("test")).Invite(), skein.Retain(0, time.Hour)))
	fillLog(t, c, "text", 1)
	held := Must(store.ImageOf(d, "reserve")).Size
	Check(node.Discard(c.ID()))
	if left := Must(store.ImageOf(d, "reserve")).Size; held == 0 || left > 0 {
		t.Fatalf("it held %d bytes back, and now %d", held, left)
	}
}
