package node

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"testing"
)

// winsock hands out datagrams as Windows does: one that is longer than the buffer is an error.
type winsock struct {
	Conn
	sizes []int
}

func (w *winsock) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	if len(w.sizes) == 0 {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	size := w.sizes[0]
	if w.sizes = w.sizes[1:]; size > len(into) {
		return 0, netip.AddrPort{}, errors.New("the message is larger than the buffer")
	}
	return size, netip.MustParseAddrPort("127.0.0.1:7"), nil
}

func TestLongDatagramsDoNotPauseTheReader(t *testing.T) {
	done := make(chan struct{})
	close(done) // so a reader that pauses returns
	var got []int
	conn := &winsock{sizes: []int{2100, 9000, 65527, 2100, 100}}
	readPackets(conn, done, slog.New(slog.DiscardHandler), func(_ netip.AddrPort, data []byte) { got = append(got, len(data)) })
	if len(got) != 1 || got[0] != 100 {
		t.Errorf("it passed on packets of %v bytes", got)
	}
}
