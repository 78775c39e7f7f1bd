package websock

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"syscall/js"
	"time"

	"github.com/coder/websocket"

	"kestrel.example/skein/internal/base/jscall"
)

const (
	// maxUnread is how many messages wait for the reader. Later ones are lost, as packets may be.
	maxUnread = 1024
	// drainPoll is how often a blocked write looks at the browser's buffer, which has no event.
	drainPoll = 10 * time.Millisecond
)

var errBroken = errors.New("the browser has closed the WebSocket, and its console says why")

// browserSocket is a browser's WebSocket. The library's own wrapper does not suit a tunnel: it buffers without bound, reports
// each ping as answered, and closes with codes that browsers refuse.
type browserSocket struct {
	socket js.Value
	unread chan js.Value
	limit  int64
	closed chan struct{}
	close  func()
}

// Dial opens a tunnel's WebSocket. A page that is itself served without TLS, as in development, dials a loopback host without it too.
func Dial(ctx context.Context, address string) (_ Socket, err error) {
	defer jscall.Catch(&err)
	if js.Global().Get("location").Get("protocol").String() == "http:" && isLoopback(address) {
		address = "ws" + strings.TrimPrefix(address, "wss")
	}
	s := &browserSocket{socket: js.Global().Get("WebSocket").New(address, Protocol), unread: make(chan js.Value, maxUnread), closed: make(chan struct{})}
	s.socket.Set("binaryType", "arraybuffer")
	opened := make(chan struct{})
	listener := js.FuncOf(func(_ js.Value, args []js.Value) any {
		switch args[0].Get("type").String() {
		case "open":
			close(opened)
		case "close":
			s.close()
		default:
			select {
			case s.unread <- args[0].Get("data"):
			default:
			}
		}
		return nil
	})
	listen := func(method string) {
		for _, event := range []string{"open", "message", "close"} {
			s.socket.Call(method, event, listener)
		}
	}
	listen("addEventListener")
	s.close = sync.OnceFunc(func() {
		listen("removeEventListener")
		listener.Release()
		s.socket.Call("close") // it sends what it has buffered first
		close(s.closed)
	})
	select {
	case <-opened:
		return s, nil
	case <-s.closed:
		return nil, errBroken
	case <-ctx.Done():
		s.close()
		return nil, ctx.Err()
	}
}

func isLoopback(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(parsed.Hostname())
	return ip.IsLoopback() || parsed.Hostname() == "localhost"
}

func (s *browserSocket) Reader(ctx context.Context) (websocket.MessageType, io.Reader, error) {
	select {
	case data := <-s.unread:
		if data.Type() == js.TypeString {
			return websocket.MessageText, strings.NewReader(data.String()), nil
		}
		if int64(data.Get("byteLength").Int()) > s.limit {
			return 0, nil, websocket.ErrMessageTooBig
		}
		return websocket.MessageBinary, bytes.NewReader(jscall.Bytes(js.Global().Get("Uint8Array").New(data))), nil
	case <-s.closed:
		return 0, nil, errBroken
	case <-ctx.Done():
		return 0, nil, ctx.Err()
	}
}

func (s *browserSocket) Write(ctx context.Context, kind websocket.MessageType, message []byte) (err error) {
	for s.socket.Get("bufferedAmount").Int() > maxQueue {
		select {
		case <-time.After(drainPoll):
		case <-s.closed:
			return errBroken
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if kind == websocket.MessageText {
		_, err = jscall.Try(s.socket, "send", string(message))
	} else {
		_, err = jscall.Try(s.socket, "send", jscall.Array(message))
	}
	return err
}

// Ping fails, since a page cannot send one. So a tunnel through which nothing comes is dialled again.
func (*browserSocket) Ping(context.Context) error { return errors.ErrUnsupported }

func (s *browserSocket) Close(websocket.StatusCode, string) error { return s.CloseNow() }

func (s *browserSocket) CloseNow() error {
	s.close()
	return nil
}

func (s *browserSocket) SetReadLimit(bytes int64) { s.limit = bytes }
