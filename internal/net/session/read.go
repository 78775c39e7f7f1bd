package session

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/transfer"
)

// A read is a call whose answer is a stream of bytes, which package transfer moves. The call's number is the stream's ID.
// The transfer has two kinds of packet, which an older node drops as unknown:
//
//	request  0x29 | session[8] | request's number[4] | sealed request
//	cell     0x2a | session[8] | cell's number[4] | sealed cell
//
// They use the session's keys. Their numbers are counted apart from the session's own, so their nonces begin with 1, not 0.

// keeperFloor is the least window of a keeper, in cells. It carries 1,000 messages a second from a sibling that answers a second late.
const keeperFloor = 256

// transfers is an endpoint's part in reads, at both ends.
type transfers struct {
	reader *transfer.Reader
	server transfer.Server
	// broken holds the reads whose session has ended, until the next Flush tells their sinks.
	broken []*Call
}

// Line describes the line over which the node reads streams.
func (e *Endpoint) Line(now mono.Time) transfer.ReaderStats { return e.reader.Stats(now) }

// Served counts what the endpoint has sent in streams.
func (e *Endpoint) Served() transfer.ServerStats { return e.server.Stats() }

// SetBudget limits what the endpoint sends, in bytes a second. Zero means no limit. Only streams wait for the budget,
// and they share what the answers to calls leave of it.
func (e *Endpoint) SetBudget(rate float64) { e.server.SetBudget(rate) }

// SetFlushLimit is [transfer.Server.SetFlushLimit].
func (e *Endpoint) SetFlushLimit(cells uint64) { e.server.SetFlushLimit(cells) }

// Busy reports whether the endpoint cannot afford a stream for a caller with that claim. A remote request must use [Request.Do].
func (r Request) Busy(now mono.Time, claim Claim) bool {
	g := r.guest
	return g.streams != nil && g.streams.Full() || g.endpoint.server.Busy(now, claim.rank())
}

// Stream answers the request with the bytes of a source, which it closes when the stream is over. A later Answer stops
// the stream. A remote request must use [Request.Do]. If the session has ended or is full, Stream returns nil.
func (r Request) Stream(source transfer.Source) *transfer.Stream {
	g := r.guest
	if !r.Open() {
		source.Close()
		return nil
	}
	if r.Early && g.awaited > 0 {
		g.awaited--
		g.endpoint.touch(&g.timer)
	}
	if g.streamSender().Full() {
		g.broken = true // or the caller would wait for ever
		g.endpoint.touch(&g.timer)
	}
	return g.streams.Open(r.number, source)
}

func (g *guest) streamSender() *transfer.Sender {
	if g.streams == nil {
		g.streams = g.endpoint.server.NewSender(g.output(kindCell, g.hello.session))
	}
	return g.streams
}

func (g *guest) receiveRequest(now mono.Time, packet []byte) {
	number, content, genuine := g.openNumbered(packet)
	if !genuine {
		return
	}
	fresh, err := g.streamSender().Receive(now, number, content)
	if fresh {
		g.heardAt = now
	}
	g.broken = g.broken || err != nil || g.streams.Spent()
	if g.unproved || g.broken {
		g.prove()
	}
}

// output returns a function that seals and sends the transfer's packets of one kind.
func (s *stream) output(kind byte, session id) transfer.Output {
	return func(number uint32, content []byte) {
		e := s.endpoint
		header := binary.BigEndian.AppendUint32(append(append(e.packet[:0], kind), session[:]...), number)
		e.packet = s.seal.Seal(header, s.transferNonce(number), content, header)
		e.config.Send(s.addr, e.packet)
	}
}

// openNumbered opens a request or a cell in place.
func (s *stream) openNumbered(packet []byte) (number uint32, content []byte, genuine bool) {
	const body = idEnd + counterSize
	if len(packet) < body+macSize {
		return 0, nil, false
	}
	number = binary.BigEndian.Uint32(packet[idEnd:])
	content, err := s.open.Open(packet[body:body], s.transferNonce(number), packet[body:], packet[:body])
	return number, content, err == nil
}

func (s *stream) transferNonce(number uint32) []byte {
	nonce := &s.endpoint.nonce
	*nonce = [chacha20poly1305.NonceSize]byte{1}
	binary.LittleEndian.PutUint32(nonce[4:], number)
	return nonce[:]
}

// openReads has the session's flow await the streams of the reads that have entered the session since the last time.
func (c *caller) openReads(now mono.Time) {
	first, _ := c.search(c.unopened)
	for _, call := range c.calls[first:] {
		if call.Sink == nil {
			continue
		}
		if c.flow == nil {
			if c.endpoint.serves() {
				c.endpoint.reader.SetFloor(keeperFloor)
			}
			c.flow = c.endpoint.reader.NewFlow(now, c.stream.trip, c.stream.output(kindRequest, c.session))
		}
		c.flow.Open(now, call.number, (*readingCall)(call))
	}
	c.unopened = c.next + 1
}

// closeReads ends the reads that have had bytes, since the session is over. The others go on in the next session.
func (c *caller) closeReads() {
	if c.flow != nil {
		c.flow.Close()
	}
	c.flow, c.unopened = nil, 0
	c.calls = slices.DeleteFunc(c.calls, func(call *Call) bool {
		if call.started {
			call.caller, c.endpoint.broken = nil, append(c.endpoint.broken, call)
		}
		return call.started
	})
}

func (c *caller) receiveCell(now mono.Time, packet []byte) {
	s, flow := c.stream, c.flow
	if flow == nil {
		return
	}
	number, content, genuine := s.openNumbered(packet)
	if !genuine {
		return
	}
	fresh, err := flow.Receive(now, number, content)
	if fresh {
		// On a thin line an acknowledgement may wait long behind cells. As long as those come, both directions work.
		s.heardAt, s.stalledAt = now, now
	}
	if c.flow == flow && (err != nil || flow.Spent()) {
		c.drop(now)
	}
	if c.flow == nil || c.stalled {
		c.endpoint.touch(&c.timer)
	}
}

// readingCall is a call as the sink of its stream.
type readingCall Call

func (call *readingCall) Write(now mono.Time, p []byte) {
	call.started = true
	call.Sink.Write(now, p)
}

func (call *readingCall) End(now mono.Time, err error) {
	call.caller.take(call.number)
	call.Sink.End(now, err)
}

// flushTransfers ends the broken reads, and sends the requests and cells that are due.
func (e *Endpoint) flushTransfers(now mono.Time) {
	for len(e.broken) > 0 {
		call := e.broken[0]
		e.broken[0], e.broken = nil, e.broken[1:]
		call.Sink.End(now, transfer.ErrBroken)
	}
	e.server.Flush(now)
	e.reader.Flush(now)
}
