// Package dialin gives sessions a socket and a clock, for a program that calls keepers and is no node.
package dialin

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
)

// longestWait is how often Await looks at its context and its test, at least.
const longestWait = 20 * time.Millisecond

// Client is one caller. It is not safe for concurrent use.
type Client struct {
	*session.Endpoint
	conn    *net.UDPConn
	started time.Time
}

// Open returns a client that proves key.
func Open(key ed25519.PrivateKey) (*Client, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	send := func(to netip.AddrPort, packet []byte) { _, _ = conn.WriteToUDPAddrPort(packet, to) } // a failure is a lost packet
	return &Client{session.New(session.Config{Key: key, Suite: link.Secure{}, Entropy: rand.Reader, Send: send}), conn, time.Now()}, nil
}

// Now returns the time for the endpoint's methods.
func (c *Client) Now() mono.Time { return mono.Time(time.Since(c.started)) }

// Await sends and receives until done reports true or ctx ends, and returns the error of ctx in that case.
func (c *Client) Await(ctx context.Context, done func() bool) error {
	for buffer := make([]byte, 2*link.UsualPacket); !done(); {
		if err := ctx.Err(); err != nil {
			return err
		}
		c.Flush(c.Now())
		if err := c.conn.SetReadDeadline(c.started.Add(min(c.Deadline(), c.Now().Add(longestWait)).Sub(0))); err != nil {
			return err
		}
		if size, from, err := c.conn.ReadFromUDPAddrPort(buffer); err == nil && session.Owns(buffer[:size]) {
			c.Receive(c.Now(), wire.Unmap(from), buffer[:size])
		}
	}
	return nil
}

// Close ends the sessions, and frees the socket.
func (c *Client) Close() error {
	c.HangUp(c.Now())
	return c.conn.Close()
}
