// Package e2e_test tests real nodes on loopback through the public API. Each file protects one promise or feature.
// This file holds the helpers that several of them share.
package e2e_test

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"go.uber.org/goleak"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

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

// twoChannels returns a phone, and the other member of each of its two channels.
func twoChannels(t *testing.T) (phone, ann, bob *Member, second *skein.Channel) {
	ann, bob = Found(t), Found(t)
	phone = Join(t, ann.Invite())
	second = Must(phone.Node.Join(bob.Invite()))
	Check(phone.Node.Sync(Context(t)))
	return phone, ann, bob, second
}

func wantTexts(t *testing.T, messages []skein.Message, want ...string) {
	t.Helper()
	if got := Texts(messages); !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// firstError returns what ends a read of the messages after a position.
func firstError(ctx context.Context, c *skein.Channel, after skein.Position) error {
	for _, err := range c.Messages(ctx, after) {
		if err != nil {
			return err
		}
	}
	return nil
}

func numbered(count int, padding string) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint(i, padding))
	}
	return texts
}

var fixedKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// refusal returns why a folder does not open, and fails the test if it does.
func refusal(t *testing.T, dir string, key ed25519.PrivateKey) error {
	t.Helper()
	node, err := skein.Open(dir, skein.Options{Listen: Loopback, Key: key})
	if err == nil {
		Check(node.Close())
		t.Fatal("the folder opened")
	}
	return err
}

var errIO = errors.New("input/output error")

func openOn(t *testing.T, disk *memdisk.Disk) *skein.Node {
	return Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
}

// serveIntroducer runs one until the test ends, or stop is called.
func serveIntroducer(t *testing.T, listen string) (addr netip.AddrPort, stop func()) {
	conn := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(listen))))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- skein.ServeIntroducer(ctx, conn); close(done) }()
	stop = func() { cancel(); Check(<-done) }
	t.Cleanup(stop)
	return conn.LocalAddr().(*net.UDPAddr).AddrPort(), stop
}

func wantRefusal(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func awaitRole(t *testing.T, m *Member, role skein.Role) {
	t.Helper()
	Eventually(t, "the role "+role.String(), func() bool { return m.Status().Role == role })
}

// shownBy returns what a member's app would show now, sorted.
func shownBy(m *Member) (texts []string) {
	for _, message := range Must(m.Latest(1000)) {
		switch {
		case message.Erased:
			texts = append(texts, "(erased)"+string(message.Payload))
		case message.Void:
			texts = append(texts, "(void)"+string(message.Payload))
		default:
			texts = append(texts, string(message.Payload))
		}
	}
	slices.Sort(texts)
	return texts
}

func awaitShown(t *testing.T, want []string, members ...*Member) {
	t.Helper()
	for i, m := range members {
		Eventually(t, fmt.Sprintf("member %d to show %q", i, want), func() bool { return slices.Equal(shownBy(m), want) })
	}
}

// stoppedFolder returns a folder with one channel and one saved message.
func stoppedFolder(t *testing.T) (*memdisk.Disk, skein.ID) {
	d := memdisk.New()
	node := openOn(t, d)
	c := Must(node.Create("room"))
	id := Must(c.Send(Context(t), "", []byte("before")))
	Eventually(t, "its entry", func() bool { return c.End() != c.Start() })
	Check(node.Close())
	return d, id
}

// holders returns the files of a backup that have a text.
func holders(inv skein.Invite, backup *bytes.Buffer, text string) (names []string) {
	archive := tar.NewReader(backup)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		if Check(err); Holds(inv, Must(io.ReadAll(archive)), text) {
			names = append(names, path.Base(header.Name))
		}
	}
	return names
}

// withVoidDraft returns a muted member whose only message, "draft" under the key "key", is void.
func withVoidDraft(t *testing.T) (mod, bob *Member, void skein.Sent) {
	ctx, mod := Context(t), FoundOwned(t)
	bob = Join(t, mod.Invite())
	void = Must(bob.Submit(ctx, "key", []byte("draft")))
	mod.Hear(1)
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader, skein.Drop(void.Post), skein.Keep()))
	Eventually(t, "the mute", func() bool { return bob.State(void.ID) == skein.Void })
	return mod, bob, void
}
