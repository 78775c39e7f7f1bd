package fallback

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/websock"
)

// keepersAt returns three, whose addresses no test sends to.
func keepersAt(ip string) (keepers []Server) {
	for port := range uint16(3) {
		addr := netip.AddrPortFrom(netip.MustParseAddr(ip), 1+port)
		keepers = append(keepers, Server{Name: addr.String(), Addrs: []netip.AddrPort{addr}, Key: wire.Key{1}})
	}
	return keepers
}

func TestATunnelIsNotFoundPoorWhileItsProbesWaitBehindAKeepersPackets(t *testing.T) {
	t.Parallel()
	keepers := keepersAt("192.0.2.1")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := websock.New(must(websocket.Accept(w, r, nil)))
		_ = conn.Run(t.Context(), websock.Handler{Packet: func(to netip.AddrPort, packet []byte) {
			conn.Send(keepers[0].Addrs[0], []byte{byte(link.KindRoster)})
			answer := Answer(packet, wire.Key{1})
			time.AfterFunc(streamPatience+time.Second, func() { conn.Send(to, answer) })
		}})
	}))
	t.Cleanup(server.Close)
	socket, _, err := websocket.Dial(t.Context(), server.URL, nil)
	w, s := New(walledNode{keepers: keepers}, Config{}), &stream{conn: websock.New(must(socket, err))}
	w.start(s)
	defer s.close()
	if !w.survey(t.Context(), s) {
		t.Error("the tunnel is said to reach fewer than two keepers")
	}
}

func TestOneKeepersLongAnswerShowsThatUDPServesThoseWithShortOnes(t *testing.T) {
	keepers := keepersAt("192.0.2.1")
	w := New(walledNode{keepers: keepers}, Config{})
	w.servers()
	answer := func(keeper Server, to token) (open bool) {
		w.Heard(keeper.Addrs[0], append([]byte{kindAnswer}, to[:]...))
		return len(w.open) > 0
	}
	if answer(keepers[0], w.token) || answer(keepers[1], w.token) {
		t.Error("short answers are enough")
	}
	if !answer(keepers[0], w.wideToken) {
		t.Error("the node goes on seeking a tunnel")
	}
}
