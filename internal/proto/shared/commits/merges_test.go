package commits_test

import (
	"path"
	"strings"
	"testing"

	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/postindex"
)

// post logs a keyed message that fills a small segment, and commits until nothing is left to do or a merge's step is due.
func (c *channel) post(number byte) (posted wire.ID, step offload.Job, due bool) {
	b := wire.Draft{Tag: wire.Tag{number + 1}, Deps: c.Store.Heads(), Payload: make([]byte, 8<<10)}.Sign(c.Channel, c.Key)
	c.Check(c.Store.Append(b))
	for commit := c.begin(); commit != nil; commit = c.begin() {
		c.finish(commit)
		if step, due = c.pipeline.NextMerge(); due {
			break
		}
	}
	return b.ID, step, due
}

func TestOnlyTasksWaitForTheMergeOfAnIndex(t *testing.T) {
	c, stepping := newChannel(t), false
	c.Disk.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && strings.Contains(path.Base(name), postindex.Suffix) && !stepping {
			t.Errorf("a commit syncs %s", name)
		}
		return nil
	})
	c.Check(c.Store.Retain(store.Limits{Bytes: 1})) // the segments are then small. Nothing is trimmed, since nothing has been read.
	var step offload.Job
	for number, due := byte(0), false; !due; number++ {
		if _, step, due = c.post(number); number == 100 {
			t.Fatal("no merge begins")
		}
	}

	deleted := false
	c.pipeline.Enqueue(func() *commits.Task {
		deleted = true
		return nil
	})
	if sent, _, another := c.post(200); !c.Store.Durable(sent) || another || deleted {
		t.Fatalf("beside the step a message is durable: %v, a second step begins: %v, and a task: %v", c.Store.Durable(sent), another, deleted)
	}

	for due := true; due; step, due = c.pipeline.NextMerge() {
		stepping = true
		step.Run()
		stepping = false
		step.Done(0)
		c.finish(c.begin())
	}
	if !deleted || c.Store.PostIndexBytes() == 0 {
		t.Fatalf("the task has run: %v, and the index has %d bytes", deleted, c.Store.PostIndexBytes())
	}
}
