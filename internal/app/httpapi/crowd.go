package httpapi

import (
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"

	"kestrel.example/skein/internal/format/hosts"
)

// crowd holds a server's open connections, by the network that each comes from, oldest first.
type crowd struct {
	mu        sync.Mutex
	count     int
	byNetwork map[netip.Prefix][]net.Conn
}

func networkOf(conn net.Conn) netip.Prefix {
	peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // Unix sockets have none, and count as one network
	return hosts.Network(peer.Addr())
}

// add returns how many connections are now open.
func (c *crowd) add(conn net.Conn) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	network := networkOf(conn)
	c.byNetwork[network] = append(c.byNetwork[network], conn)
	c.count++
	return c.count
}

// remove does nothing to a connection that was removed before.
func (c *crowd) remove(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	network := networkOf(conn)
	conns := c.byNetwork[network]
	if i := slices.Index(conns, conn); i >= 0 {
		c.byNetwork[network] = slices.Delete(conns, i, i+1)
		c.count--
	}
	if len(c.byNetwork[network]) == 0 {
		delete(c.byNetwork, network)
	}
}

// greediest returns the oldest connection of the network that has the most, or nil if there is none.
func (c *crowd) greediest() (oldest net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	most := 0
	for _, conns := range c.byNetwork {
		if len(conns) > most {
			most, oldest = len(conns), conns[0]
		}
	}
	return oldest
}

// hangUp closes a connection without the goodbye of TLS, which could wait for the client.
func hangUp(conn net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	conn.Close()
}
