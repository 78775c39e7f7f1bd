package httpapi

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"
)

// limits bound what clients can make a server hold, and for how long.
type limits struct {
	// header and request are the times in which a request's headers, and all of it, must arrive.
	header, request time.Duration
	// write is how long a client may take none of a reply. A stream that is cut off loses nothing, since
	// its reader resumes from a position.
	write time.Duration
	// idle is how long a connection is kept for a next request.
	idle        time.Duration
	connections int
	// public is set if strangers can connect. One of them could hold all the connections, so a further one then ends the oldest
	// of the network that has the most. Otherwise the further one is refused, which spares the app's streams.
	public bool
}

// The connections allow a stream for each of 2,000 channels, and as many sends at once.
var usual = limits{header: 10 * time.Second, request: 30 * time.Second, write: time.Minute, idle: 5 * time.Minute, connections: 4096}

const (
	// maxHeader bounds a request's line and headers, in bytes.
	maxHeader = 64 << 10
	// sendBuffer bounds what the kernel holds for one client, in bytes. The megabytes that it would hold
	// otherwise would also make a slow reader look like one that has stopped.
	sendBuffer = 256 << 10

	overloaded = "HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/json\r\nRetry-After: 1\r\nConnection: close\r\n\r\n" +
		`{"code":"busy","error":"the node has too many open connections"}` + "\n"
)

// NewServer returns a server for handler that bounds each request in bytes and in time, and the number of
// connections. It is for loopback, and for plain HTTP.
func NewServer(handler http.Handler) *http.Server { return usual.server(handler) }

// NewPublicServer is NewServer for short requests from anybody. No client can shut out another by holding connections.
func NewPublicServer(handler http.Handler) *http.Server {
	l := usual
	l.public = true
	return l.server(handler)
}

func (l limits) server(handler http.Handler) *http.Server {
	open := &crowd{byNetwork: map[netip.Prefix][]net.Conn{}}
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handler.ServeHTTP(timedWriter{w, l.write}, r)
		}),
		ReadHeaderTimeout: l.header, ReadTimeout: l.request, IdleTimeout: l.idle, MaxHeaderBytes: maxHeader,
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				if tcp, ok := conn.(*net.TCPConn); ok {
					_ = tcp.SetWriteBuffer(sendBuffer)
				}
				if open.add(conn) > l.connections {
					l.makeRoom(open, conn)
				}
			case http.StateClosed, http.StateHijacked:
				open.remove(conn)
			}
		},
	}
}

// makeRoom ends one connection, since the newest is one too many.
func (l limits) makeRoom(open *crowd, newest net.Conn) {
	victim := newest
	if l.public {
		victim = cmp.Or(open.greediest(), newest)
	} else {
		_, _ = io.WriteString(newest, overloaded) // a new connection has room, so this does not wait
	}
	open.remove(victim)
	hangUp(victim)
}

// timedWriter gives each write its own deadline, where a server's WriteTimeout would end every stream.
type timedWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w timedWriter) WriteHeader(status int) {
	w.extend()
	w.ResponseWriter.WriteHeader(status)
}

func (w timedWriter) Write(data []byte) (int, error) {
	w.extend()
	return w.ResponseWriter.Write(data)
}

func (w timedWriter) extend() {
	// It fails only on a closed connection, as the write then does.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.timeout))
}
