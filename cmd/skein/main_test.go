package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kestrel.example/skein/internal/app/httpapi"
	. "kestrel.example/skein/internal/nodetest"
)

// The test binary is the command too, so that tests can kill real processes.
func TestMain(m *testing.M) {
	if os.Getenv("SKEIN_TEST_MAIN") != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// posts waits for the first count payloads of m's log, and takes out of each the time of writing that it must have.
func posts(m *Member, count int) []string {
	written := regexp.MustCompile(`,"written":"\d{4}-\d\d-\d\dT[\d:]{8}Z"`)
	texts := Texts(m.Hear(count))
	for i, text := range texts {
		if texts[i] = written.ReplaceAllString(text, ""); texts[i] == text {
			texts[i] = "no time of writing in " + text
		}
	}
	return texts
}

type process struct {
	*exec.Cmd
	in       io.WriteCloser
	out, err Output
}

func spawn(t *testing.T, home, program string, args ...string) *process {
	p := &process{Cmd: exec.CommandContext(Context(t), program, args...)}
	p.Env = append(os.Environ(), "SKEIN_TEST_MAIN=1", "XDG_CONFIG_HOME="+home)
	p.in, p.Stdout, p.Stderr = Must(p.StdinPipe()), &p.out, &p.err
	Check(p.Start())
	t.Cleanup(p.kill)
	return p
}

func start(t *testing.T, args ...string) *process { return spawn(t, t.TempDir(), os.Args[0], args...) }

func (p *process) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

// exits waits for the process, which must end with code and mention a text on standard error.
func (p *process) exits(t *testing.T, code int, mention string) {
	t.Helper()
	if _ = p.Wait(); p.ProcessState.ExitCode() != code || !strings.Contains(p.err.String(), mention) {
		t.Fatalf("%v: %v, want %d and %q; it said:\n%s", p.Args[1:], p.ProcessState, code, mention, &p.err)
	}
}

type daemon struct {
	*process
	dir, url string
}

func startNode(t *testing.T, dir string) daemon {
	p := start(t, "node", "--dir", dir, "--listen", Loopback)
	return daemon{p, dir, strings.TrimSpace(p.out.Await(t, `http://.*\n`))}
}

func (d daemon) do(method, path, key, body string) (*http.Response, error) {
	r := Must(http.NewRequest(method, d.url+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+Must(readSetting(d.dir, tokenFile)))
	r.Header.Set("Idempotency-Key", key)
	return http.DefaultClient.Do(r)
}

// post returns the "id" of the reply, or "" if the request failed.
func (d daemon) post(path, key, body string) string {
	response, err := d.do(http.MethodPost, path, key, body)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	var reply struct{ ID string }
	_ = json.NewDecoder(response.Body).Decode(&reply)
	return reply.ID
}

func (d daemon) join(m *Member) string {
	return "/v1/channels/" + d.post("/v1/join", "", fmt.Sprintf(`{"invite": "%v"}`, m.Invite()))
}

func TestRetryWithTheSameKeyAfterAKillIsOneMessage(t *testing.T) {
	t.Parallel()
	reader, node := Found(t), startNode(t, t.TempDir())
	messages := node.join(reader) + "/messages"
	var texts []string
	for i := range 60 {
		texts = append(texts, fmt.Sprint("message ", i))
	}
	ids := make([]string, len(texts))
	// Each life of the node is asked for all the messages again, and is killed further on.
	for _, killAt := range []int{5, 20, 40, len(texts)} {
		for i, text := range texts {
			if i == killAt {
				go node.Process.Kill() //nolint:errcheck // races the next sends on purpose
			}
			id := node.post(messages, text, text)
			if id == "" {
				break
			}
			if ids[i] != "" && ids[i] != id {
				t.Fatalf("%q was %s, and is now %s", text, ids[i], id)
			}
			ids[i] = id
		}
		node.kill()
		node = startNode(t, node.dir)
	}
	Eventually(t, "the last send", func() bool { return node.post(messages, "end", "end") != "" })
	if got := Texts(reader.Hear(len(texts) + 1)); !slices.Equal(got, append(texts, "end")) {
		t.Fatalf("got %q", got)
	}
}

func TestNodeLife(t *testing.T) {
	t.Parallel()
	other, node := Found(t), startNode(t, t.TempDir())
	channel := node.join(other)
	if mode := Must(os.Stat(filepath.Join(node.dir, tokenFile))).Mode(); mode.Perm() != 0o600 {
		t.Errorf("the token's mode is %v", mode)
	}
	start(t, "node", "--dir", node.dir, "--listen", Loopback).exits(t, 1, "in use")

	other.Say("hello")
	other.Confirm()
	status := start(t, "status", "--dir", node.dir)
	status.exits(t, 0, "")
	status.out.Await(t, other.ID().String()+` +test +1 +0 +1 `)

	stream, err := node.do(http.MethodGet, channel+"/stream", "", "")
	Check(err)
	defer stream.Body.Close()
	Check(node.Process.Signal(syscall.SIGTERM))
	node.exits(t, 0, "node stopped")
	if events := string(Must(io.ReadAll(stream.Body))); !strings.Contains(events, `"code":"closed"`) {
		t.Errorf("the stream ended with %q", events)
	}
	start(t, "status", "--dir", node.dir).exits(t, 1, "does not answer")
}

func TestMistakesAreNamed(t *testing.T) {
	t.Parallel()
	invite := Found(t).Invite().String()
	for mention, args := range map[string][]string{
		"not a loopback address":     {"node", "--listen", Loopback, "--http", "0.0.0.0:0"},
		"missing port":               {"node", "--listen", "7400"},
		"has not run":                {"status"},
		"cut short":                  {"chat", "--listen", Loopback, invite[:40]},
		"damaged":                    {"chat", "--listen", Loopback, invite[:20] + "0" + invite[21:]},
		"UTF-8":                      {"chat", "--listen", Loopback, "--name", "caf\xe9"},
		"not an unencrypted Ed25519": {"node", "--listen", Loopback, "--key-file", "main.go"},
		"holds no invite":            {"chat", "--listen", Loopback, "hello"},
	} {
		start(t, args...).exits(t, 1, mention)
	}
}

func TestTwoChatsThroughAnIntroducerAndPipes(t *testing.T) {
	t.Parallel()
	introducer := start(t, "introducer", "--listen", Loopback, "--metrics", Loopback)
	address := strings.TrimSpace(introducer.out.Await(t, `.+\n`))

	home := t.TempDir() // both use the default folder, as two terminals of one user would
	ann := spawn(t, home, os.Args[0], "chat", "--listen", Loopback, "--name", "ann", "--introducer", address)
	invite := ann.err.Await(t, `skein1\w+\n`)
	fmt.Fprint(ann.in, "hello\r\n")
	bob := spawn(t, home, os.Args[0], "chat", "--listen", Loopback, "--name", "bob", invite[:20], strings.ToUpper(invite[20:]))
	bob.out.Await(t, `^\[\w{6}\] ann: hello\n$`)
	fmt.Fprint(bob.in, "/quit\n\n\x1b[2Jno newline at the end")
	Check(bob.in.Close())
	bob.exits(t, 0, "chat-2")
	for _, p := range []*process{ann, bob} {
		p.out.Await(t, `bob: /quit\n.*bob: \\x1b\[2Jno newline at the end\n$`)
	}

	response := Must(http.Get(introducer.err.Await(t, `http://\S+/metrics`)))
	defer response.Body.Close()
	if text := string(Must(io.ReadAll(response.Body))); !strings.Contains(text, "\nskein_packets_in_total ") || strings.Contains(text, "\nskein_packets_in_total 0") {
		t.Errorf("the introducer's metrics:\n%s", text)
	}
	for _, p := range []*process{ann, introducer} {
		Check(p.Process.Signal(syscall.SIGTERM))
		p.exits(t, 0, "")
	}
}

func TestChatAloneKeepsItsMessageForLater(t *testing.T) {
	t.Parallel()
	reader, dir := Found(t), t.TempDir()
	invite := reader.Invite().String()
	reader.Stop()
	first := start(t, "chat", "--dir", dir, "--listen", Loopback, "--name", "", "--wait", "100ms", invite)
	fmt.Fprintln(first.in, "later")
	Check(first.in.Close())
	first.exits(t, 1, "1 saved but not yet confirmed")

	reader.Restart()
	second := start(t, "chat", "--dir", dir, "--listen", Loopback)
	Check(second.in.Close())
	second.exits(t, 0, "")
	if got := posts(reader, 1)[0]; got != `{"text":"later"}` {
		t.Fatalf("got %s", got)
	}
}

func TestChatWithNoInputPrintsTheHistoryOrFails(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("one", "two")
	read := func(invite, wait string) *process {
		p := start(t, "chat", "--listen", Loopback, "--wait", wait, invite)
		Check(p.in.Close())
		return p
	}
	invite := ann.Invite().String()
	p := read(invite, "1m")
	p.exits(t, 0, "")
	p.out.Await(t, `: one\n.*: two\n$`)

	p = start(t, "chat", "--listen", Loopback, "--history", "0", invite)
	fmt.Fprintln(p.in, "three")
	Check(p.in.Close())
	p.exits(t, 0, "")
	if heard := ann.Hear(3); heard[2].ID.Height <= heard[1].ID.Height || strings.Contains(p.out.String(), "two") {
		t.Errorf("a pipe sent %v after %v, and showed %q", heard[2].ID, heard[1].ID, &p.out)
	}
	ann.Stop()
	read(invite, "100ms").exits(t, 1, "no other member in reach")
}

func TestChatFromNowSaysThatHistoryIsLeftOut(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Say("one", "two", "three")
	p := start(t, "chat", "--listen", Loopback, "--from-now", "--follow", ann.Invite().String())
	p.err.Await(t, "early history is not here")
	if said := p.err.String(); strings.Contains(said, "retention") {
		t.Errorf("it said %q", said)
	}
}

func TestChatShowsMissing(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	p := start(t, "chat", "--listen", Loopback, gap.Invite.String())
	p.err.Await(t, gap.Lost.String()+" is missing")
	gap.Holder.Restart()
	p.err.Await(t, gap.Lost.String()+" is no longer missing")
	p.out.Await(t, "^.*: "+LostText+"\n.*: "+BlockedText+"\n$")
}

func TestExampleClientIsExactlyOnceAcrossKills(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("needs python3")
	}
	const pings = 60
	other, node := Found(t), startNode(t, t.TempDir())
	node.join(other)
	other.Say(slices.Repeat([]string{"ping"}, pings)...)
	database := filepath.Join(t.TempDir(), "archive.db")
	archive := func() *process {
		return spawn(t, "", "python3", "../../examples/exactly-once/archive.py", node.dir, other.ID().String(), database)
	}
	for range 6 {
		p := archive()
		p.out.Await(t, `\n`)
		p.kill()
		other.Say("something new for the next life")
	}
	last := archive()
	node.kill()
	node = startNode(t, node.dir)
	const total = 2*pings + 6
	other.Hear(total)
	last.out.Await(t, other.Say("end").String())

	query := `import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute(
		"SELECT count(*), count(DISTINCT id), sum(payload = CAST('pong' AS BLOB)) FROM messages").fetchone())`
	got := string(Must(exec.Command("python3", "-c", query, database).Output()))
	if want := fmt.Sprintln(total+1, total+1, pings); got != want {
		t.Fatalf("rows, distinct IDs and pongs: got %q, want %q", got, want)
	}
}

func TestStatusGivesNothingToAProgramOnAStoppedNodesPort(t *testing.T) {
	t.Parallel()
	node := startNode(t, t.TempDir())
	node.kill()
	var heard Output
	defer serve(Must(net.Listen("tcp", strings.TrimPrefix(node.url, "http://"))), httpapi.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Check(r.Write(&heard))
		fmt.Fprint(w, `{"run": "1", "proof": "", "channels": []}`)
	})))()
	start(t, "status", "--dir", node.dir).exits(t, 1, "another program has its port")
	if got := heard.String(); got == "" || strings.Contains(got, "Authorization") || strings.Contains(got, Must(readSetting(node.dir, tokenFile))) {
		t.Errorf("it heard %q", got)
	}
}

func TestChatRefusesLinesThatItCannotSendWhole(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	p := start(t, "chat", "--listen", Loopback, "--name", "", ann.Invite().String())
	fmt.Fprintf(p.in, "caf\xe9\n%s\n%s\nfine\n", strings.Repeat("x", 1<<20), strings.Repeat(`"`, 40_000))
	Check(p.in.Close())
	p.exits(t, 1, "3 of the lines were not sent")
	p.err.Await(t, `(?s)line 1 .* not UTF-8.*line 2 .* too long.*line 3 .*too large`)
	if got := posts(ann, 1)[0]; got != `{"text":"fine"}` {
		t.Fatalf("got %.40s", got)
	}
}

func TestVersion(t *testing.T) {
	t.Parallel()
	p := start(t, "--version")
	p.exits(t, 0, "")
	p.out.Await(t, `^skein \S+\n$`)
}

func TestChatHistoryWithAGapFailsUnlessGivenUp(t *testing.T) {
	t.Parallel()
	invite := NewGap(t).Invite.String()
	waits := start(t, "chat", "--listen", Loopback, "--history=-1", "--wait", "1h", invite)
	givesUp := start(t, "chat", "--listen", Loopback, "--history=-1", "--wait", "1h", "--give-up", invite)
	Check(errors.Join(waits.in.Close(), givesUp.in.Close()))
	waits.err.Await(t, "--give-up goes on without")
	Check(waits.Process.Signal(syscall.SIGTERM))
	waits.exits(t, 1, "the history may be incomplete")
	givesUp.exits(t, 0, "")
	givesUp.out.Await(t, "^.*: "+BlockedText+"\n$")
}

func TestChatPrintsALongHistoryWhole(t *testing.T) {
	t.Parallel()
	const count = 2000
	ann := Found(t)
	var senders sync.WaitGroup
	for range 20 {
		senders.Go(func() { ann.Say(slices.Repeat([]string{strings.Repeat("x", 1000)}, count/20)...) })
	}
	senders.Wait()
	ann.Hear(count)
	p := start(t, "chat", "--listen", Loopback, "--history=-1", "--wait", "1h", ann.Invite().String())
	Check(p.in.Close())
	p.exits(t, 0, "")
	if got := strings.Count(p.out.String(), "\n"); got != count {
		t.Fatalf("it printed %d of %d", got, count)
	}
}

func TestZeroedTokenAndURLAreReplaced(t *testing.T) {
	t.Parallel()
	node := startNode(t, t.TempDir())
	node.kill()
	for _, name := range []string{tokenFile, urlFile} {
		Check(os.WriteFile(filepath.Join(node.dir, name), make([]byte, 26), 0o600))
	}
	node = startNode(t, node.dir)
	start(t, "status", "--dir", node.dir).exits(t, 0, "")
	if node.post("/v1/channels", "", "{}") == "" {
		t.Error("the token in the file does not work")
	}
}

func TestChatStartsNoNewChannelInPlaceOfOneThatIsSetAside(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	ann.Stop()
	for _, file := range Must(filepath.Glob(filepath.Join(ann.Dir, "channels", "*"))) {
		Check(os.WriteFile(file, []byte("not settings"), 0o600))
	}
	start(t, "chat", "--dir", ann.Dir, "--listen", Loopback).exits(t, 1, ann.ID().String()+" is set aside")
}
