package triage

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"

	"kestrel.example/skein/internal/net/link"
)

// script is a socket that has some packets to be read, each named by its first byte.
type script struct {
	Socket
	kinds, sent     []byte
	drained, closed chan struct{}
}

func start(kinds []byte) (*script, *Conn) {
	s := &script{kinds: kinds, drained: make(chan struct{}), closed: make(chan struct{})}
	c := Wrap(s)
	<-s.drained
	return s, c
}

func (s *script) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	if len(s.kinds) == 0 {
		close(s.drained)
		<-s.closed
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	into[0], s.kinds = s.kinds[0], s.kinds[1:]
	return 100, netip.AddrPort{}, nil
}

func (s *script) WriteToUDPAddrPort(data []byte, _ netip.AddrPort) (int, error) {
	if s.sent = append(s.sent, data...); data[0] == 0 {
		return 0, errors.ErrUnsupported
	}
	return len(data), nil
}

func (s *script) Close() error {
	close(s.closed)
	return nil
}

func TestAFloodOfLinksNeitherDelaysAVisitNorStarvesHellos(t *testing.T) {
	const visit, hello, data = 0x21, byte(link.KindHello), byte(link.KindData)
	_, c := start(append(slices.Repeat([]byte{hello, data}, room+1), visit))
	defer c.Close()
	read, buffer := map[byte]int{}, make([]byte, 200)
	for range 10 * helloEvery {
		if size, _, err := c.ReadFromUDPAddrPort(buffer); size != 100 || err != nil {
			t.Fatal(size, err)
		}
		read[buffer[0]]++
	}
	if shed, _ := c.Losses(); read[visit] != 1 || read[hello] < 5 || read[hello] > 10 || shed != 1+room+1-helloRoom {
		t.Errorf("read %v, and shed %d", read, shed)
	}
}

func TestCloseSendsWhatWaitsInOrder(t *testing.T) {
	s, c := start(nil)
	for data := []byte{0}; data[0] < 3; data[0]++ {
		if _, err := c.WriteToUDPAddrPort(data, netip.AddrPort{}); err != nil {
			t.Fatal(err)
		}
	}
	err := c.Close()
	if _, refused := c.Losses(); err != nil || !slices.Equal(s.sent, []byte{0, 1, 2}) || refused != 1 {
		t.Errorf("sent %v, of which %d were refused: %v", s.sent, refused, err)
	}
	if _, _, err := c.ReadFromUDPAddrPort(nil); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read gave %v", err)
	}
}
