// Package nodetest runs real nodes on loopback, for the tests of all that is built on package skein.
package nodetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// Loopback keeps a test's packets, and the addresses in its invites, on this machine.
const Loopback = "127.0.0.1:0"

// patience only turns a hang into a failure. No test comes near it.
const patience = 90 * time.Second

// Context returns a context that ends when the test has clearly hung.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	return ctx
}

// Must returns value, and panics at an error that no test expects.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

// Check panics at an error that no test expects.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// Eventually waits until done reports true.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// Member is a node in one channel.
type Member struct {
	*skein.Channel
	Node *skein.Node
	Dir  string
	// Log holds what its nodes have logged.
	Log Output
	t   testing.TB
}

// Open opens a node until the test ends.
func Open(t testing.TB, dir string, o skein.Options) *skein.Node {
	o.Listen = cmp.Or(o.Listen, Loopback)
	node := Must(skein.Open(dir, o))
	t.Cleanup(func() { _ = node.Close() })
	return node
}

// OpenInMemory opens a node with no real disk, for a test that makes thousands of syncs.
func OpenInMemory(t testing.TB) *skein.Node {
	return Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: memdisk.New()}))
}

// Found starts a member in a new channel.
func Found(t testing.TB) *Member { return Join(t, skein.NewInvite("test")) }

// Join starts a member of the channel of inv.
func Join(t testing.TB, inv skein.Invite, options ...skein.JoinOption) *Member {
	m := &Member{Dir: t.TempDir(), t: t}
	m.Reopen()
	m.Channel = Must(m.Node.Join(inv, options...))
	return m
}

// Stop closes the member's node.
func (m *Member) Stop() { Check(m.Node.Close()) }

// Restart opens the member's folder again.
func (m *Member) Restart() {
	m.Reopen()
	m.Channel = m.Node.Channels()[0]
}

// Reopen is Restart for a member that may be in no channel.
func (m *Member) Reopen() {
	if m.Node != nil {
		m.Stop()
	}
	m.Node = Open(m.t, m.Dir, skein.Options{Logger: slog.New(slog.NewTextHandler(&m.Log, nil))})
}

// Twin returns a stopped member with a copy of the folder of this one, which is stopped too.
func (m *Member) Twin() *Member {
	twin := &Member{Dir: m.t.TempDir(), t: m.t}
	Check(os.CopyFS(twin.Dir, os.DirFS(m.Dir)))
	return twin
}

// Say sends each text in turn, as fast as the channel allows, and returns the last one's ID.
func (m *Member) Say(texts ...string) (id skein.ID) {
	for _, text := range texts {
		Eventually(m.t, "room to send", func() bool {
			var err error
			if id, err = m.Send(context.Background(), "", []byte(text)); !errors.Is(err, skein.ErrBusy) {
				Check(err)
			}
			return err == nil
		})
	}
	return id
}

// Confirm waits until all that the member has sent is confirmed.
func (m *Member) Confirm() {
	m.t.Helper()
	Eventually(m.t, "confirmation", func() bool { return m.Status().Outbox == 0 })
}

// Hear waits for the first count messages that the member keeps.
func (m *Member) Hear(count int) (messages []skein.Message) {
	m.t.Helper()
	for message, err := range m.Messages(Context(m.t), m.Start()) {
		if err != nil {
			m.t.Fatalf("after %d of %d messages: %v", len(messages), count, err)
		}
		if messages = append(messages, message); len(messages) == count {
			break
		}
	}
	return messages
}

// Ruin creates a second channel, destroys every copy of its settings, and restarts the member.
func (m *Member) Ruin() skein.ChannelID {
	id := Must(m.Node.Create("ruined")).ID()
	m.Stop()
	for _, path := range Must(filepath.Glob(filepath.Join(m.Dir, "channels", id.String()+".*"))) {
		Check(os.WriteFile(path, []byte("rubbish"), 0o600))
	}
	m.Restart()
	return id
}

// Stores reports whether any file in the member's folder [Holds] text.
func (m *Member) Stores(inv skein.Invite, text string) (found bool) {
	m.EachFile(func(_ string, data []byte) { found = found || Holds(inv, data, text) })
	return found
}

// EachFile calls visit with the path and the content of each file in the member's folder.
func (m *Member) EachFile(visit func(path string, data []byte)) {
	Check(filepath.WalkDir(m.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if data, err := os.ReadFile(path); !os.IsNotExist(err) { // a running node may have renamed it
				visit(path, Must(data, err))
			}
		}
		return err
	}))
}

// Texts returns the payloads of messages.
func Texts(messages []skein.Message) (texts []string) {
	for _, m := range messages {
		texts = append(texts, string(m.Payload))
	}
	return texts
}

// Gap is a channel whose first message, Lost, is on no running member's disk. The second, Blocked, is.
type Gap struct {
	Invite skein.Invite
	Lost   skein.ID
	// Holder has a good copy, and is stopped.
	Holder *Member
}

// The texts of a Gap's messages.
const (
	LostText    = "the question that was lost"
	BlockedText = "the answer that must wait"
)

// NewGap makes a Gap by damaging the author's disk.
func NewGap(t testing.TB) Gap {
	author := Found(t)
	holder := Join(t, author.Invite())
	lost := author.Say(LostText)
	author.Confirm()
	author.Say(BlockedText)
	author.Confirm()
	holder.Stop()
	author.Damage(LostText)
	return Gap{author.Invite(), lost, holder}
}

// Damage alters text wherever the member's files hold it, and restarts the member.
func (m *Member) Damage(text string) {
	inv := m.Invite()
	m.Stop()
	m.EachFile(func(path string, data []byte) {
		for _, at := range places(inv, data, text) {
			for i, upper := range bytes.ToUpper([]byte(text)) {
				data[at+i] ^= upper ^ text[i]
			}
		}
		Check(os.WriteFile(path, data, 0o600))
	})
	m.Restart()
}

// Output collects what is written to it, from any goroutine.
type Output struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (o *Output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buffer.Write(p)
}

func (o *Output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buffer.String()
}

// Await waits until the output matches pattern, and returns the match.
func (o *Output) Await(t testing.TB, pattern string) (match string) {
	t.Helper()
	defer func() {
		if match == "" {
			t.Logf("the output:\n%s", o)
		}
	}()
	wanted := regexp.MustCompile(pattern)
	Eventually(t, pattern, func() bool {
		match = wanted.FindString(o.String())
		return match != ""
	})
	return match
}
