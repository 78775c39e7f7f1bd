package skein_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
	. "kestrel.example/skein/internal/nodetest"
)

// slowTarget lets something happen when a backup first writes to it.
type slowTarget struct {
	bytes.Buffer
	meanwhile func()
}

func (s *slowTarget) Write(data []byte) (int, error) {
	if s.Len() == 0 {
		s.meanwhile()
	}
	return s.Buffer.Write(data)
}

func unpackBackup(t *testing.T, backup io.Reader) (dir string) {
	dir, archive := t.TempDir(), tar.NewReader(backup)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		Check(err)
		name := filepath.Join(dir, header.Name)
		Check(os.MkdirAll(filepath.Dir(name), 0o700))
		Check(os.WriteFile(name, Must(io.ReadAll(archive)), 0o600))
	}
	return dir
}

// fillLog sends more than a backup buffers, and waits until that is in the log.
func fillLog(t *testing.T, c *skein.Channel, text string, count int) {
	for range count {
		Must(c.Send(Context(t), "", bytes.Repeat([]byte(text), 5000)))
	}
	Eventually(t, "the log", func() bool { return c.End().Index == uint64(count) })
}

func TestBackupHoldsAChannelThatIsDiscardedWhileItRuns(t *testing.T) {
	t.Parallel()
	for _, joinsAgain := range []bool{false, true} {
		ann := Found(t)
		inv := Must(ann.Node.Create("other")).Invite()
		last := Must(ann.Node.Join(inv))
		fillLog(t, ann.Channel, "first", 10)
		fillLog(t, last, "before", 10)
		want := entriesOf(last)
		backup := slowTarget{meanwhile: func() {
			Check(ann.Node.Discard(last.ID()))
			if joinsAgain {
				again := Must(ann.Node.Join(inv))
				Check(again.GiveUp()) // nobody can give it its earlier messages back
				fillLog(t, again, "after!", 20)
			}
		}}
		Check(ann.Node.Backup(Context(t), &backup))
		Eventually(t, "the deletion", func() bool { return !ann.Stores(inv, strings.Repeat("before", 3)) })
		ann.Stop()
		restored, ok := Open(t, unpackBackup(t, &backup), skein.Options{}).Channel(last.ID())
		if !ok || !slices.Equal(entriesOf(restored), want) {
			t.Fatalf("the backup has the channel: %v, but not its log as it was", ok)
		}
	}
}

// Once the folder is free, another node may change the files that the backup has yet to read.
func TestBackupFailsIfItsNodeCloses(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	fillLog(t, ann.Channel, "first", 10)
	wantError(t, ann.Node.Backup(Context(t), &slowTarget{meanwhile: ann.Stop}), skein.ErrClosed)
}

// The folder keeps only so many descriptors, and the other channels take the one that the backup reads from.
func TestBusyNodesBackupOutlastsTheDeletionOfTheLogThatItReads(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	fillLog(t, ann.Channel, "first", 10)
	Check(ann.Node.Backup(Context(t), &slowTarget{meanwhile: func() {
		Check(ann.Node.Discard(ann.ID()))
		for range 50 {
			fillLog(t, Must(ann.Node.Create("other")), "", 1)
		}
	}}))
}

// A backup that passed for whole would replace the last good one.
func TestBackupFailsIfItsFolderIsGone(t *testing.T) {
	t.Parallel()
	move := func(dir string) { Check(os.Rename(dir, filepath.Join(t.TempDir(), "moved"))) }
	remove := func(name string) func(string) {
		return func(dir string) { Check(os.RemoveAll(filepath.Join(dir, name))) }
	}
	for name, lose := range map[string]func(dir string){
		"moved":    move,
		"replaced": func(dir string) { move(dir); Check(Open(t, dir, skein.Options{}).Close()) },
		"key":      remove("key"), "settings": remove("channels"), "log": remove("log"),
	} {
		ann := Found(t)
		fillLog(t, ann.Channel, "first", 10)
		lose(ann.Dir)
		if err := ann.Node.Backup(Context(t), io.Discard); err == nil || !strings.Contains(err.Error(), "deleted or moved") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBackupOfASetAsideChannelKnowsWhomToDial(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	Check(Join(t, ann.Invite()).Sync(Context(t)))
	neighbours := filepath.Join("channels", ann.ID().String()+".neighbours")
	ann.Stop()
	for _, ext := range []string{".settings", ".spare"} {
		Check(os.WriteFile(filepath.Join(ann.Dir, "channels", ann.ID().String()+ext), []byte("damaged"), 0o600))
	}
	node := Open(t, ann.Dir, skein.Options{})
	var backup bytes.Buffer
	Check(node.Backup(Context(t), &backup))
	if _, err := os.Stat(filepath.Join(unpackBackup(t, &backup), neighbours)); err != nil || len(node.Status().SetAside) != 1 {
		t.Fatalf("%v, with %v set aside", err, node.Status().SetAside)
	}
}

func TestStatusNamesAnOwnMessageThatCameBackAfterALaterOne(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	bob.Say("before the backup")
	bob.Confirm()
	var backup bytes.Buffer
	Check(bob.Node.Backup(Context(t), &backup))
	earlier := bob.Say("pay 5")
	ann.Hear(2)
	Check(ann.Pause())
	bob.Stop()
	bob.Dir = unpackBackup(t, &backup)
	bob.Restart()
	Check(bob.GiveUp())
	bob.Say("cancel that")
	Check(ann.Resume())
	Must(bob.Node.Join(ann.Invite()))
	Eventually(t, "the report", func() bool { return slices.Equal(bob.Status().Overtaken, []skein.ID{earlier}) })
	if v := view.ChannelOf(bob.Channel, bob.Status()); !slices.Equal(v.Overtaken, []string{earlier.String()}) || !strings.Contains(v.Summary(), "1 of yours came back") {
		t.Fatalf("other languages see %+v", v)
	}
}
