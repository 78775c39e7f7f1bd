package skein_test

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/nodetest"
)

// fenced sends only to the sockets of one test. An old folder remembers ports that are no longer ours.
type fenced struct {
	*net.UDPConn
	ours *sync.Map
}

func fence(ours *sync.Map) fenced {
	conn := nodetest.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(nodetest.Loopback))))
	ours.Store(conn.LocalAddr().String(), true)
	return fenced{conn, ours}
}

func (f fenced) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	if _, ok := f.ours.Load(to.String()); !ok {
		return len(data), nil
	}
	return f.UDPConn.WriteToUDPAddrPort(data, to)
}

// oldChannel is what the version that wrote a folder in testdata said of one channel.
type oldChannel struct {
	Name, Invite, Start string
	// Entries are each a position and an ID. Each key is also its message's payload.
	Entries, Unsent []string
	Keys            map[string]string
	// LaterKeys were sent after the backup.
	LaterKeys map[string]string `json:"later_keys"`
	// From format 2 on: the reported gaps, and a message that another member wrote early and never sent.
	Gaps    []skein.ID
	Skipped uint64
	Laggard skein.ID
	// Away holds the messages that another member has yet to send.
	Away []string
}

// oldFolders is an archive of folders, with what the one named "node" should hold.
type oldFolders struct {
	Key      string
	Channels []oldChannel
	// Left is a channel that it has left.
	Left    oldChannel
	archive fs.FS
	ours    sync.Map
}

func unpackOld(t *testing.T, name string) *oldFolders {
	archive := nodetest.Must(zip.OpenReader(name))
	t.Cleanup(func() { nodetest.Check(archive.Close()) })
	old := &oldFolders{archive: archive}
	nodetest.Check(json.Unmarshal(nodetest.Must(fs.ReadFile(archive, "expected.json")), old))
	return old
}

// open opens a copy of a folder twice, so that whatever the first start converts is read back.
func (old *oldFolders) open(t *testing.T, folder string, first ...func(dir string) error) (node *skein.Node, dir string) {
	dir = t.TempDir()
	nodetest.Check(os.CopyFS(dir, nodetest.Must(fs.Sub(old.archive, folder))))
	for _, step := range first {
		nodetest.Check(step(dir))
	}
	nodetest.Check(nodetest.Open(t, dir, skein.Options{Conn: fence(&old.ours)}).Close())
	return nodetest.Open(t, dir, skein.Options{Conn: fence(&old.ours)}), dir
}

func (was *oldChannel) in(node *skein.Node) *skein.Channel {
	return node.Channels()[slices.IndexFunc(node.Channels(), func(c *skein.Channel) bool { return c.Name() == was.Name })]
}

func entriesOf(c *skein.Channel) (entries []string) {
	for _, m := range nodetest.Must(c.After(c.Start(), 1000)) {
		entries = append(entries, fmt.Sprint(m.Position, " ", m.ID))
	}
	return entries
}

// presentFormat returns the bytes by which a file's header names the format of a new folder.
func presentFormat(t *testing.T) string {
	dir := t.TempDir()
	nodetest.Check(nodetest.Open(t, dir, skein.Options{Listen: nodetest.Loopback}).Close())
	_, after, _ := strings.Cut(string(nodetest.Must(os.ReadFile(filepath.Join(dir, "key")))), "skein")
	return "skein" + after[:1]
}

func TestFolderOfFormat1OpensWhole(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format1.zip")
	node, dir := old.open(t, "node")
	if key := nodetest.Must(os.ReadFile(filepath.Join(dir, "key"))); node.Key().String() != old.Key || !strings.Contains(string(key), presentFormat(t)) {
		t.Fatal("the key has changed, or an old version would still open the folder")
	}
	for _, was := range old.Channels {
		t.Run(was.Name, func(t *testing.T) {
			t.Parallel()
			c := was.in(node)
			was.checkStored(t, c)
			if s := c.Status(); s.Skipped > 0 {
				t.Fatalf("it skipped nothing, and reports %v", s.Gaps)
			}
			newcomer := nodetest.Open(t, t.TempDir(), skein.Options{Conn: fence(&old.ours)})
			theirs := nodetest.Must(newcomer.Join(nodetest.Must(skein.ParseInvite(was.Invite))))
			if nodetest.Must(newcomer.Join(c.Invite())).ID() != theirs.ID() {
				t.Fatal("the old invite leads elsewhere")
			}
			was.checkServed(t, c, theirs)
		})
	}
}

func TestWhatFormat1SkippedIsReportedAsAGap(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format1_gap.zip")
	node, _ := old.open(t, "node")
	for _, was := range old.Channels {
		c := was.in(node)
		was.checkStored(t, c)
		if s := c.Status(); len(s.Gaps) != 1 || s.Gaps[0].Height != s.Floor-1 {
			t.Errorf("%s: the floor is %d, and the gaps are %v", was.Name, s.Floor, s.Gaps)
		}
	}
}

func TestUnsentMessagesUnderTheFloorOfFormat1AreSent(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format1_unsent.zip")
	node, _ := old.open(t, "node")
	keeper, _ := old.open(t, "keeper")
	was := &old.Channels[0]
	c := was.in(node)
	if s := c.Status(); s.Recovering != "" || s.Counters.OutboxLost > 0 || s.Outbox != len(was.Unsent) {
		t.Fatalf("it takes the trimming for damage: %+v", s)
	}
	theirs := nodetest.Must(keeper.Join(c.Invite()))
	nodetest.Eventually(t, "the unsent messages to be confirmed", func() bool { return c.Status().Outbox == 0 })
	for _, id := range was.Unsent {
		if !strings.Contains(strings.Join(entriesOf(theirs), ","), " "+id) {
			t.Fatalf("the keeper lacks %s", id)
		}
	}
}

func TestMemberThatTrimmedInFormat1GetsWhatWasUnsentThenAndNothingTwice(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format1_away.zip")
	node, _ := old.open(t, "node")
	keeper, _ := old.open(t, "keeper")
	author, _ := old.open(t, "author")
	was := &old.Channels[0]
	c := was.in(node)
	end := c.End()
	nodetest.Must(keeper.Join(c.Invite()))
	nodetest.Must(author.Join(was.in(keeper).Invite()))
	var got []string
	nodetest.Eventually(t, "the author's messages to arrive", func() bool {
		for _, m := range nodetest.Must(c.After(end, 1000)) {
			got, end = append(got, m.ID.String()), m.Position
		}
		return len(got) >= len(was.Away)
	})
	if !slices.Equal(got, was.Away) {
		t.Fatalf("it got %v", got)
	}
}

func TestFolderOfFormat2OpensWhole(t *testing.T) { checkOpensWhole(t, "testdata/format2.zip") }

func TestFolderOfFormat3OpensWhole(t *testing.T) { checkOpensWhole(t, "testdata/format3.zip") }

func TestFolderOfFormat4OpensWhole(t *testing.T) { checkOpensWhole(t, "testdata/format4.zip") }

// The last release of that format, a80de10, has made this one.
func TestFolderOfTheLastReleaseOfFormat4OpensWhole(t *testing.T) {
	checkOpensWhole(t, "testdata/format4_last.zip")
}

// checkOpensWhole checks an archive that make_format2.py has made.
func checkOpensWhole(t *testing.T, archive string) {
	t.Parallel()
	old := unpackOld(t, archive)
	node, _ := old.open(t, "node")
	keeper, _ := old.open(t, "keeper")
	laggard, _ := old.open(t, "laggard")
	if node.Key().String() != old.Key {
		t.Fatal("the key has changed")
	}
	for _, was := range old.Channels {
		t.Run(was.Name, func(t *testing.T) {
			t.Parallel()
			c := was.in(node)
			was.checkStored(t, c)
			if s := c.Status(); s.Skipped != was.Skipped || !slices.Equal(s.Gaps, was.Gaps) {
				t.Fatalf("%d skipped, with gaps %v", s.Skipped, s.Gaps)
			}
			was.checkNothingRepeats(t, c, keeper, laggard)
		})
	}
}

// checkNothingRepeats links c to a member that has all the history, and to one whose message cites the start of it.
func (was *oldChannel) checkNothingRepeats(t *testing.T, c *skein.Channel, keeper, laggard *skein.Node) {
	end := c.End()
	for _, other := range []*skein.Node{keeper, laggard} {
		nodetest.Check(nodetest.Must(other.Join(c.Invite())).Resume())
	}
	nodetest.Check(was.in(keeper).Sync(nodetest.Context(t)))
	nodetest.Eventually(t, "the laggard's message", func() bool { return was.in(keeper).State(was.Laggard) == skein.Confirmed })
	latest := nodetest.Must(was.in(keeper).Send(nodetest.Context(t), "", []byte("after the upgrade")))
	nodetest.Eventually(t, "the latest message", func() bool { return c.State(latest) == skein.Confirmed && c.Status().Outbox == 0 })
	nodetest.Check(c.Sync(nodetest.Context(t)))

	var added []skein.ID
	for _, m := range nodetest.Must(c.After(end, 1000)) {
		if slices.Contains(added, m.ID) || strings.Contains(strings.Join(was.Entries, ","), " "+m.ID.String()) {
			t.Errorf("%v came twice", m.ID)
		}
		added = append(added, m.ID)
	}
	// A member that has trimmed had every message, so any but these two would be a repeat.
	if !slices.Contains(added, was.Laggard) || c.Start().Index > 0 && len(added) != 2 {
		t.Fatalf("it got %v, and should get %v and %v", added, was.Laggard, latest)
	}
}

func (was *oldChannel) checkStored(t *testing.T, c *skein.Channel) {
	if got := entriesOf(c); c.Start().String() != was.Start || !slices.Equal(got, was.Entries) || c.Status().Outbox != len(was.Unsent) {
		t.Fatalf("%d entries of %d from %v, and %d unsent", len(got), len(was.Entries), c.Start(), c.Status().Outbox)
	}
	for key, want := range was.Keys {
		id := nodetest.Must(c.Send(nodetest.Context(t), key, []byte(key)))
		if id.String() != want || (c.State(id) == skein.Saved) != slices.Contains(was.Unsent, want) {
			t.Errorf("key %q gives %v, which is %v", key, id, c.State(id))
		}
	}
}

func (was *oldChannel) checkServed(t *testing.T, c, newcomer *skein.Channel) {
	latest := nodetest.Must(c.Send(nodetest.Context(t), "", []byte("after the upgrade")))
	nodetest.Check(c.WaitConfirmed(nodetest.Context(t), latest))
	nodetest.Eventually(t, "the unsent messages to be confirmed", func() bool { return c.Status().Outbox == 0 })
	got := entriesOf(newcomer)
	// Format 1 kept no record of what it trimmed, so a message under its floor can only be reported.
	for _, id := range newcomer.Status().Gaps {
		if was.Name == "trimmed" && id.Height < c.Status().Floor {
			got = append(got, " "+id.String())
		}
	}
	for _, entry := range entriesOf(c) {
		_, id, _ := strings.Cut(entry, " ")
		if count := strings.Count(strings.Join(got, ","), " "+id); count != 1 {
			t.Fatalf("the newcomer has %s %d times", id, count)
		}
	}
}

func TestForeignFolderIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	nodetest.Check(os.WriteFile(filepath.Join(dir, "token"), []byte("mine"), 0o600))
	if _, err := skein.Open(dir, skein.Options{Listen: nodetest.Loopback}); !errors.Is(err, skein.ErrForeignFolder) || len(nodetest.Must(os.ReadDir(dir))) != 1 {
		t.Fatalf("%v, and it holds %v", err, nodetest.Must(os.ReadDir(dir)))
	}
}
