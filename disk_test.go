package skein_test

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestFullDiskShowsInTheStatusAndTheLog(t *testing.T) {
	t.Parallel()
	disk, log := memdisk.New(), new(Output)
	node := Open(t, "", rig.With(skein.Options{Logger: slog.New(slog.NewTextHandler(log, nil))}, rig.Hooks{FS: disk}))
	ann := Found(t)
	channel := Must(node.Join(ann.Invite()))
	Check(channel.Sync(Context(t)))
	disk.SetFull(true)
	ann.Say("finds no room")
	log.Await(t, `ERROR msg="the channel cannot write`)
	if s := channel.Status(); s.DiskError == "" || s.Synced || node.Status().DiskError != s.DiskError {
		t.Fatalf("the status is %+v", s)
	}
	disk.SetFull(false)
	log.Await(t, `can write to its disk again`)
	Eventually(t, "the message", func() bool { return channel.End().Index == 1 && node.Status().DiskError == "" })
}

func TestOpenRefusesAnotherKeyAndAForeignFolder(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Stop()
	_, err := skein.Open(ann.Dir, skein.Options{Listen: Loopback, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	wantError(t, err, skein.ErrWrongKey)
	ann.Restart()

	documents := t.TempDir()
	Check(os.WriteFile(filepath.Join(documents, "key"), []byte("to my house"), 0o600))
	_, err = skein.Open(documents, skein.Options{Listen: Loopback})
	if wantError(t, err, skein.ErrForeignFolder); len(Must(os.ReadDir(documents))) > 1 {
		t.Fatal("the refused folder was written to")
	}
}

func TestDamagedChannelIsSetAsideAndTheOthersRun(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	damaged := ann.Ruin()
	ann.Log.Await(t, `ERROR msg="a channel is set aside.*`+damaged.String())
	ann.Say("still works")
	if aside := ann.Node.Status().SetAside; len(aside) != 1 || aside[0].ID != damaged || aside[0].Reason == "" || len(ann.Node.Channels()) != 1 {
		t.Fatalf("set aside: %v", aside)
	}
	Check(ann.Node.Discard(damaged))
	if ann.Restart(); len(ann.Node.Status().SetAside) > 0 {
		t.Fatal("it is still set aside")
	}
}

func TestBudgetCutsTheLargestChannelsAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	const budget, small, large = 1 << 20, 3, 60
	server, size := Found(t), strings.Repeat(".", 16<<10)
	Check(server.Node.SetDiskBudget(budget))
	server.Restart()
	others := []*Member{Found(t), Found(t), Found(t)}
	var channels []*skein.Channel
	// Each channel is quiet by the time that the next takes its room.
	for i, count := range []int{small, large, large} {
		c := Must(server.Node.Join(others[i].Invite()))
		others[i].Say(numbered(count, size)...)
		Eventually(t, "the messages", func() bool { return c.End().Index == uint64(count) })
		channels = append(channels, c)
	}
	Eventually(t, "the budget to be kept", func() bool { return server.Node.Status().DiskBytes <= budget })
	total := server.Status().DiskBytes
	for i, c := range channels {
		kept := c.End().Index - c.Start().Index
		if total += c.Status().DiskBytes; i == 0 && kept != small || i > 0 && (kept < large/4 || kept == large) {
			t.Errorf("channel %d keeps %d messages", i, kept)
		}
	}
	if s := server.Node.Status(); s.DiskBudget != budget || total > budget || total < budget/2 {
		t.Fatalf("the channels take %d bytes: %+v", total, s)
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

func TestGivingUpOnAFullDiskFails(t *testing.T) {
	t.Parallel()
	disk := memdisk.New()
	channel := Must(Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk})).Join(NewGap(t).Invite))
	Eventually(t, "a missing message", func() bool { return len(channel.Status().Missing) > 0 })
	disk.SetFull(true)
	for range 20 {
		if err := channel.GiveUp(); !errors.Is(err, skein.ErrFull) || channel.Status().Skipped > 0 {
			t.Fatalf("it returned %v", err)
		}
	}
	disk.SetFull(false)
	Check(channel.GiveUp())
	Eventually(t, "the gap", func() bool { return channel.Status().Skipped == 1 })
}

func TestSlowDiskHoldsUpNoPacket(t *testing.T) {
	t.Parallel()
	disk, ann := memdisk.New(), Found(t)
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	channel := Must(node.Join(ann.Invite()))
	Check(channel.Sync(Context(t)))
	var other *skein.Channel
	for _, call := range []func() error{
		func() error { return node.SetDiskBudget(1 << 30) },
		func() (err error) { other, err = node.Create("other"); return err },
		func() error { return other.Leave() },
	} {
		stuck, resume := make(chan struct{}, 1), make(chan struct{})
		disk.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpSync || op == memdisk.OpSyncDir {
				select {
				case stuck <- struct{}{}:
				default:
				}
				<-resume
			}
			return nil
		})
		result := make(chan error, 1)
		go func() { result <- call() }()
		<-stuck
		before := node.Traffic()
		Eventually(t, "packets both ways", func() bool {
			_ = ann.SendEphemeral([]byte("typing")) // it may be over its rate
			_ = channel.SendEphemeral([]byte("typing"))
			now := node.Traffic()
			return now.PacketsIn > before.PacketsIn && now.PacketsOut > before.PacketsOut
		})
		if len(result) > 0 {
			t.Error("the call returned before its sync had ended")
		}
		close(resume)
		Check(<-result)
	}
}
