package skein_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestFolderServesOneNode(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	key := ann.Node.Key()
	_, err := skein.Open(ann.Dir, skein.Options{Listen: Loopback})
	wantError(t, err, skein.ErrLocked)
	if ann.Restart(); ann.Node.Key() != key || ann.Name() != "test" {
		t.Fatalf("came back as %v in %q", ann.Node.Key(), ann.Name())
	}
}

func TestTextFormsSurviveBeingSavedAsLines(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("one")
	m := ann.Hear(1)[0]
	line := func(v fmt.Stringer) string { return " " + v.String() + "\r\n" }
	if Must(skein.ParsePosition(line(m.Position))) != m.Position || Must(skein.ParseID(line(m.ID))) != m.ID ||
		Must(skein.ParseChannelID(line(ann.ID()))) != ann.ID() {
		t.Fatal("a value came back changed")
	}
}

func TestTakenPort(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	last := ann.Node.LocalAddr()
	ann.Stop()
	squatter := Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(last)))
	defer squatter.Close()
	if _, err := skein.Open(ann.Dir, skein.Options{Listen: last.String()}); err == nil {
		t.Fatal("bound a port that is taken")
	}
	if ann.Restart(); ann.Node.LocalAddr() == last {
		t.Fatal("kept a port that is taken")
	}
}

func TestEndingAChannelEndsItsCalls(t *testing.T) {
	t.Parallel()
	for want, end := range map[error]func(*Member) error{
		skein.ErrClosed: func(m *Member) error { return m.Node.Close() },
		skein.ErrLeft:   func(m *Member) error { return m.Leave() },
	} {
		ann, ctx := Found(t), Context(t)
		id := ann.Say("never confirmed")
		errs := make(chan error)
		go func() { errs <- ann.WaitConfirmed(ctx, id) }()
		go func() { errs <- firstError(ctx, ann.Channel, skein.Position{}) }()
		go func() {
			for range ann.Watch(ctx) {
			}
			for range ann.Ephemerals(ctx) {
			}
			_, err := ann.Send(ctx, "", nil)
			errs <- err
		}()
		Check(end(ann))
		for range 3 {
			wantError(t, <-errs, want)
		}
		if len(ann.Node.Channels()) > 0 {
			t.Fatal("the channel is still listed")
		}
	}
}

func TestCloseKeepsEverySendThatReturned(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	saved := make(chan skein.ID, 8*20)
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for range 20 {
				if id, err := ann.Send(t.Context(), "", nil); err == nil {
					saved <- id
				}
			}
		})
	}
	Eventually(t, "some sends", func() bool { return len(saved) > 0 })
	ann.Stop()
	senders.Wait()
	close(saved)
	ann.Restart()
	for id := range saved {
		if ann.State(id) != skein.Saved {
			t.Fatalf("%v is %v", id, ann.State(id))
		}
	}
}

func TestConcurrentSendsWithOneKeyAreOneMessage(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ids := make(chan skein.ID)
	for range 8 {
		go func() { ids <- Must(ann.Send(t.Context(), "once", []byte("x"))) }()
	}
	first := <-ids
	for range 7 {
		if id := <-ids; id != first {
			t.Errorf("got %v and %v", first, id)
		}
	}
	ann.Say("end")
	wantTexts(t, ann.Hear(2), "x", "end")
}

func TestContextsEndCalls(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	id := ann.Say("alone")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := ann.Send(ctx, "", nil)
	wantError(t, err, context.Canceled)
	wantError(t, ann.WaitConfirmed(ctx, id), context.Canceled)
	wantError(t, firstError(ctx, ann.Channel, skein.Position{}), context.Canceled)
	wantError(t, ann.WaitConfirmed(t.Context(), skein.ID{Height: 1}), skein.ErrUnknownMessage)
}

func TestFullOutboxAndFullDiskRefuseAndRecover(t *testing.T) {
	t.Parallel()
	disk := memdisk.New()
	channel := Must(Open(t, "", rig.With(skein.Options{OutboxLimit: 2}, rig.Hooks{FS: disk})).Create("small"))
	send := func(text string) error {
		_, err := channel.Send(Context(t), text, []byte(text))
		return err
	}
	disk.SetFull(true)
	wantError(t, send("no room on disk"), skein.ErrFull)
	disk.SetFull(false)
	Eventually(t, "recovery", func() bool { return send("one") == nil })
	Check(send("two"))
	wantError(t, send("no room in the outbox"), skein.ErrFull)

	bob := Join(t, channel.Invite())
	Eventually(t, "room", func() bool { return send("three") == nil })
	wantTexts(t, bob.Hear(3), "one", "two", "three")
}

func TestPositionFromBeforeAWipeIsStale(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("one", "two")
	position := bob.Hear(1)[0].Position
	bob.Stop()
	Check(os.RemoveAll(bob.Dir))
	bob = Join(t, ann.Invite())
	wantError(t, firstError(Context(t), bob.Channel, position), skein.ErrStalePosition)
	bob.Hear(2)
	wantError(t, firstError(Context(t), bob.Channel, position), skein.ErrStalePosition)
}

func TestLeavingDeletesTheChannelAndJoiningFetchesItAgain(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("history")
	bob.Hear(1)
	Check(bob.Leave())
	bob.Stop()
	if bob.Node = Open(t, bob.Dir, skein.Options{}); len(bob.Node.Channels()) > 0 {
		t.Fatal("the channel came back")
	}
	bob.Channel = Must(bob.Node.Join(ann.Invite()))
	wantTexts(t, bob.Hear(1), "history")
}

// An app pays in size and memory for all that these packages import.
func TestLibraryImportsNothingHeavy(t *testing.T) {
	t.Parallel()
	for path := range strings.FieldsSeq(string(Must(exec.Command("go", "list", "-deps", ".", "./mobile").Output()))) {
		for _, heavy := range []string{"skein/tunnel", "httpapi", "webpush", "prometheus", "protobuf", "kong", "chromedp", "testing"} {
			if strings.Contains(path, heavy) {
				t.Errorf("the library imports %s", path)
			}
		}
	}
}
