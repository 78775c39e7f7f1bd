package browser

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// binary is the skein command, built once for all tests.
var binary string

func TestMain(m *testing.M) {
	dir := Must(os.MkdirTemp("", "skein-browser"))
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "skein")
	build := exec.Command("go", "build", "-C", "../..", "-o", binary, "./cmd/skein")
	build.Stderr = os.Stderr
	Check(build.Run())
	m.Run()
}

// node is a real "skein node", which a test may kill, pause and start again at the same address.
type node struct {
	*exec.Cmd
	t               *testing.T
	dir, url, token string
}

var portsTried atomic.Int32

// lastingAddress returns a free address above 10080, which Chromium refuses, and below the ports that the system hands out. Any connection on the machine may
// take one of those while a node is down, and the node then comes back where its tabs do not look.
func lastingAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", 10_100+(100*os.Getpid()+int(portsTried.Add(1)))%20_000)
		if listener, err := net.Listen("tcp", address); err == nil {
			Check(listener.Close())
			return address
		}
	}
}

func startNode(t *testing.T, channels ...*Member) *node {
	n := &node{t: t, dir: t.TempDir()}
	n.start("--http", lastingAddress())
	t.Cleanup(n.kill)
	for _, m := range channels {
		n.call("POST /v1/join", fmt.Sprintf(`{"invite": "%v"}`, m.Invite()))
	}
	return n
}

func (n *node) start(flags ...string) {
	var out Output
	n.Cmd = exec.Command(binary, append([]string{"node", "--dir", n.dir, "--listen", Loopback}, flags...)...)
	n.Stdout = &out
	Check(n.Start())
	n.url = strings.TrimSpace(out.Await(n.t, `http://.*\n`))
	n.token = string(Must(os.ReadFile(filepath.Join(n.dir, "token"))))
}

func (n *node) kill() {
	_ = n.Process.Kill()
	_ = n.Wait()
}

func (n *node) pause()  { Check(n.Process.Signal(syscall.SIGSTOP)) }
func (n *node) resume() { Check(n.Process.Signal(syscall.SIGCONT)) }

// limitFiles makes the node's writes fail past that many bytes of a file.
func (n *node) limitFiles(bytes string) {
	Check(exec.Command("prlimit", fmt.Sprint("--pid=", n.Process.Pid), "--fsize="+bytes+":").Run())
}

// awaitMessages waits until the node has count messages of m's channel.
func (n *node) awaitMessages(m *Member, count float64) {
	Eventually(n.t, "the messages", func() bool { return n.call("GET /v1/channels/"+m.ID().String(), "")["messages"] == count })
}

func (n *node) link() string { return n.url + "/#token=" + n.token }

// call makes the request "METHOD /path", which must succeed, and returns its JSON.
func (n *node) call(line, body string) (reply map[string]any) {
	method, path, _ := strings.Cut(line, " ")
	r := Must(http.NewRequest(method, n.url+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+n.token)
	response := Must(http.DefaultClient.Do(r))
	defer response.Body.Close()
	if response.StatusCode >= 300 {
		n.t.Fatalf("%s: %s", line, response.Status)
	}
	_ = json.NewDecoder(response.Body).Decode(&reply)
	return reply
}

func (n *node) channelCount() int { return len(n.call("GET /v1/channels", "")["channels"].([]any)) }

// tunnel returns a link to the page through a proxy, in which modify may change a reply or lose it.
func (n *node) tunnel(modify func(*http.Response) error) string {
	proxy := httputil.NewSingleHostReverseProxy(Must(url.Parse(n.url)))
	proxy.ModifyResponse = modify
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(proxy)
	n.t.Cleanup(server.Close)
	return server.URL + "/#token=" + n.token
}

// found starts another member, in a new channel.
func found(t *testing.T, name string) *Member { return Join(t, skein.NewInvite(name)) }

func post(name, text string, replyTo ...skein.ID) string {
	p := map[string]string{"name": name, "text": text, "written": time.Now().Format(time.RFC3339)}
	for _, id := range replyTo {
		p["reply_to"] = id.String()
	}
	return string(Must(json.Marshal(p)))
}

func textOf(payload []byte) string {
	var p struct{ Text string }
	Check(json.Unmarshal(payload, &p))
	return p.Text
}

// textsOf waits for the first count posts of m's log.
func textsOf(m *Member, count int) (texts []string) {
	for _, message := range m.HearPosts(count) {
		texts = append(texts, textOf(message.Payload))
	}
	return texts
}

// hears checks that m's log starts with posts of exactly these texts.
func hears(t *testing.T, m *Member, texts ...string) {
	t.Helper()
	equal(t, fmt.Sprintf("%q", textsOf(m, len(texts))), fmt.Sprintf("%q", texts))
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}
