package httpapi

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"testing"
)

type fakeConn struct {
	net.Conn
	from   netip.AddrPort
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.from) }

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestAFullPublicServerEndsTheOldestConnectionOfTheGreediestNetwork(t *testing.T) {
	for _, greedy := range []string{"192.0.2.9:%d", "[2001:db8::%d]:1"} {
		server := limits{connections: 5, public: true}.server(nil)
		connect := func(from string) *fakeConn {
			conn := &fakeConn{from: netip.MustParseAddrPort(from)}
			server.ConnState(conn, http.StateNew)
			return conn
		}
		before := connect("192.0.2.1:1")
		var held []*fakeConn
		for i := range 20 {
			held = append(held, connect(fmt.Sprintf(greedy, i+1)))
		}
		server.ConnState(held[0], http.StateClosed) // the server hears late of a connection that it has ended
		if after := connect("192.0.2.2:1"); before.closed || after.closed {
			t.Errorf("%s: another network's connection was ended", greedy)
		}
		for i, conn := range held {
			if conn.closed != (i < 17) {
				t.Errorf("%s: connection %d has closed %v", greedy, i, conn.closed)
			}
		}
	}
}
