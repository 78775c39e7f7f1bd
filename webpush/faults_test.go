package webpush

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/push"
)

// serve returns a gateway at a server, and what posts to a path there.
func serve(t *testing.T, handler http.HandlerFunc) (*httptest.Server, func(path string, text []byte) push.Result) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	g, _ := NewGateway(server.URL, "token")
	return server, func(path string, text []byte) push.Result {
		return g.Post(push.Push{Target: target(server.URL + path), Text: text})
	}
}

func TestAPushThatIsTooLongGoesAsItsID(t *testing.T) {
	_, post := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 3000 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	})
	if got := post("/bob", make([]byte, 3200)); got.Outcome != push.Sent {
		t.Error(got)
	}
}

func TestAFailureKeepsItsCauseAndHidesItsEndpoint(t *testing.T) {
	server, post := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	for _, want := range []push.Result{{Outcome: push.Refused, Cause: "401"}, {Outcome: push.Unanswered, Cause: "dial"}} {
		if got := post("/secret", nil); got.Outcome != want.Outcome || !strings.Contains(got.Cause, want.Cause) || strings.Contains(got.Cause, "secret") {
			t.Errorf("got %+v, want %+v", got, want)
		}
		server.Close()
		post("/secret", nil) // it finds its connection closed
	}
}

func TestRetryAfterIsPassedOn(t *testing.T) {
	const date = "Mon, 02 Jan 2006 15:04:05 GMT"
	for header, want := range map[string]time.Duration{"30": 30 * time.Second, "Mon, 02 Jan 2006 15:06:05 GMT": 2 * time.Minute, "soon": 0, "-1": 0} {
		_, post := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", date)
			w.Header().Set("Retry-After", header)
			w.WriteHeader(http.StatusTooManyRequests)
		})
		if got := post("/bob", nil); got.Outcome != push.Later || got.Wait != want {
			t.Errorf("%q gives %+v", header, got)
		}
	}
}

// forgetful is a listener whose first connection swallows what it is sent, once deaf is set.
type forgetful struct {
	net.Listener
	deaf, used atomic.Bool
}

type forgotten struct {
	net.Conn
	deaf *atomic.Bool
}

func (l *forgetful) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && !l.used.Swap(true) {
		conn = forgotten{conn, &l.deaf}
	}
	return conn, err
}

func (c forgotten) Read(into []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(into); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func trusting(server *httptest.Server, address string) *Gateway {
	g, _ := NewGateway(address, "")
	g.client.Transport.(*http.Transport).TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	return g
}

func TestADeadConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	listener := &forgetful{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.StartTLS()
	defer server.Close()
	defer server.CloseClientConnections()
	g := trusting(server, server.URL)
	sent := func() bool { return g.Post(push.Push{Target: target(server.URL + "/bob")}).Outcome == push.Sent }
	if !sent() {
		t.Fatal("the first push has failed")
	}
	listener.deaf.Store(true)
	for range 4 {
		if sent() {
			return
		}
	}
	t.Error("every push goes to the dead connection")
}

func TestAGatewayOutOfReachIsTriedThroughTheProxy(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	wall, _ := serve(t, nil) // it speaks no TLS
	proxy, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		far, _ := net.Dial("tcp", server.Listener.Addr().String())
		near, _, _ := http.NewResponseController(w).Hijack()
		defer far.Close()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	})
	g := trusting(server, strings.Replace(wall.URL, "http", "https", 1))
	defer g.Close()
	g.proxy, _ = url.Parse(proxy.URL)
	for _, want := range []push.Outcome{push.Unanswered, push.Sent, push.Sent} {
		if got := g.Post(push.Push{Target: target(g.base.String() + "bob")}); got.Outcome != want {
			t.Errorf("got %+v, want %v", got, want)
		}
	}
}
