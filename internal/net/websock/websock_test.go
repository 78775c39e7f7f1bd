package websock

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"
)

var addr = netip.MustParseAddrPort("[2001:db8::1]:7400")

func pair(t *testing.T) (near, far *websocket.Conn) {
	accepted := make(chan *websocket.Conn, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, _ := websocket.Accept(w, r, nil)
		accepted <- socket
	}))
	t.Cleanup(server.Close)
	near, _, err := websocket.Dial(t.Context(), server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	far = <-accepted
	t.Cleanup(func() { _, _ = near.CloseNow(), far.CloseNow() })
	return near, far
}

func run(ctx context.Context, c *Conn, h Handler) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- c.Run(ctx, h) }()
	return ended
}

func TestABlockedStreamDropsPacketsAndThenGoesOn(t *testing.T) {
	near, far := pair(t)
	c := New(near)
	run(t.Context(), c, Handler{})
	taken := 0
	for refused := 0; refused < 100; {
		if !c.Send(addr, make([]byte, 1000)) {
			refused++
			time.Sleep(time.Millisecond)
		} else if taken, refused = taken+1, 0; taken > 100_000 {
			t.Fatal("100 MB wait for a reader that reads nothing")
		}
	}
	c.Finish()
	got := 0
	err := <-run(t.Context(), New(far), Handler{Packet: func(from netip.AddrPort, packet []byte) {
		if from == addr && len(packet) == 1000 {
			got++
		}
	}})
	if got != taken {
		t.Errorf("%d of %d packets arrived before %v", got, taken, err)
	}
}

func TestAMalformedMessageEndsTheStream(t *testing.T) {
	for _, message := range [][]byte{{5, 1, 2}, {4, 1, 2, 3, 4, 0, 80, 9, 'x'}, {4, 1, 2, 3, 4, 0, 80, 0xff, 0x7f}, make([]byte, maxQueue+1)} {
		near, far := pair(t)
		ended := run(t.Context(), New(far), Handler{Packet: func(netip.AddrPort, []byte) { t.Errorf("%.10x gave a packet", message) }})
		_ = near.Write(t.Context(), websocket.MessageBinary, message)
		if <-ended == nil {
			t.Errorf("%.10x is no error", message)
		}
	}
}
