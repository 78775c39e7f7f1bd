package commits_test

import (
	"fmt"
	"sync"
	"testing"

	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/behind"
	"kestrel.example/skein/internal/store/disk/journal"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// threaded is a disk in memory that runs syncs on goroutines, as a real one does.
type threaded struct{ *memdisk.Disk }

func (threaded) SyncAll(syncs []disk.Syncer) error { return new(disk.Dir).SyncAll(syncs) }

func openStore(t *testing.T, fsys disk.FS, id wire.ChannelID) *store.Store {
	t.Helper()
	writeBehind := func(fsys disk.FS, suffix string) disk.FS { return behind.New(fsys, suffix) }
	s, err := store.Open(fsys, fmt.Sprint("log/", id), store.Options{Channel: id, WriteBehind: writeBehind})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// This is meant for the race detector. As on a keeper, the channels take messages while a commit runs on several goroutines, the
// journal syncs its files, and an index is merged. All that a commit has covered must then outlast a power loss.
func TestAKeepersCommitsMergesAndSyncsRunSideBySide(t *testing.T) {
	const count, rounds = 70, 60
	author, d := holdingstest.New(t), memdisk.New()
	j, err := journal.Open(threaded{d})
	author.Check(err)
	j.SettleInBackground()
	author.Check(j.Start([8]byte{1}, false))
	pipeline := commits.New(j, j, func() int64 { return 1 << 20 })
	channels := make([]*channel, count)
	for i := range channels {
		c := &channel{Member: &holdingstest.Member{Channel: wire.ChannelID{byte(i)}}}
		c.Store = openStore(t, j, c.Channel)
		c.writer, channels[i] = pipeline.NewWriter(0, c, c.Channel, c.Store, &c.Settings), c
	}
	author.Check(channels[0].Store.Retain(store.Limits{Bytes: 1})) // its segments are then small, so that its index is soon merged

	var merging sync.WaitGroup
	var step offload.Job
	steps, stepping := 0, false
	for round := range rounds {
		commit := pipeline.Begin(0, nil)
		var running sync.WaitGroup
		if commit != nil {
			running.Go(func() { _ = commit.Run() }) // Finish is told
		}
		for i, c := range channels {
			payload := []byte("a line")
			if i == 0 && round < 2*rounds/3 { // it fills a segment
				payload = make([]byte, 8<<10)
			}
			author.Check(c.Store.Append(wire.Draft{Tag: wire.Tag{byte(round + 1)}, Deps: c.Store.Heads(), Payload: payload}.Sign(c.Channel, author.Key)))
			c.writer.Queue(0, 0)
		}
		if running.Wait(); commit != nil {
			pipeline.Finish(commit)
		}
		if next, due := pipeline.NextMerge(); due {
			step, stepping, steps = next, true, steps+1
			merging.Go(step.Run)
		} else if merging.Wait(); stepping {
			stepping = false
			step.Done(0)
		}
	}

	wreck := d.Clone()
	wreck.PowerLoss(nil)
	merging.Wait()
	j.AwaitChores()
	replayed, err := journal.Open(wreck)
	author.Check(err)
	author.Check(replayed.Start([8]byte{1}, false))
	for _, c := range channels {
		if end := openStore(t, replayed, c.Channel).End().Index; end < rounds-1 || steps == 0 {
			t.Fatalf("after %d steps of a merge, channel %v has %d messages", steps, c.Channel, end)
		}
	}
}
