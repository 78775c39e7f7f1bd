// Package websock is either end of a tunnel's WebSocket: packets with their addresses, and a bounded queue.
//
//	binary message   { address | length as a varint | packet } ...
//	text message     "host:port" from the member; that and its addresses, with spaces between, from the server
package websock

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// Path is where a server takes WebSockets, and Protocol their subprotocol.
	Path, Protocol = "/skein", "skein.5"
	// MaxPacket is the longest packet that a stream carries, in bytes.
	MaxPacket = 1400
	// maxQueue bounds the bytes that wait for a stream, and a message that is read. It holds a page of a catch-up.
	maxQueue = 128 << 10
	// maxMessage bounds a message that is written, since the other end passes no packet on until it has all of that.
	maxMessage = 3 << 10
	// maxWait is how long packets may wait for a line that is full. By then their senders have repeated those that matter.
	maxWait = time.Second
)

// Socket is the part of a [websocket.Conn] that a Conn uses.
type Socket interface {
	Reader(context.Context) (websocket.MessageType, io.Reader, error)
	Write(context.Context, websocket.MessageType, []byte) error
	Ping(context.Context) error
	Close(websocket.StatusCode, string) error
	CloseNow() error
	SetReadLimit(bytes int64)
}

// Conn carries packets over a WebSocket.
type Conn struct {
	socket Socket
	filled chan struct{}
	// flight is nil unless the Conn is shaped. Only the writer uses it.
	flight *flight

	mu      sync.Mutex // guards all below
	queue   []batch
	queued  int
	closing bool
}

// batch is the packets of one message.
type batch struct {
	packets []byte
	since   time.Time
}

// Handler takes what a Conn reads.
type Handler struct {
	// Packet may overwrite the packet, and must not keep it.
	Packet func(addr netip.AddrPort, packet []byte)
	Text   func(text string)
	// Pace, unless nil, waits until so many bytes may pass, either way.
	Pace func(ctx context.Context, bytes int) error
}

// New takes over socket.
func New(socket Socket) *Conn {
	socket.SetReadLimit(maxQueue)
	return &Conn{socket: socket, filled: make(chan struct{}, 1)}
}

// Shape makes the stream act like a line that drops packets when it is full, which is what their senders expect.
// unacknowledged returns the bytes that TCP holds for the other end. Call it before Run.
func (c *Conn) Shape(unacknowledged func() int) {
	c.flight = &flight{unacknowledged: unacknowledged, window: firstWindow}
}

// Bound keeps the system from queueing megabytes behind a stream that blocks.
func Bound(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetWriteBuffer(maxQueue) // the system's own limit holds otherwise
	}
}

// Send queues a packet, and reports whether there was room. It never waits.
func (c *Conn) Send(addr netip.AddrPort, packet []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var room [32]byte
	header := binary.AppendUvarint(wire.AppendAddr(room[:0], addr), uint64(len(packet)))
	size := len(header) + len(packet)
	if c.queued+size > maxQueue || len(packet) > MaxPacket || !addr.IsValid() {
		return false
	}
	if len(c.queue) == 0 || len(c.queue[len(c.queue)-1].packets)+size > maxMessage {
		c.queue = append(c.queue, batch{since: time.Now()})
	}
	last := &c.queue[len(c.queue)-1]
	last.packets, c.queued = append(append(last.packets, header...), packet...), c.queued+size
	c.wake()
	return true
}

// Say sends a text message. It waits while the stream blocks, and ends the stream if ctx ends meanwhile.
func (c *Conn) Say(ctx context.Context, text string) {
	_ = c.socket.Write(ctx, websocket.MessageText, []byte(text)) // Run reports a broken stream
}

// Finish ends Run once the queue has been sent.
func (c *Conn) Finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closing = true
	c.wake()
}

func (c *Conn) wake() {
	select {
	case c.filled <- struct{}{}:
	default:
	}
}

// Run sends and reads until the stream or ctx ends. It closes the socket, and returns why.
func (c *Conn) Run(ctx context.Context, h Handler) error {
	defer c.socket.CloseNow() //nolint:errcheck // it may be closed already
	if h.Pace == nil {
		h.Pace = func(context.Context, int) error { return nil }
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return c.write(ctx, h) })
	both.Go(func() error { return c.read(ctx, h) })
	return both.Wait()
}

func (c *Conn) write(ctx context.Context, h Handler) error {
	for {
		var err error
		switch next, closing := c.next(); {
		case next.packets != nil:
			err = c.writeBatch(ctx, h, next)
		case closing:
			return c.socket.Close(websocket.StatusNormalClosure, "")
		default:
			select {
			case <-ctx.Done():
				err = ctx.Err()
			case <-c.filled:
			}
		}
		if err != nil {
			return err
		}
	}
}

// next takes the oldest batch, if there is one.
func (c *Conn) next() (next batch, closing bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) > 0 {
		next, c.queued = c.queue[0], c.queued-len(c.queue[0].packets)
		c.queue = slices.Delete(c.queue, 0, 1)
	}
	return next, c.closing
}

func (c *Conn) writeBatch(ctx context.Context, h Handler, b batch) error {
	if c.flight != nil {
		if c.flight.full() && time.Since(b.since) > maxWait {
			return nil
		}
		if err := c.flight.await(ctx, len(b.packets)); err != nil {
			return err
		}
		c.flight.wrote(time.Now(), len(b.packets))
	}
	if err := h.Pace(ctx, len(b.packets)); err != nil {
		return err
	}
	return c.socket.Write(ctx, websocket.MessageBinary, b.packets)
}

func (c *Conn) read(ctx context.Context, h Handler) error {
	for message := new(bytes.Buffer); ; message.Reset() {
		kind, from, err := c.socket.Reader(ctx)
		if err != nil {
			return err
		}
		if _, err := message.ReadFrom(from); err != nil {
			return err
		}
		if err := h.Pace(ctx, message.Len()); err != nil {
			return err
		}
		if kind == websocket.MessageText {
			h.Text(message.String())
			continue
		}
		if err := eachPacket(message.Bytes(), h.Packet); err != nil {
			return err
		}
	}
}

func eachPacket(message []byte, take func(netip.AddrPort, []byte)) error {
	for r := wire.NewReader(message); r.Len() > 0; {
		addr, packet := r.Addr(), r.Bytes(r.Count(MaxPacket))
		if r.Err() != nil {
			return fmt.Errorf("a message of packets: %w", r.Err())
		}
		take(addr, packet)
	}
	return nil
}

// Ping reports whether the other end answers before the stream or ctx ends.
func (c *Conn) Ping(ctx context.Context) bool { return c.socket.Ping(ctx) == nil }
