package channelfiles_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/proto/member/channelfiles"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

type node struct {
	*channelfiles.Folder
	pipeline *commits.Pipeline
	opened   []folder.Files
}

func start(t *testing.T, fs *memdisk.Disk) *node {
	n := &node{pipeline: commits.New(fs, disk.NoJournal{}, nil)}
	room, err := budget.LoadDisk(fs, nil, n.pipeline, true)
	if err == nil {
		n.Folder, n.opened, err = channelfiles.Open(channelfiles.Config{
			FS: fs, Journal: disk.NoJournal{}, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Rand: rand.NewChaCha8([32]byte{}),
			Commits: n.pipeline, Budget: room, Store: store.Options{Wall: func() time.Time { return time.Unix(1e9, 0) }},
		}, false)
	}
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (n *node) commit(task *commits.Task) {
	commit := n.pipeline.Begin(0, task)
	_ = commit.Run() // the task has its own error
	n.pipeline.Finish(commit)
}

func TestJoinsShareCommitsAndOutlastAPowerLoss(t *testing.T) {
	fs, joined := memdisk.New(), 0
	n := start(t, fs)
	for i := range byte(20) {
		n.JoinAmongMany(folder.Settings{Secret: wire.Secret{1, i}}, 0, func(_ folder.Files, err error) {
			if joined++; err != nil {
				t.Error(err)
			}
		})
	}
	if n.commit(nil); joined != 16 {
		t.Fatalf("one commit makes %d channels", joined)
	}
	n.commit(nil)
	if fs.PowerLoss(nil); len(start(t, fs).opened) != 20 {
		t.Fatal("a start lacks some")
	}
}

func TestChannelThatCannotBeLeftIsSetAsideAndOpensAgain(t *testing.T) {
	n, settings := start(t, memdisk.New()), folder.Settings{Secret: wire.Secret{1}, Name: "chat"}
	id := settings.Secret.Channel()
	n.commit(n.Join(settings, func(files folder.Files, _ error) { _ = files.Store.Close() }))
	n.commit(n.Delete(id, "chat", func() (folder.Former, error) { return folder.Former{}, io.ErrNoProgress }, func(error) {}))
	if aside := n.SetAside(); len(aside) != 1 || !errors.Is(aside[0].Err, io.ErrNoProgress) {
		t.Fatalf("it has set aside %v", aside)
	}
	opening := n.BeginReopening(id)
	opening.Run()
	if files, open := n.FinishReopening(opening); !open || files.Settings.Name != "chat" || len(n.SetAside()) > 0 {
		t.Fatalf("it is open again: %v", open)
	}
}
