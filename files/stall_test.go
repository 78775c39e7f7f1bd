package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unicode/utf8"

	"kestrel.example/skein/internal/format/filesign"
	. "kestrel.example/skein/internal/nodetest"
)

// startStore serves a signer, and a bucket whose objects are handled by object.
func startStore(t *testing.T, http2 bool, object http.HandlerFunc) (*store, *httptest.Server) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			fmt.Fprintf(w, `{"url": "https://%s/object"}`, r.Host)
		} else {
			object(w, r)
		}
	}))
	server.EnableHTTP2 = http2
	server.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		_ = conn.(interface{ NetConn() net.Conn }).NetConn().(*net.TCPConn).SetReadBuffer(64 << 10)
		return ctx
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	return Must(newStore(Config{Signer: server.URL, Allow: []string{server.URL}, Transport: server.Client().Transport})), server
}

func putPart(t *testing.T, s *store) error {
	_, err := s.do(Context(t), filesign.Request{Method: http.MethodPut}, make([]byte, filesign.PartSize), maxReply)
	return err
}

func TestASlowUploadTakesOneTry(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		t.Run(fmt.Sprint("http2=", http2), func(t *testing.T) {
			t.Parallel()
			if !http2 && runtime.GOOS == "windows" {
				t.Skip("the system does not say what a peer has acknowledged")
			}
			var tries atomic.Int64
			s, _ := startStore(t, http2, func(_ http.ResponseWriter, r *http.Request) {
				tries.Add(1)
				for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
					_, err = io.CopyN(io.Discard, r.Body, 8<<10)
				}
			})
			s.tick = 100 * time.Millisecond // so a stall is 6 s, and the part takes 13 s
			if err := putPart(t, s); err != nil || tries.Load() != 1 {
				t.Errorf("%d tries gave %v", tries.Load(), err)
			}
		})
	}
}

func TestARequestLeavesAConnectionOnANetworkThatTheMachineHasLeft(t *testing.T) {
	t.Parallel()
	for _, http2 := range []bool{false, true} {
		leaveNetwork(t, http2, netip.MustParseAddr("127.0.0.2"))
	}
}

func TestARequestLeavesAConnectionWhoseIPVersionTheNewNetworkLacks(t *testing.T) {
	t.Parallel()
	leaveNetwork(t, true, netip.Addr{})
}

// leaveNetwork silences a request's connection, and has the peer's route then begin at source.
func leaveNetwork(t *testing.T, http2 bool, source netip.Addr) {
	var dead atomic.Pointer[string]
	s, server := startStore(t, http2, func(_ http.ResponseWriter, r *http.Request) {
		dead.CompareAndSwap(nil, &r.RemoteAddr)
		_, _ = io.Copy(io.Discard, r.Body)
		if *dead.Load() == r.RemoteAddr {
			<-r.Context().Done()
		}
	})
	var moved atomic.Bool
	s.sender.anySources = func() []netip.Addr { return []netip.Addr{netip.IPv6Loopback()} }
	s.sender.sourceFor = func(peer string) netip.Addr {
		if dead.Load() != nil && !moved.Swap(true) {
			return source
		}
		return routedSource(peer)
	}
	ctx, cancel := context.WithTimeout(Context(t), stallTicks*stallTick*9/10)
	if _, err := s.do(ctx, filesign.Request{Method: http.MethodPut}, []byte("part"), maxReply); err != nil {
		t.Errorf("with HTTP/2 %t: %v", http2, err)
	}
	cancel()
	server.CloseClientConnections()
}

type failingTransport struct {
	http.RoundTripper
	failures int
}

func (f *failingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.failures--; f.failures >= 0 {
		return nil, &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}
	}
	return f.RoundTripper.RoundTrip(r)
}

func TestARequestWaitsForANetworkButNotForEver(t *testing.T) {
	t.Parallel()
	s, server := startStore(t, false, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	s.tick = 50 * time.Millisecond
	for failures, want := range map[int]error{20: nil, 1000: ErrUnavailable} {
		s.sender = newSender(&failingTransport{server.Client().Transport, failures})
		if err := putPart(t, s); !errors.Is(err, want) {
			t.Errorf("with no network for %d tries: %v", failures, err)
		}
	}
}

func TestAnUploadThatTheStoreHasTimedOutIsRepeated(t *testing.T) {
	t.Parallel()
	for code, want := range map[string]error{"RequestTimeout": nil, "IncompleteBody": nil, "InvalidArgument": ErrRefused} {
		var answered atomic.Bool
		s, _ := startStore(t, false, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if !answered.Swap(true) {
				http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusBadRequest)
			}
		})
		if err := putPart(t, s); !errors.Is(err, want) {
			t.Errorf("after %s: %v", code, err)
		}
	}
}

func TestAPartialFileOfALongNameFitsAFileSystem(t *testing.T) {
	partial := new(Client).partialPath(strings.Repeat("議", 85), Ref{})
	if len(partial) > 255 || !utf8.ValidString(partial) {
		t.Errorf("the name has %d bytes: %q", len(partial), partial)
	}
}

func TestATransferMakesItsFolderAgain(t *testing.T) {
	s, _ := startStore(t, false, func(http.ResponseWriter, *http.Request) {})
	c := &Client{dir: filepath.Join(t.TempDir(), "emptied", "cache"), maxSize: 100, store: s}
	if _, err := c.Put(Context(t), strings.NewReader("photo"), nil); err != nil {
		t.Error(err)
	}
}

func TestBytesThatPileUpAreNoMovement(t *testing.T) {
	t.Parallel()
	listener := Must(net.Listen("tcp", Loopback)) // it accepts nothing, so the peer's window closes
	defer listener.Close()
	conn := Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	l := &tcpLine{conn: conn}
	Check(conn.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = conn.Write(make([]byte, 32<<20))
	if l.moved() {
		t.Errorf("%d unacknowledged bytes count as movement", l.unsent)
	}
}
