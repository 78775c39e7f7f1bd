//go:build unix

package later_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/later"
	"kestrel.example/skein/internal/long"
	. "kestrel.example/skein/internal/nodetest"
)

// edits turn the source into that of the later version. Each pair is a text and its replacement.
var edits = map[string][]string{
	"../proto/engine/config.go": {
		"import (", `import ("kestrel.example/skein/internal/later"`,
		"return noAddition{}", "return later.Printing",
	},
	"../format/wire/extension.go": {
		"var understood []ExtensionType", fmt.Sprintf("var understood = []ExtensionType{%d}", later.Essential),
	},
}

// build returns the path of the command skein, with those edits.
func build(t *testing.T, edits map[string][]string) string {
	dir, replace := t.TempDir(), map[string]string{}
	for name, pairs := range edits {
		source, edited := string(Must(os.ReadFile(name))), filepath.Join(dir, filepath.Base(name))
		for pair := range slices.Chunk(pairs, 2) {
			if !strings.Contains(source, pair[0]) {
				t.Fatalf("%s has no %q", name, pair[0])
			}
			source = strings.Replace(source, pair[0], pair[1], 1)
		}
		Check(os.WriteFile(edited, []byte(source), 0o600))
		replace[Must(filepath.Abs(name))] = edited
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "skein")
	Check(os.WriteFile(overlay, Must(json.Marshal(map[string]any{"Replace": replace})), 0o600))
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "kestrel.example/skein/cmd/skein").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// run is one life of a node.
type run struct {
	*exec.Cmd
	isLater    bool
	url, token string
}

type node struct {
	dir, listen string
	mu          sync.Mutex
	now         *run
}

func (n *node) run() *run {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.now
}

func (r *run) kill() {
	_ = r.Process.Kill()
	_ = r.Wait()
}

func (r *run) call(method, path, key, body string) ([]byte, error) {
	request := Must(http.NewRequest(method, r.url+path, strings.NewReader(body)))
	if request.Header.Set("Authorization", "Bearer "+r.token); key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return nil, fmt.Errorf("%s: %s", response.Status, reply)
	}
	return reply, err
}

// reply has the fields of all the replies that the test reads.
type reply struct {
	ID, Invite, Listen string
	Carrying           bool
	Messages           json.RawMessage
}

func decode[T any](data []byte) (value T) {
	Check(json.Unmarshal(data, &value))
	return value
}

func (r *run) ask(method, path, body string) reply {
	return decode[reply](Must(r.call(method, path, "", body)))
}

// sent is a message whose send has returned.
type sent struct {
	text string
	// by has the versions that were asked to send it. Either may have signed it.
	by map[bool]bool
	// after is its author's previous message.
	after string
}

type group struct {
	*testing.T
	programs map[bool]string
	channel  string
	nodes    []*node
	log      Output

	mu   sync.Mutex
	sent map[string]sent
}

func (g *group) start(n *node, isLater bool) *run {
	var out Output
	// A new HTTP port, so that a request for one run does not reach the next, which may be of the other version.
	r := &run{Cmd: exec.Command(g.programs[isLater], "node", "--dir", n.dir, "--listen", n.listen, "--http", Loopback), isLater: isLater}
	r.Stdout, r.Stderr = &out, &g.log
	Check(r.Start())
	g.Cleanup(r.kill)
	r.url = strings.TrimSpace(out.Await(g.T, `http://.*\n`))
	r.token = strings.TrimSpace(string(Must(os.ReadFile(filepath.Join(n.dir, "token")))))
	n.listen = r.ask("GET", "/v1/node", "").Listen
	n.mu.Lock()
	defer n.mu.Unlock()
	n.now = r
	return r
}

// join starts a new member, through host or else as the founder.
func (g *group) join(isLater bool, host *run) *node {
	n := &node{dir: g.TempDir(), listen: Loopback}
	if r := g.start(n, isLater); host == nil {
		g.channel = "/v1/channels/" + r.ask("POST", "/v1/channels", `{"name": "mixed"}`).ID
	} else {
		r.ask("POST", "/v1/join", fmt.Sprintf(`{"invite": %q}`, host.ask("GET", g.channel+"/invite", "").Invite))
	}
	return n
}

// write sends up to 20 messages a second until stop is closed, and retries each until it is saved.
func (g *group) write(n *node, name int, stop <-chan struct{}) {
	previous := ""
	for i := 0; ; i++ {
		message := sent{fmt.Sprintf("%d writes %d", name, i), map[bool]bool{}, previous}
		for saved := false; !saved; {
			select {
			case <-stop:
				if len(message.by) == 0 {
					return
				}
			default:
			}
			time.Sleep(50 * time.Millisecond)
			r := n.run()
			message.by[r.isLater] = true
			answer, err := r.call("POST", g.channel+"/messages", message.text, message.text)
			if saved = err == nil; saved {
				previous = decode[reply](answer).ID
			} else if g.Context().Err() != nil {
				return
			}
		}
		g.mu.Lock()
		g.sent[previous] = message
		g.mu.Unlock()
	}
}

// flow waits until so many more messages have been saved.
func (g *group) flow(count int) {
	saved := func() int {
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.sent)
	}
	goal := saved() + count
	Eventually(g, "more messages", func() bool { return saved() >= goal })
}

func (g *group) carrier() (carrier *node) {
	Eventually(g, "a carrier", func() bool {
		i := slices.IndexFunc(g.nodes, func(n *node) bool { return n.run().ask("GET", g.channel, "").Carrying })
		if i >= 0 {
			carrier = g.nodes[i]
		}
		return i >= 0
	})
	return carrier
}

// loseCarriers kills each carrier, while another member is frozen, until both versions have carried.
// It comes back as the other version, unless it is the last of its own.
func (g *group) loseCarriers() {
	carried := map[bool]bool{}
	for round := 0; round < 3 || len(carried) < 2; round++ {
		if round == 40 {
			g.Fatal("one version never carries")
		}
		n := g.carrier()
		r, others := n.run(), slices.DeleteFunc(slices.Clone(g.nodes), func(other *node) bool { return other == n })
		if g.flow(200); r.ask("GET", g.channel, "").Carrying {
			carried[r.isLater] = true
		}
		g.rejectedNothing(r)
		frozen := others[round%len(others)].run().Process
		Check(frozen.Signal(syscall.SIGSTOP))
		r.kill()
		g.flow(200)
		Check(frozen.Signal(syscall.SIGCONT))
		hasPeer := slices.ContainsFunc(others, func(other *node) bool { return other.run().isLater == r.isLater })
		g.start(n, r.isLater != hasPeer)
	}
}

func (g *group) rejectedNothing(r *run) {
	if metrics := string(Must(r.call("GET", "/metrics", "", ""))); !strings.Contains(metrics, "\nskein_channel_rejected_total 0\n") {
		g.Errorf("a node has rejected something:\n%s", metrics)
	}
}

type entry struct {
	ID, Position string
	Payload      []byte
	Unsupported  bool
}

// readsAll expects r to get every message once and in its author's order, with its text unless r cannot support it.
func (g *group) readsAll(r *run) {
	read, after, unsupported := map[string]bool{"": true}, "", 0
	Eventually(g, "every message", func() bool {
		for _, e := range decode[[]entry](r.ask("GET", g.channel+"/messages?limit=1000"+after, "").Messages) {
			m, known := g.sent[e.ID]
			beyond := !r.isLater && later.NeedsEssential([]byte(m.text))
			allowed := e.Unsupported && len(e.Payload) == 0 && beyond && m.by[true] || !e.Unsupported && string(e.Payload) == m.text && (!beyond || m.by[false])
			if !known || read[e.ID] || !read[m.after] || !allowed {
				g.Fatalf("a node (later: %v) read %+v for %+v", r.isLater, e, m)
			}
			if read[e.ID], after = true, "&after="+e.Position; e.Unsupported {
				unsupported++
			}
		}
		return len(read) > len(g.sent)
	})
	if !r.isLater && unsupported == 0 {
		g.Error("no message had an essential extension")
	}
	g.rejectedNothing(r)
}

func TestLaterBinarySharesAChannelWithThisOne(t *testing.T) {
	long.Skip(t)
	g := &group{T: t, programs: map[bool]string{false: build(t, nil), true: build(t, edits)}, sent: map[string]sent{}}
	g.nodes = []*node{g.join(false, nil)}
	for i := 1; i < 8; i++ {
		g.nodes = append(g.nodes, g.join(i%2 == 1, g.nodes[i-1].run()))
	}
	var writers sync.WaitGroup
	stop := make(chan struct{})
	for i, n := range g.nodes {
		writers.Go(func() { g.write(n, i, stop) })
	}
	g.loseCarriers()
	g.flow(200)
	close(stop)
	writers.Wait()
	for _, n := range g.nodes {
		g.readsAll(n.run())
	}
	for _, n := range g.nodes {
		n.run().kill()
	}

	// Each version serves all the history to the other.
	for _, isLater := range []bool{false, true} {
		server := g.start(g.nodes[0], isLater)
		reader := g.join(!isLater, server).run()
		g.readsAll(reader)
		reader.kill()
		server.kill()
	}
	for deed, want := range map[later.Deed]bool{later.HeardAgreed: true, later.HintedAtOlder: true, later.Misheard: false} {
		if strings.Contains(g.log.String(), string(deed)) != want {
			t.Errorf("that a later version has %s should be %v", deed, want)
		}
	}
	t.Logf("%d messages", len(g.sent))
}
