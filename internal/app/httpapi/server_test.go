package httpapi

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// The module apptest checks each request and reply against openapi.json.
func TestOpenAPIListsEveryRoute(t *testing.T) {
	var spec struct {
		Paths map[string]map[string]json.RawMessage
	}
	Check(json.Unmarshal(Must(files.ReadFile("openapi.json")), &spec))
	var described []string
	for path, item := range spec.Paths {
		for method := range item {
			if method != "parameters" {
				described = append(described, strings.ToUpper(method)+" "+path)
			}
		}
	}
	served := slices.AppendSeq([]string{"GET /healthz"}, maps.Keys((&server{node: Found(t).Node}).routes()))
	slices.Sort(served)
	if slices.Sort(described); !slices.Equal(served, described) {
		t.Fatalf("served %q\ndescribed %q", served, described)
	}
}

// rawClient talks to a server without a client's good manners.
type rawClient struct {
	t       *testing.T
	address string
	// ended gets a value for each request that the handler has finished with.
	ended chan struct{}
}

func (l limits) serve(t *testing.T, m *Member) rawClient {
	api, server, ended := New(m.Node, "sesame", slog.New(slog.DiscardHandler)), httptest.NewUnstartedServer(nil), make(chan struct{}, 1000)
	server.Config = l.server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() { ended <- struct{}{} }()
		api.ServeHTTP(w, r)
	}))
	server.Start()
	t.Cleanup(server.Close)
	return rawClient{t, server.Listener.Addr().String(), ended}
}

func (c rawClient) write(text string) net.Conn {
	conn := Must(net.Dial("tcp", c.address))
	c.t.Cleanup(func() { conn.Close() })
	deadline, _ := Context(c.t).Deadline()
	Check(conn.SetDeadline(deadline))
	Must(io.WriteString(conn, text))
	return conn
}

func head(method string, m *Member, path string) string {
	return fmt.Sprintf("%s /v1/channels/%v%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer sesame\r\n", method, m.ID(), path)
}

func heapInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It is not parallel, since it weighs the whole process.
func TestReadersThatStopHoldLittleMemory(t *testing.T) {
	const each, allowed = 10, 512 << 10
	ann := WithHistory(t, 240, skein.MaxPayload)
	c := usual.serve(t, ann)
	for _, request := range []string{
		head("GET", ann, "/messages?limit=1000") + "\r\n",
		head("GET", ann, "/messages?limit=1000&before=end") + "\r\n",
		head("GET", ann, "/stream") + "\r\n",
		"POST /v1/stream HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer sesame\r\n\r\n",
	} {
		stall := func() { Must(io.CopyN(io.Discard, c.write(request), 100<<10)) }
		stall() // it fills the store's cache
		before := heapInUse()
		for range each {
			stall()
		}
		if held := (heapInUse() - before) / each; held > allowed {
			t.Errorf("each reader holds %d bytes: %.60s", held, request)
		}
	}
}

func TestClientsThatStopAreCutOff(t *testing.T) {
	t.Parallel()
	const brief = 100 * time.Millisecond
	ann := WithHistory(t, 240, skein.MaxPayload)
	c := limits{header: brief, request: brief, write: brief, idle: brief, connections: 10}.serve(t, ann)
	for name, request := range map[string]string{
		"half a head":    head("GET", ann, ""),
		"half a body":    head("POST", ann, "/messages") + "Content-Length: 100\r\n\r\ncut",
		"no next":        head("GET", ann, "") + "\r\n",
		"an unread page": head("GET", ann, "/messages?limit=1000") + "\r\n",
		"unread events":  head("GET", ann, "/stream") + "\r\n",
	} {
		conn := c.write(request)
		if name != "half a head" {
			select {
			case <-c.ended:
			case <-Context(t).Done():
				t.Fatalf("%s: the request never ended", name)
			}
		}
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s: the connection stayed open", name)
		}
	}
	if ann.Status().Outbox > 0 {
		t.Fatal("half a body was sent as a message")
	}
}

func TestQuietStreamOutlastsTheTimeouts(t *testing.T) {
	t.Parallel()
	ann, short := Found(t), usual
	short.request, short.write, short.idle = time.Second, time.Second, time.Second
	lines := bufio.NewReader(short.serve(t, ann).write(head("GET", ann, "/stream") + "\r\n"))
	time.Sleep(2 * short.request)
	for id := ann.Say("late").String(); !strings.Contains(Must(lines.ReadString('\n')), id); {
	}
}

func TestOneConnectionTooManyIsRefused(t *testing.T) {
	t.Parallel()
	ann, few := Found(t), usual
	few.connections = 1
	c := few.serve(t, ann)
	status := func(conn net.Conn) int {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return 0
		}
		return response.StatusCode
	}
	first := c.write(head("GET", ann, "") + "\r\n")
	if got := [2]int{status(first), status(c.write(""))}; got != [2]int{200, 429} {
		t.Fatalf("got %d", got)
	}
	first.Close()
	Eventually(t, "room", func() bool {
		conn := c.write(head("GET", ann, "") + "\r\n")
		defer conn.Close()
		return status(conn) == 200
	})
}

func TestHeadOfAStreamEnds(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	conn := usual.serve(t, ann).write(head("HEAD", ann, "/stream") + "\r\n" + head("HEAD", ann, "/events") + "\r\n" + head("HEAD", ann, "") + "\r\n")
	replies := bufio.NewReader(conn)
	for i := range 3 {
		if response, err := http.ReadResponse(replies, &http.Request{Method: http.MethodHead}); err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("reply %d is %v: %v", i, response, err)
		}
	}
}
