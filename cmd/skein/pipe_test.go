package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	. "kestrel.example/skein/internal/nodetest"
)

func TestInterruptedPipeSaysWhereItStopped(t *testing.T) {
	t.Parallel()
	for range 5 {
		ann, dir := Found(t), t.TempDir()
		p := start(t, "chat", "--dir", dir, "--listen", Loopback, ann.Invite().String())
		go func() {
			for i := 1; Context(t).Err() == nil; i++ {
				if _, err := fmt.Fprintln(p.in, i); err != nil {
					return
				}
			}
		}()
		ann.Hear(20)
		Check(p.Process.Signal(syscall.SIGTERM))
		p.exits(t, 1, "was not sent, nor any after it")
		first := Must(strconv.Atoi(regexp.MustCompile(`line (\d+) was not sent`).FindStringSubmatch(p.err.String())[1]))

		again := start(t, "chat", "--dir", dir, "--listen", Loopback, ann.Invite().String())
		Must(fmt.Fprintln(again.in, first))
		Check(again.in.Close())
		again.exits(t, 0, "")
		if count := ann.Channel.End().Index; count != uint64(first) {
			t.Fatalf("after resending from line %d, the other member has %d lines", first, count)
		}
	}
}

func TestPipeThatIsInterruptedBeforeItsFirstLineFails(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	invite := ann.Invite().String()
	ann.Node.Sleep()
	p := start(t, "chat", "--listen", Loopback, invite)
	Must(fmt.Fprintln(p.in, "build passed"))
	Check(p.in.Close())
	p.err.Await(t, "with your key and messages")
	Check(p.Process.Signal(syscall.SIGTERM))
	p.exits(t, 1, "line 1 was not sent")
}

func TestChatMakesNoSecondChannelOfOneName(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	chat := func(args ...string) *process {
		return spawn(t, home, os.Args[0], append([]string{"chat", "--listen", Loopback}, args...)...)
	}
	first := chat("--channel", "ops")
	first.err.Await(t, "others join with")
	second := chat("--channel", "ops", "--wait", "1s")
	_ = second.in.Close() // it may have ended
	second.exits(t, 1, "is in use")

	other := chat("--channel", "new")
	Check(other.in.Close())
	other.exits(t, 0, "others join with")

	// A channel that was joined while the first folder was in use is in the second.
	ann := Found(t)
	joined := chat(ann.Invite().String())
	Check(joined.in.Close())
	joined.exits(t, 0, "chat-2")
	Check(first.in.Close())
	first.exits(t, 0, "")
	later := chat("--channel", ann.Name(), "--wait", "10s")
	Must(fmt.Fprintln(later.in, "build passed"))
	Check(later.in.Close())
	if later.exits(t, 0, "chat-2"); !strings.Contains(Texts(ann.Hear(1))[0], "build passed") {
		t.Fatal("the line went elsewhere")
	}
}

func TestChatFindsItsChannelsFolderWhateverElseIsOpen(t *testing.T) {
	t.Parallel()
	home, family := t.TempDir(), Found(t)
	chat := func(args ...string) *process {
		return spawn(t, home, os.Args[0], append([]string{"chat", "--listen", Loopback, "--wait", "1s"}, args...)...)
	}
	team, twin := chat("--channel", "team"), chat("--channel", "team")
	Eventually(t, "one of two chats that start at once to be refused", func() bool {
		return strings.Contains(team.err.String()+twin.err.String(), "is in use")
	})
	invite := family.Invite().String()
	family.Node.Sleep()
	piped := chat(invite)
	Must(fmt.Fprintln(piped.in, "home late"))
	Check(piped.in.Close())
	piped.exits(t, 1, "chat-2")
	chat().exits(t, 1, "is in use") // it means the team, and must not open the family instead

	team.kill()
	twin.kill()
	family.Node.Wake()
	chat(invite).err.Await(t, "chat-2")
	family.Hear(1)
}

// withLeftover leaves a line in the second of two default folders of a channel, whose only other member sleeps.
func withLeftover(t *testing.T, home string) (chat func(wait string, more ...string) *process, team *Member) {
	team = Found(t)
	invite := team.Invite().String()
	chat = func(wait string, more ...string) *process {
		return spawn(t, home, os.Args[0], append([]string{"chat", "--listen", Loopback, "--wait", wait, invite}, more...)...)
	}
	team.Node.Sleep()
	open := chat("1s")
	open.err.Await(t, "with your key")
	piped := chat("1s")
	Must(fmt.Fprintln(piped.in, "build passed"))
	Check(piped.in.Close())
	piped.exits(t, 1, "chat-2")
	open.kill()
	return chat, team
}

func TestChatSendsWhatAnotherFolderOfItsChannelHasSaved(t *testing.T) {
	t.Parallel()
	chat, team := withLeftover(t, t.TempDir())
	team.Node.Wake()
	next := chat("30s")
	Check(next.in.Close())
	next.exits(t, 0, "chat-2")
	team.Hear(1)
}

func TestChatTakesNoFolderOfItsOwnForAnotherMember(t *testing.T) {
	t.Parallel()
	chat, _ := withLeftover(t, t.TempDir())
	next := chat("2s")
	Check(next.in.Close())
	next.exits(t, 1, "")
}

func TestSendingLeftoversTakesNeitherTheirFoldersPortNorAnotherChatsTurn(t *testing.T) {
	t.Parallel()
	chat, _ := withLeftover(t, t.TempDir())
	probe := Must(net.ListenPacket("udp", Loopback))
	Check(probe.Close())
	next := chat("30s", "--listen", probe.LocalAddr().String())
	dir := regexp.MustCompile(`/\S+chat-2`)
	Eventually(t, "the leftover's folder", func() bool { return dir.MatchString(next.err.String()) })
	folder := dir.FindString(next.err.String())
	turn := flock.New(filepath.Join(folder, "../chat.lock"))
	if !Must(turn.TryLock()) {
		t.Error("no other chat can start")
	}
	Check(turn.Close())
	_, port, _ := net.SplitHostPort(probe.LocalAddr().String())
	if strings.Contains(string(Must(os.ReadFile(filepath.Join(folder, "port")))), port) {
		t.Error("the folder has taken the chat's port")
	}
}

func TestChatLooksIntoOtherFoldersOnlyInItsTurn(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	chat, _ := withLeftover(t, home)
	turn := flock.New(Must(filepath.Glob(filepath.Join(home, "*/chat.lock")))[0])
	Check(turn.Lock())
	next := chat("30s")
	time.Sleep(time.Second)
	if said := next.err.String(); said != "" {
		t.Errorf("out of turn, it said %q", said)
	}
	Check(turn.Close())
	next.err.Await(t, "chat-2")
}
