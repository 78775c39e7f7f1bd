package chat

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// failingLate is an output that fails after the input has ended.
type failingLate struct{ begun chan struct{} }

func (f failingLate) Write([]byte) (int, error) {
	close(f.begun)
	time.Sleep(300 * time.Millisecond)
	return 0, errors.New("the disk is full")
}

func TestOutputThatFailsAtTheEndFailsTheChat(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	Join(t, ann.Invite())
	ann.Say("history")
	ann.Confirm()
	out := failingLate{make(chan struct{})}
	room := Room{Channel: ann.Channel, History: -1, Wait: time.Minute, Founded: true}
	room.Console = Console{Out: out, Notes: io.Discard, Restore: func() {}, ReadLine: func() (string, error) {
		<-out.begun
		return "", io.EOF
	}}
	if err := room.Run(Context(t)); err == nil || !strings.Contains(err.Error(), "the disk is full") {
		t.Fatalf("the history was not written, and the chat ended with %v", err)
	}
}

// restoredAlone returns a channel that recovers from a backup, and whose other member is out of reach.
func restoredAlone(t *testing.T) *skein.Channel {
	ann := Found(t)
	bob := Join(t, ann.Invite())
	ann.Say("before the backup")
	ann.Confirm()
	ann.Restart() // stores the neighbours
	var backup bytes.Buffer
	Check(ann.Node.Backup(Context(t), &backup))
	ann.Node.Sleep()
	bob.Node.Sleep()
	dir, archive := t.TempDir(), tar.NewReader(&backup)
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		name := filepath.Join(dir, header.Name)
		Check(os.MkdirAll(filepath.Dir(name), 0o700))
		Check(os.WriteFile(name, Must(io.ReadAll(archive)), 0o600))
	}
	return Open(t, dir, skein.Options{}).Channels()[0]
}

func TestChatEndsWhileItsFolderRecovers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		input               string
		interactive, giveUp bool
		said                string
		saved               int
	}{
		"a person":                {input: "hello\n/give-up\nagain\n/quit\n", interactive: true, said: "line 1 was not sent", saved: 1},
		"a pipe":                  {input: "hello\nagain\n", said: "line 1 was not sent, nor any after it"},
		"a pipe that may give up": {input: "hello\nagain\n", giveUp: true, said: "2 saved", saved: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var notes Output
			room := Room{Channel: restoredAlone(t), Wait: time.Second, GiveUp: test.giveUp}
			room.Console = pipes(strings.NewReader(test.input), io.Discard, &notes, skein.MaxPayload)
			room.Interactive = test.interactive
			ctx, cancel := context.WithTimeout(Context(t), 40*time.Second)
			defer cancel()
			if err := room.Run(ctx); err != nil {
				room.Note("%v", err)
			}
			if saved := room.Channel.Status().Outbox; ctx.Err() != nil || saved != test.saved || !strings.Contains(notes.String(), test.said) {
				t.Fatalf("%v, with %d saved; it said:\n%s", ctx.Err(), saved, &notes)
			}
		})
	}
}

func TestTheRestIncludesAChangeAtTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	mod.Say("a mistake")
	post := mod.Hear(1)[0]
	Check(mod.Admin().Redact(Context(t), post.Post))
	var notes bytes.Buffer
	room := Room{Channel: mod.Channel, shown: post.Position}
	room.Console = Console{Out: io.Discard, Notes: &notes}
	if err := room.showRest(); err != nil || notes.Len() == 0 {
		t.Fatalf("the chat has said nothing of the redaction: %v", err)
	}
}
