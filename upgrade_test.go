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

// oldChannel is what the version that wrote testdata/format1.zip said of one channel.
type oldChannel struct {
	Name, Invite, Start string
	// Entries are each a position and an ID. Each key is also its message's payload.
	Entries, Unsent []string
	Keys            map[string]string
}

func entriesOf(c *skein.Channel) (entries []string) {
	for _, m := range nodetest.Must(c.After(c.Start(), 1000)) {
		entries = append(entries, fmt.Sprint(m.Position, " ", m.ID))
	}
	return entries
}

func TestFolderOfFormat1OpensWhole(t *testing.T) {
	t.Parallel()
	archive := nodetest.Must(zip.OpenReader("testdata/format1.zip"))
	defer archive.Close()
	var old struct {
		Key      string
		Channels []oldChannel
	}
	nodetest.Check(json.Unmarshal(nodetest.Must(fs.ReadFile(archive, "expected.json")), &old))
	dir, ours := t.TempDir(), new(sync.Map)
	nodetest.Check(os.CopyFS(dir, nodetest.Must(fs.Sub(archive, "node"))))
	nodetest.Check(nodetest.Open(t, dir, skein.Options{Conn: fence(ours)}).Close())
	node := nodetest.Open(t, dir, skein.Options{Conn: fence(ours)})
	if key := nodetest.Must(os.ReadFile(filepath.Join(dir, "key"))); node.Key().String() != old.Key || !strings.Contains(string(key), "skein\x02") {
		t.Fatal("the key has changed, or an old version would still open the folder")
	}
	for _, was := range old.Channels {
		t.Run(was.Name, func(t *testing.T) {
			t.Parallel()
			c := node.Channels()[slices.IndexFunc(node.Channels(), func(c *skein.Channel) bool { return c.Name() == was.Name })]
			was.checkStored(t, c)
			newcomer := nodetest.Open(t, t.TempDir(), skein.Options{Conn: fence(ours)})
			theirs := nodetest.Must(newcomer.Join(nodetest.Must(skein.ParseInvite(was.Invite))))
			if nodetest.Must(newcomer.Join(c.Invite())).ID() != theirs.ID() {
				t.Fatal("the old invite leads elsewhere")
			}
			was.checkServed(t, c, theirs)
		})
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
