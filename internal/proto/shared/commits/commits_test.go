package commits_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// channel is the only one of a node.
type channel struct {
	*holdingstest.Member
	pipeline *commits.Pipeline
	writer   *commits.Writer
	told     []string
}

func newChannel(t *testing.T) *channel {
	c := &channel{Member: holdingstest.New(t)}
	c.pipeline = commits.New(c.Disk, disk.NoJournal{}, nil)
	c.writer = c.pipeline.NewWriter(0, c, c.Channel, c.Store, &c.Settings)
	return c
}

func (c *channel) Touch()                      {}
func (c *channel) ReviewIn(time.Duration)      {}
func (c *channel) StoreClosed() bool           { return false }
func (c *channel) MemberListNoteDue() bool     { return false }
func (c *channel) Contents() commits.Contents  { return commits.Contents{} }
func (c *channel) MemberListNoted(error)       {}
func (c *channel) Committed(*commits.Contents) { c.told = append(c.told, "committed") }
func (c *channel) Readable()                   { c.told = append(c.told, "readable") }
func (c *channel) CommitFailed(error)          { c.told = append(c.told, "failed") }
func (c *channel) BetweenCommits()             {}

func (c *channel) begin() *commits.Commit {
	c.writer.Queue(0, 0)
	return c.pipeline.Begin(0, nil)
}

func (c *channel) finish(commit *commits.Commit) {
	_ = commit.Run() // Finish tells those who wait
	c.pipeline.Finish(commit)
}

func (c *channel) breakDisk() {
	c.Disk.SetHook(func(memdisk.Op, string) error { return io.ErrNoProgress })
}

func TestCommitCoversOnlyWhatCameBeforeItBegan(t *testing.T) {
	c := newChannel(t)
	early, late := c.Write(), c.Write()
	c.Check(c.Store.Append(early))
	commit := c.begin()
	c.Check(c.Store.Append(late))
	c.writer.After(func(err error) { c.told = append(c.told, fmt.Sprint("after: ", err)) })
	if c.finish(commit); !slices.Equal(c.told, []string{"committed", "readable"}) || c.Store.Durable(late.ID) {
		t.Fatalf("the first commit tells %q", c.told)
	}
	if c.finish(c.begin()); !slices.Contains(c.told, "after: <nil>") || c.begin() != nil {
		t.Fatalf("the two commits tell %q", c.told)
	}
	c.Disk.PowerLoss(nil)
	if c.Restart(); !c.Holds(early.ID) || !c.Holds(late.ID) {
		t.Fatal("a power loss has taken what was committed")
	}
}

func TestFailedCommitTakesTheLogBackAndSaysWhy(t *testing.T) {
	c := newChannel(t)
	b := c.Write()
	c.Check(c.Store.Append(b))
	var result error
	c.writer.After(func(err error) { result = err })
	c.breakDisk()
	if c.finish(c.begin()); !errors.Is(result, io.ErrNoProgress) || !slices.Equal(c.told, []string{"failed"}) || c.Holds(b.ID) {
		t.Fatalf("it tells %q and %v", c.told, result)
	}
}

func TestSettingsThatFailedAreWrittenForTheNextWhoWaits(t *testing.T) {
	c := newChannel(t)
	c.writer.Amend(func(s *folder.Settings) { s.Name = "new" })
	c.breakDisk()
	if c.finish(c.begin()); c.writer.SettingsErr() == nil || c.begin() != nil {
		t.Fatal("the failure must show, and cause no further commit by itself")
	}
	c.Disk.SetHook(nil)
	c.writer.After(c.Check)
	c.finish(c.begin())
	if stored, err := folder.LoadSettings(c.Disk, c.Channel); err != nil || stored.Name != "new" || c.writer.SettingsErr() != nil {
		t.Fatalf("the disk has the name %q: %v", stored.Name, err)
	}
}

func TestTasksTakeTurnsAndOneThatTakesTooLongCountsAsHung(t *testing.T) {
	c := newChannel(t)
	for _, name := range []string{"first", "second"} {
		c.pipeline.Enqueue(func() *commits.Task { return nil })
		c.pipeline.Enqueue(func() *commits.Task {
			return &commits.Task{Run: func() error { return errors.New(name) }, Finish: func(err error) { c.told = append(c.told, err.Error()) }}
		})
	}
	commit := c.begin()
	if due := c.pipeline.Deadline(); c.pipeline.Tick(due-1) || !c.pipeline.Tick(due) || c.pipeline.Hung() == nil {
		t.Fatal("the commit does not hang at its deadline")
	}
	if c.finish(commit); !slices.Equal(c.told, []string{"first"}) || c.pipeline.Hung() != nil {
		t.Fatalf("one commit ends %q, and leaves %v", c.told, c.pipeline.Hung())
	}
	if c.finish(c.begin()); !slices.Equal(c.told, []string{"first", "second"}) || c.pipeline.HasWork() {
		t.Fatalf("two commits end %q", c.told)
	}
}
