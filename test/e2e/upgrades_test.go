// Folders and backups of every earlier format open whole.

package e2e_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/smallfile"
)

// fenced sends only to the sockets of one test. An old folder remembers ports that are no longer ours.
type fenced struct {
	*net.UDPConn
	ours *sync.Map
}

func fence(ours *sync.Map) fenced {
	conn := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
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
	archive := Must(zip.OpenReader(name))
	t.Cleanup(func() { Check(archive.Close()) })
	old := &oldFolders{archive: archive}
	Check(json.Unmarshal(Must(fs.ReadFile(archive, "expected.json")), old))
	return old
}

// open opens a copy of a folder twice, so that whatever the first start converts is read back.
func (old *oldFolders) open(t *testing.T, folder string, first ...func(dir string) error) (node *skein.Node, dir string) {
	dir = t.TempDir()
	Check(os.CopyFS(dir, Must(fs.Sub(old.archive, folder))))
	for _, step := range first {
		Check(step(dir))
	}
	Check(Open(t, dir, skein.Options{Conn: fence(&old.ours)}).Close())
	return Open(t, dir, skein.Options{Conn: fence(&old.ours)}), dir
}

func (was *oldChannel) in(node *skein.Node) *skein.Channel {
	return node.Channels()[slices.IndexFunc(node.Channels(), func(c *skein.Channel) bool { return c.Name() == was.Name })]
}

func entriesOf(c *skein.Channel) (entries []string) {
	for _, m := range Must(c.After(c.Start(), 1000)) {
		entries = append(entries, fmt.Sprint(m.Position, " ", m.ID))
	}
	return entries
}

// presentFormat returns the bytes by which a file's header names the format of a new folder.
func presentFormat(t *testing.T) string {
	dir := t.TempDir()
	Check(Open(t, dir, skein.Options{Listen: Loopback}).Close())
	_, after, _ := strings.Cut(string(Must(os.ReadFile(filepath.Join(dir, "key")))), "skein")
	return "skein" + after[:1]
}

func TestFolderOfFormat1OpensWhole(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format1.zip")
	node, dir := old.open(t, "node")
	if key := Must(os.ReadFile(filepath.Join(dir, "key"))); node.Key().String() != old.Key || !strings.Contains(string(key), presentFormat(t)) {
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
			newcomer := Open(t, t.TempDir(), skein.Options{Conn: fence(&old.ours)})
			theirs := Must(newcomer.Join(Must(skein.ParseInvite(was.Invite))))
			if Must(newcomer.Join(c.Invite())).ID() != theirs.ID() {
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
	theirs := Must(keeper.Join(c.Invite()))
	Eventually(t, "the unsent messages to be confirmed", func() bool { return c.Status().Outbox == 0 })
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
	Must(keeper.Join(c.Invite()))
	Must(author.Join(was.in(keeper).Invite()))
	var got []string
	Eventually(t, "the author's messages to arrive", func() bool {
		for _, m := range Must(c.After(end, 1000)) {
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
		Check(Must(other.Join(c.Invite())).Resume())
	}
	Check(was.in(keeper).Sync(Context(t)))
	Eventually(t, "the laggard's message", func() bool { return was.in(keeper).State(was.Laggard) == skein.Confirmed })
	latest := Must(was.in(keeper).Send(Context(t), "", []byte("after the upgrade")))
	Eventually(t, "the latest message", func() bool { return c.State(latest) == skein.Confirmed && c.Status().Outbox == 0 })
	Check(c.Sync(Context(t)))

	var added []skein.ID
	for _, m := range Must(c.After(end, 1000)) {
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
		id := Must(c.Send(Context(t), key, []byte(key)))
		if id.String() != want || (c.State(id) == skein.Saved) != slices.Contains(was.Unsent, want) {
			t.Errorf("key %q gives %v, which is %v", key, id, c.State(id))
		}
	}
}

func (was *oldChannel) checkServed(t *testing.T, c, newcomer *skein.Channel) {
	latest := Must(c.Send(Context(t), "", []byte("after the upgrade")))
	Check(c.WaitConfirmed(Context(t), latest))
	Eventually(t, "the unsent messages to be confirmed", func() bool { return c.Status().Outbox == 0 })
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
	Check(os.WriteFile(filepath.Join(dir, "token"), []byte("mine"), 0o600))
	if _, err := skein.Open(dir, skein.Options{Listen: Loopback}); !errors.Is(err, skein.ErrForeignFolder) || len(Must(os.ReadDir(dir))) != 1 {
		t.Fatalf("%v, and it holds %v", err, Must(os.ReadDir(dir)))
	}
}

// eachRestoredFormat runs check on the archives that make_restored.py has made. Format 1 had no backups.
func eachRestoredFormat(t *testing.T, check func(t *testing.T, old *oldFolders)) {
	t.Parallel()
	for format := 2; format <= 4; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			check(t, unpackOld(t, fmt.Sprintf("testdata/format%d_restored.zip", format)))
		})
	}
}

// wantKnown expects each key, which is also its payload, to give its message and to send nothing.
func wantKnown(t *testing.T, c *skein.Channel, keys map[string]string) {
	t.Helper()
	if len(keys) == 0 {
		t.Fatal("there are no keys to try")
	}
	for key, want := range keys {
		if sent, err := c.Submit(Context(t), key, []byte(key)); sent.ID.String() != want || !sent.AlreadySent || sent.Post != skein.PostID(sent.ID.Hash) {
			t.Errorf("key %q gives %+v, %v, and not %s", key, sent, err, want)
		}
	}
}

// meetKeeper links c to the member that has all its history, and waits until it has the messages of the later keys.
func (old *oldFolders) meetKeeper(t *testing.T, c *skein.Channel, was *oldChannel) {
	keeper, _ := old.open(t, "keeper")
	Must(keeper.Join(c.Invite()))
	for _, id := range was.LaterKeys {
		Eventually(t, "a message from after the backup", func() bool { _, err := c.Message(Must(skein.ParseID(id))); return err == nil })
	}
}

func TestOldBackupRecoversAndKnowsTheKeysOfWhatComesBack(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		node, _ := old.open(t, "backup")
		was := &old.Left
		c := was.in(node)
		if cause := c.Status().Recovering; cause != "the folder was restored from a backup" || node.Key().String() != old.Key {
			t.Fatalf("it has key %v, and recovers from %q", node.Key(), cause)
		}
		wantKnown(t, c, was.Keys)
		old.meetKeeper(t, c, was)
		wantKnown(t, c, was.LaterKeys)
	})
}

func TestOldFolderThatWasRestoredOpensWhole(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		node, _ := old.open(t, "node")
		was := &old.Channels[0]
		c := was.in(node)
		was.checkStored(t, c)
		wantKnown(t, c, was.LaterKeys)
		if len(node.Channels()) != 1 || c.Status().Recovering != "" {
			t.Errorf("it is in %d channels, and recovers from %q", len(node.Channels()), c.Status().Recovering)
		}
	})
}

func TestOldInviteLeadsToItsChannel(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		was := &old.Channels[0]
		newcomer := Open(t, t.TempDir(), skein.Options{Conn: fence(&old.ours)})
		old.meetKeeper(t, Must(newcomer.Join(Must(skein.ParseInvite(was.Invite)))), was)
	})
}

func TestOldBackupBecomesANewDevice(t *testing.T) {
	eachRestoredFormat(t, func(t *testing.T, old *oldFolders) {
		node, _ := old.open(t, "backup", skein.NewDevice)
		was := &old.Left
		c := was.in(node)
		old.meetKeeper(t, c, was)
		wantKnown(t, c, was.Keys)
		for key := range was.LaterKeys {
			if Must(c.Submit(Context(t), key, []byte(key))).AlreadySent {
				t.Errorf("it takes the original's key %q for its own", key)
			}
		}
	})
}

// Earlier formats kept nothing of a channel that was left.
func TestKeysThatFormat4KeptOfALeftChannelAreKnown(t *testing.T) {
	t.Parallel()
	old := unpackOld(t, "testdata/format4_restored.zip")
	node, _ := old.open(t, "node")
	c := Must(node.Join(Must(skein.ParseInvite(old.Left.Invite)), skein.FromNow()))
	Check(c.GiveUp())
	wantKnown(t, c, old.Left.Keys)
	wantKnown(t, c, old.Left.LaterKeys)
}

type noOutput struct{}

func (noOutput) Packet(netip.AddrPort, []byte, []engine.Cargo) {}

func (noOutput) Event(engine.Event) {}

func diskWith(files fs.FS) *memdisk.Disk {
	d := memdisk.New()
	Check(fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file := Must(d.Create(name))
		Check(file.Append(Must(fs.ReadFile(files, name)), nil))
		Check(file.Sync())
		Check(file.Close())
		return d.SyncDir(path.Dir(name))
	}))
	return d
}

// startOn runs a node alone for three simulated seconds, and returns its channels. It first sends so many long messages in each.
func startOn(d *memdisk.Disk, sends int) []*engine.Channel {
	now := mono.Time(0)
	wall := func() time.Time { return time.Unix(18e8, int64(now)) }
	n := Must(engine.Open(now, engine.Config{FS: d, Rand: rand.NewChaCha8([32]byte{}), Codec: wire.Direct{}, Out: noOutput{}, Wall: wall}))
	for _, c := range n.Channels() {
		for range sends {
			_, _, err := c.Send(now, "", make([]byte, 60_000))
			Check(err)
		}
	}
	for range 30 {
		now = now.Add(100 * time.Millisecond)
		n.Tick(now)
		if commit := n.BeginCommit(now); commit != nil {
			Check(commit.Run())
			n.FinishCommit(now, commit)
		}
	}
	return n.Channels()
}

func TestAPowerCutInAnUpgradesFirstStartCutsNoLog(t *testing.T) {
	for _, format := range []string{"1", "2", "3", "4", "4_last"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			d, rng := diskWith(Must(fs.Sub(unpackOld(t, "testdata/format"+format+".zip").archive, "node"))), rand.New(rand.NewPCG(1, 2))
			whole := startOn(d.Clone(), 0)
			var cuts []*memdisk.Disk
			d.SetHook(func(op memdisk.Op, _ string) error {
				if op == memdisk.OpSync || op == memdisk.OpSyncDir {
					cuts = append(cuts, d.Clone())
				}
				return nil
			})
			startOn(d, 3)
			for at, cut := range cuts {
				cut.PowerLoss(rng)
				found := startOn(cut, 0)
				for i, want := range whole {
					if c := found[i]; c.End().Index < want.End().Index || c.Status().Outbox < want.Status().Outbox || c.Settings().Recovery.Cause != "" {
						t.Fatalf("after a cut at sync %d, %q has %d of %d entries, and recovers from %q", at, c.Settings().Name, c.End().Index, want.End().Index, c.Settings().Recovery.Cause)
					}
				}
			}
		})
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
