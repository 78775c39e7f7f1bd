// A backup holds all that was saved, and a restored folder recovers the rest.

package e2e_test

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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

func unpack(t *testing.T, backup io.Reader) (dir string) {
	dir = t.TempDir()
	for archive := tar.NewReader(backup); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return dir
		}
		Check(err)
		Check(os.MkdirAll(filepath.Join(dir, filepath.Dir(header.Name)), 0o700))
		Check(os.WriteFile(filepath.Join(dir, header.Name), Must(io.ReadAll(archive)), 0o600))
	}
}

func TestBackupOfAWorkingNodeHasAllThatWasSaved(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	Join(t, ann.Invite())
	ctx, stop := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			ann.Say("meanwhile")
		}
	})
	type taken struct {
		file  bytes.Buffer
		saved skein.ID
		end   skein.Position
	}
	backups := make([]taken, 10)
	for i := range backups {
		b := &backups[i]
		b.saved, b.end = ann.Say("before the backup"), ann.End()
		Check(ann.Node.Backup(t.Context(), &b.file))
	}
	stop()
	sender.Wait()
	wantError(t, ann.Node.Backup(ctx, io.Discard), context.Canceled)
	for _, b := range backups {
		node := Open(t, unpack(t, &b.file), skein.Options{})
		node.Sleep()
		restored := node.Channels()[0]
		Must(restored.After(b.end, 1))
		if string(Must(restored.Message(b.saved)).Payload) != "before the backup" || node.Key() != ann.Node.Key() {
			t.Fatal("the backup is another node's")
		}
	}
}

func TestBackupThatIsCutBetweenTwoFilesDoesNotOpen(t *testing.T) {
	t.Parallel()
	node := Open(t, t.TempDir(), skein.Options{Key: fixedKey})
	for range 3 {
		Must(Must(node.Create("room")).Send(Context(t), "", []byte("saved")))
	}
	var backup bytes.Buffer
	Check(node.Backup(Context(t), &backup))
	dir, archive := t.TempDir(), tar.NewReader(&backup)
	for {
		name := filepath.Join(dir, Must(archive.Next()).Name)
		Check(os.MkdirAll(filepath.Dir(name), 0o700))
		Check(os.WriteFile(name, Must(io.ReadAll(archive)), 0o600))
		if filepath.Base(name) == "key" {
			break
		}
		for _, key := range []ed25519.PrivateKey{nil, fixedKey} {
			if err := refusal(t, dir, key); !strings.Contains(err.Error(), "cut short") {
				t.Fatalf("cut after %s: %v", name, err)
			}
		}
	}
	if whole := Open(t, dir, skein.Options{}); whole.Key() != node.Key() || len(whole.Channels()) != 3 {
		t.Fatal("the whole backup lacks its key or a channel")
	}
}

func TestAnswerToAQuestionLostInARestoreIsRefused(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	first := ann.Say("first")
	bob.Hear(1)
	bob.Stop()
	backup := bob.Twin()
	bob.Restart()
	question := ann.Say("question")
	bob.Hear(2)
	ann.Stop()
	bob.Dir = backup.Dir
	bob.Restart()

	_, err := bob.Send(t.Context(), "k", []byte("answer"), first, question)
	wantError(t, err, skein.ErrUnknownAnswer)
	ann.Restart()
	bob.Hear(2)
	Must(bob.Send(t.Context(), "k", []byte("answer"), first, question))
	wantTexts(t, ann.Hear(3), "first", "question", "answer")
}
