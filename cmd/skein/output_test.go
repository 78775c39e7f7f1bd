package main

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
)

func TestNodeOutlivesWhateverReadsItsOutput(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(reader, writer *os.File){
		"exits": func(reader, _ *os.File) { Check(reader.Close()) },
		"stalls": func(_, writer *os.File) {
			Check(writer.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)))
			_, _ = writer.Write(make([]byte, 4<<20)) // fills the pipe
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			Check(err)
			defer reader.Close()
			defer writer.Close()
			spoil(reader, writer)
			node := daemon{process: &process{}, dir: t.TempDir()}
			node.Cmd = exec.CommandContext(Context(t), os.Args[0], "node", "--dir", node.dir, "--listen", Loopback, "--log-level", "debug")
			node.Env, node.Stdout, node.Stderr = append(os.Environ(), "SKEIN_TEST_MAIN=1"), writer, writer
			Check(node.Start())
			defer node.kill()
			Eventually(t, "the URL", func() bool {
				node.url, _ = readSetting(node.dir, urlFile)
				return node.url != ""
			})

			friend := Found(t)
			node.join(friend)
			friend.Say("hello")
			friend.Confirm()
			Check(node.Process.Signal(syscall.SIGTERM))
			node.exits(t, 0, "")
		})
	}
}

func TestStreamsAskAProxyNotToBuffer(t *testing.T) {
	t.Parallel()
	node := startNode(t, t.TempDir())
	channel := "GET /v1/channels/" + node.post("/v1/channels", "", "{}")
	for _, request := range []string{channel + "/stream", channel + "/events", "GET /v1/events", "POST /v1/stream"} {
		method, path, _ := strings.Cut(request, " ")
		response := Must(node.do(method, path, "", ""))
		if Check(response.Body.Close()); response.StatusCode != http.StatusOK || response.Header.Get("X-Accel-Buffering") != "no" {
			t.Errorf("%s: %s, %v", request, response.Status, response.Header)
		}
	}
}

func TestStatusAndDebugLogSayWhyMessagesWait(t *testing.T) {
	t.Parallel()
	gap, dir := NewGap(t), t.TempDir()
	p := start(t, "node", "--dir", dir, "--listen", Loopback, "--log-level", "debug")
	node := daemon{p, dir, strings.TrimSpace(p.out.Await(t, `http://.*\n`))}
	node.post("/v1/join", "", `{"invite": "`+gap.Invite.String()+`"}`)
	node.err.Await(t, `(?s)DEBUG msg="link up".*msg="messages wait for an earlier one" channel=\w+ parked=1\n.*msg=link .* loss=0 rate_in=[1-9]`)
	start(t, "status", "--dir", dir).out.Await(t, `parked +1, the oldest for [1-9]\d*\.\d s\n +neighbour +\w{6} at 127.0.0.1:\d+: \d+ ms, 0% lost, [\d.]+ kbit/s in`)

	gap.Holder.Restart()
	node.err.Await(t, `msg="messages no longer wait" channel=\w+ waited=[1-9]`)
	node.err.Await(t, `msg="state changed" .* synced=true`)
	key := gap.Holder.Node.Key().String()
	node.err.Await(t, `msg="link up" .*`+key)
	gap.Holder.Stop()
	node.err.Await(t, `msg="link down" .*`+key)
}
