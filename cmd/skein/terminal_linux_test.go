package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	. "kestrel.example/skein/internal/nodetest"
)

// chatOnTerminal starts a chat that reads from a new pseudo-terminal, and returns the terminal's two faces.
// What is early is typed before the chat starts.
func chatOnTerminal(t *testing.T, m *Member, redirected bool, early ...string) (keyboard io.Writer, screen *Output) {
	ours := Must(os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0))
	t.Cleanup(func() { ours.Close() })
	Check(unix.IoctlSetPointerInt(int(ours.Fd()), unix.TIOCSPTLCK, 0))
	theirs := Must(os.OpenFile(fmt.Sprint("/dev/pts/", Must(unix.IoctlGetUint32(int(ours.Fd()), unix.TIOCGPTN))), os.O_RDWR|syscall.O_NOCTTY, 0))
	defer theirs.Close()

	p := &process{Cmd: exec.Command(os.Args[0], "chat", "--dir", t.TempDir(), "--listen", Loopback, "--name", "", m.Invite().String())}
	p.Env, p.Stdin, p.Stderr = append(os.Environ(), "SKEIN_TEST_MAIN=1"), theirs, theirs
	if !redirected {
		p.Stdout = theirs
	}
	go io.Copy(&p.out, ours) //nolint:errcheck // ends with the chat
	Must(io.WriteString(ours, strings.Join(early, "")))
	Check(p.Start())
	t.Cleanup(p.kill)
	p.out.Await(t, "your key and messages")
	return ours, &p.out
}

func TestPasteBeforeThePromptIsNotSentCut(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	keyboard, screen := chatOnTerminal(t, ann, false, strings.Repeat("a row, ", 1000), "\r")
	fmt.Fprint(keyboard, "short\r")
	if got := posts(ann, 1)[0]; got != `{"text":"short"}` {
		t.Fatalf("got %d bytes", len(got))
	}
	screen.Await(t, "not sent: .* paste it again")
}

func TestLongPasteArrivesWholeOrIsRefused(t *testing.T) {
	t.Parallel()
	ann, long := Found(t), strings.Repeat("a row, ", 1000)
	keyboard, screen := chatOnTerminal(t, ann, false)
	fmt.Fprint(keyboard, "caf\xe9\r", long, "\r")
	screen.Await(t, "not sent: it is not UTF-8")
	ann.Hear(1)

	keyboard, screen = chatOnTerminal(t, ann, true)
	fmt.Fprint(keyboard, long, "\rshort\r")
	screen.Await(t, "not sent: it is too long")
	if got := posts(ann, 2); got[0] != `{"text":"`+long+`"}` || got[1] != `{"text":"short"}` {
		t.Fatalf("got %d bytes, and %.40q", len(got[0]), got[1])
	}
}
