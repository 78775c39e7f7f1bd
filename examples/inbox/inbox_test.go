// Package inbox_test runs inbox.py against real nodes, and kills it.
package inbox_test

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/httpapi"
	"kestrel.example/skein/internal/app/page"
	. "kestrel.example/skein/internal/nodetest"
)

// serve starts a node with its API, as "skein node" does, and returns the function that stops both.
func serve(t *testing.T, dir string) (node *skein.Node, stop func()) {
	node = Open(t, dir, skein.Options{})
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = page.NewGate(httpapi.New(node, "sesame", slog.New(slog.DiscardHandler)), "sesame", server.Listener.Addr())
	server.Start()
	Check(os.WriteFile(filepath.Join(dir, "token"), []byte("sesame"), 0o600))
	Check(os.WriteFile(filepath.Join(dir, "url.new"), []byte(server.URL), 0o600))
	Check(os.Rename(filepath.Join(dir, "url.new"), filepath.Join(dir, "url")))
	stop = func() {
		Check(node.Close())
		server.Close()
	}
	t.Cleanup(stop)
	return node, stop
}

func TestKilledInboxStoresCountsAndSendsEachMessageOnce(t *testing.T) {
	const channels, history, lives = 5, 40, 8
	dir, database := t.TempDir(), filepath.Join(t.TempDir(), "inbox.db")
	command := func(arguments ...string) *exec.Cmd {
		process := exec.CommandContext(Context(t), "python3", append([]string{"inbox.py", dir, database}, arguments...)...)
		process.Env = append(os.Environ(), "http_proxy=http://127.0.0.1:9", "no_proxy=") // it must not be used
		return process
	}
	run := func(arguments ...string) string { return string(Must(command(arguments...).Output())) }
	follow := func() (out *Output, kill func()) {
		process, out := command("follow"), new(Output)
		process.Stdout, process.Stderr = out, out
		Check(process.Start())
		kill = func() { _, _ = process.Process.Kill(), process.Wait() }
		t.Cleanup(kill)
		return out, kill
	}

	node, stop := serve(t, dir)
	var others []*Member
	for range channels {
		other := Found(t)
		Must(node.Join(other.Invite()))
		other.Say(slices.Repeat([]string{"hello"}, history)...)
		others = append(others, other)
	}
	first := others[0]
	for life := range lives {
		run("say", first.ID().String(), fmt.Sprint("draft ", life))
		for _, other := range others {
			other.Say("news")
		}
		out, kill := follow()
		out.Await(t, `\n`)
		kill()
	}

	// The node loses a whole log under the running client, whose position in it is then stale.
	out, _ := follow()
	out.Await(t, others[1].Say("before the loss").String())
	stop()
	node, _ = serve(t, dir)
	Check(node.Discard(others[1].ID()))
	Must(node.Join(others[1].Invite()))

	first.Hear(history + 2*lives)
	var want []string
	for i, other := range others {
		out.Await(t, other.Say("end").String())
		count := history + lives + 1
		if i == 1 {
			count++
		}
		want = append(want, fmt.Sprintln(other.ID(), count))
	}
	slices.Sort(want)
	if got := run("unread"); got != strings.Join(want, "") {
		t.Fatalf("unread:\n%swant:\n%s", got, strings.Join(want, ""))
	}
	drafts := slices.DeleteFunc(Texts(Must(first.Latest(1000))), func(text string) bool { return !strings.HasPrefix(text, "draft") })
	if len(drafts) != lives || !slices.IsSorted(drafts) || len(slices.Compact(drafts)) != lives {
		t.Fatalf("the drafts arrived as %q", drafts)
	}
	if shown := strings.Count(run("read", first.ID().String()), "\n"); shown != history+lives+1 || !strings.Contains(run("unread"), fmt.Sprintln(first.ID(), 0)) {
		t.Fatalf("%d were shown, and then the counts are\n%s", shown, run("unread"))
	}
}

func TestRepeatIsNeitherStoredNorCounted(t *testing.T) {
	t.Parallel()
	dir, database, ann := t.TempDir(), filepath.Join(t.TempDir(), "inbox.db"), Found(t)
	command := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(Context(t), "python3", append([]string{"inbox.py", dir, database}, arguments...)...)
	}
	Join(t, ann.Invite()).SayTwice(ann, "once")
	last := ann.Say("last")
	node, _ := serve(t, dir)
	Must(node.Join(ann.Invite()))
	follow, out := command("follow"), new(Output)
	follow.Stdout = out
	Check(follow.Start())
	t.Cleanup(func() { _, _ = follow.Process.Kill(), follow.Wait() })
	out.Await(t, last.String())
	if read := string(Must(command("read", ann.ID().String()).Output())); strings.Count(read, "\n") != 3 || strings.Count(read, "'once'") != 1 {
		t.Fatalf("unread were:\n%s", read)
	}
}
